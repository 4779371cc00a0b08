"""Logs each host's memory and load while something else runs, one line of JSON a host and second.

    vitals.py --dir FLEET > vitals.jsonl

Run it on a machine that is no host. If a machine vanishes, its last lines then show whether it was
running out of memory or disk, and whether Coppice had taken that.
"""

import argparse
import json
import time
from typing import Any

from figures import note

import coppice

COUNTERS = (
    "machine_available_bytes",
    "resident_bytes",
    "claimable_disk_bytes",
    "claimed_millicores",
    "overhead_millicores",
    "wanted_threads",
    "engine_exits",
)
FIELDS = "serving", "budget_bytes", "used_bytes", "store_bytes", "cluster_count", "pressure"


def vitals_of(host: coppice.Host) -> dict[str, Any]:
    fields = {name: getattr(host, name) for name in FIELDS}
    return {"host": host.name} | fields | {name: host.counters.get(name) for name in COUNTERS}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", help="the fleet's folder [default: $COPPICE_DIR]")
    parser.add_argument("--every", type=float, default=1, help="seconds between readings")
    options = parser.parse_args()
    with coppice.connect(options.dir) as fleet:
        while True:
            try:
                for host in fleet.hosts():
                    print(json.dumps({"time": round(time.time(), 2)} | vitals_of(host)), flush=True)
            except coppice.Error as error:
                note(f"cannot see the hosts: {error}")
            time.sleep(options.every)


if __name__ == "__main__":
    main()
