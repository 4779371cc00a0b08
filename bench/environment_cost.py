"""What one environment costs: a create from the cache, a command in a fresh fork, and idling.

The command runs on the first machine, in one new stepped fork after another. Then --group reseeded
siblings idle for --seconds of guest time, on stepped clocks so that a busy host changes no result.
"""

import time
from typing import Any

from density import cpu_seconds_by_part
from figures import command_line, fleet_folder, milliseconds, note, report, summary

import coppice


def first_commands(base: coppice.Cluster, command: str, count: int) -> dict[str, Any]:
    wall_seconds, guest_ms = [], []
    for _ in range(count):
        with base.fork(1, reseed=True) as [fork]:
            start_ns, began = fork.status().moment.instant_ns, time.perf_counter()
            fork.machines[0].exec(command).check()
            wall_seconds.append(time.perf_counter() - began)
            guest_ms.append((fork.status().moment.instant_ns - start_ns) / 1e6)
    return {
        "command_on_a_cold_host_ms": round(1000 * wall_seconds[0]),
        "command_ms": milliseconds(wall_seconds[1:]),
        "command_guest_ms": summary(guest_ms),
    }


def idle(fleet: coppice.Fleet, base: coppice.Cluster, count: int, seconds: int) -> dict[str, Any]:
    [host] = fleet.hosts()
    resident_mib = {}
    with base.fork(count, reseed=True) as group:
        before, elapsed = cpu_seconds_by_part(host), 0
        for mark in sorted({min(10, seconds), min(60, seconds), seconds}):
            group.advance(mark - elapsed)
            elapsed = mark
            total_bytes = sum(each.status().activity.account.resident_bytes for each in group)
            resident_mib[f"after_{mark}_s"] = total_bytes // count >> 20
        after = cpu_seconds_by_part(host)
    used = sum(after[part] - before[part] for part in ("engine", "daemon"))
    return {"idle_cores": round(used / count / seconds, 3), "mib_a_sibling": resident_mib}


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("--command", default="docker node ls")
    parser.add_argument("--forks", type=int, default=11, help="how often to time the command")
    parser.add_argument("--seconds", type=int, default=300, help="how long to idle")
    parser.set_defaults(group=4)
    options = parser.parse_args()
    with fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        began = time.perf_counter()
        with fleet.create(options.environment, "stepped", progress=note) as base:
            figures: dict[str, Any] = {"create_s": round(time.perf_counter() - began, 1)}
            figures |= first_commands(base, options.command, options.forks)
            figures |= idle(fleet, base, options.group, options.seconds)
    report(options, figures)


if __name__ == "__main__":
    main()
