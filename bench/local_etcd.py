"""What etcd costs a fleet on one machine: time to start, latency, CPU, memory and disk.

    build/bin/python bench/local_etcd.py
"""

import os
import random
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from coppice.local import LocalFleet

FLEETS = 5
ROUNDS = 60  # In each fleet.
IDLE_S = 3

samples: dict[str, list[float]] = {}


def note(name: str, value: float) -> None:
    samples.setdefault(name, []).append(value)


@contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.perf_counter()
    yield
    note(f"{name}, ms", 1000 * (time.perf_counter() - began))


def cpu_seconds(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def resident_mib(pids: list[int]) -> float:
    pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
    return pages * os.sysconf("SC_PAGESIZE") / 2**20


def measure_work(local: LocalFleet) -> None:
    members = [each["pid"] for each in local.json("status")["etcd"]]
    with local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        before = cpu_seconds(members)
        time.sleep(IDLE_S)
        note("etcd when idle, % of a core", 100 * (cpu_seconds(members) - before) / IDLE_S)
        before = cpu_seconds(members)
        for _ in range(ROUNDS):
            time.sleep(random.expovariate(100))
            with timed("fork(48)"):
                group = base.fork(48)
            with timed("protect"):
                group[0].protect()
            with timed("exec"):
                base["m0"].exec(["true"]).check()
            assert len(group.prune(force=True)) == 48
        note("etcd's CPU in a round, ms", 1000 * (cpu_seconds(members) - before) / ROUNDS)
    note("etcd's memory, MiB", resident_mib(members))
    note("etcd's disk, MiB", sum(it.stat().st_blocks for it in local.dir.glob("etcd/**/*")) / 2048)


def main() -> None:
    for _ in range(FLEETS):
        local = LocalFleet("16GiB")
        with timed("first up"):
            local.up()
        with local:
            with timed("down"):
                local.down()
            with timed("second up"):
                local.up()
            measure_work(local)
    print(f"{'':30}{'median':>10}{'worst':>10}")
    for name, values in samples.items():
        print(f"{name:30}{statistics.median(values):10.2f}{max(values):10.2f}")


if __name__ == "__main__":
    main()
