"""Stepped siblings of Kubernetes each install a Helm chart, and must end with one digest.

Each then has to serve a page through its ingress. --at-once of them work at a time, and are then
pruned, so that a small host can hold them.
"""

import time
from typing import Any

from density import cpu_seconds_by_part
from figures import command_line, fleet_folder, note, report, summary

import coppice

INSTALL = """helm create demo >&2 &&
    helm install demo demo --set image.repository=web,image.tag=2,ingress.enabled=true --wait >&2 &&
    until curl -fs -m 5 -H 'Host: chart-example.local' m2:32080; do sleep 1; done"""


def install(
    fleet: coppice.Fleet, base: coppice.Cluster, count: int, at_once: int
) -> dict[str, Any]:
    [host] = fleet.hosts()
    group = base.fork(count)
    digests, resident_mib = set(), []
    before, began = cpu_seconds_by_part(host), time.perf_counter()
    for first in range(0, count, at_once):
        with group[first : first + at_once] as some:
            for result in some.exec(INSTALL, "m0", timeout=120):
                assert result.check().stdout == "version 2\n"
            digests |= {each.digest() for each in some}
            resident_mib += [
                each.status().activity.account.resident_bytes / 2**20 for each in some
            ]
            guest_ns = some[0].status().moment.instant_ns - base.status().moment.instant_ns
    wall_s, after = time.perf_counter() - began, cpu_seconds_by_part(host)
    assert len(digests) == 1 and base.digest() not in digests
    cpu_s = sum(after[part] - before[part] for part in ("engine", "daemon"))
    return {
        "digests": len(digests),
        "wall_s": round(wall_s, 1),
        "guest_s": round(guest_ns / 1e9, 1),
        "cpu_s_a_sibling": round(cpu_s / count, 1),
        "mib_a_sibling": summary(resident_mib),
    }


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("--at-once", type=int, default=48)
    parser.set_defaults(environment="kubernetes", group=48)
    options = parser.parse_args()
    with fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        with fleet.create(options.environment, "stepped", progress=note) as base:
            report(options, install(fleet, base, options.group, options.at_once))


if __name__ == "__main__":
    main()
