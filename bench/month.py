"""Whether a fork costs the same after a month as on the first day.

Two fleets of one host take turns: a new one, and one whose cluster has --generations of pruned
ancestors, written through the journal by bench-generations. In each round the host is killed and
started again. Forks are timed from the moment that it answers, and then its idle CPU is measured.
Give --program more than once to run several builds in turn on the same histories.
"""

import argparse
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from figures import command_line, local_fleet, milliseconds, note, report

from coppice.local import BUILD, PROGRAM, LocalFleet


def kill_host(local: LocalFleet) -> None:
    with local.connect() as fleet:
        [host] = fleet.hosts()
    os.kill(host.pid, signal.SIGKILL)
    while Path(f"/proc/{host.pid}/exe").exists():
        time.sleep(0.05)


def cpu_seconds(pid: int) -> float:
    """The daemon's, without its engine."""
    return time.clock_gettime((~pid << 3) | 2)  # As clock_getcpuclockid(3) makes it.


def grow(options: argparse.Namespace, local: LocalFleet, generations: int) -> tuple[str, str]:
    """The last generation's id, and the digest that it must have."""
    with local.connect() as fleet:
        [first] = fleet.create(options.environment, paused=True).fork(1, paused=True)
        digest = first.digest()
    kill_host(local)
    command: list[str | Path] = [
        BUILD / "bench/bench-generations",
        local.dir,
        first.id,
        str(generations),
    ]
    began = time.monotonic()
    last = subprocess.check_output(command + ["unspliced"] * options.unspliced, text=True)
    note(f"{generations} generations took {time.monotonic() - began:.0f} s")
    local.up()
    return last.strip(), digest


def after_a_restart(
    options: argparse.Namespace, local: LocalFleet, last: str, digest: str
) -> dict[str, Any]:
    kill_host(local)
    began = time.monotonic()
    local.up()
    with local.connect() as fleet:
        parent = fleet.get(last)
        assert parent.digest() == digest
        answered = time.monotonic() - began
        ready = []
        for _ in range(options.forks):
            began = time.monotonic()
            group = parent.fork(options.group, paused=True)
            ready.append(time.monotonic() - began)
            group.prune()
            time.sleep(options.pause)
        time.sleep(5)
        [host] = fleet.hosts()
        before = cpu_seconds(host.pid)
        time.sleep(options.idle)
        idle_cores = (cpu_seconds(host.pid) - before) / options.idle
    figures = {"answers_s": round(answered, 2), "idle_cores": round(idle_cores, 4)}
    return milliseconds(ready) | figures | {"records": len(local.json("tree"))}


def compare_ages(options: argparse.Namespace) -> dict[str, Any]:
    figures = {}
    with local_fleet(options) as new, local_fleet(options) as old:
        fleets = {"new": (new, *grow(options, new, 0))}
        fleets["old"] = old, *grow(options, old, options.generations)
        for build, program in enumerate(options.program):
            for turn in range(options.rounds):
                for age, (local, last, digest) in fleets.items():
                    local.program = program
                    name = f"build {build}, {age}, {turn + 1}"
                    figures[name] = after_a_restart(options, local, last, digest)
                    note(f"{name}: {figures[name]}")
    return figures


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(environment="minimal", memory="4GiB")
    parser.add_argument("--generations", type=int, default=300_000)
    parser.add_argument("--unspliced", action="store_true", help="as an earlier build left them")
    parser.add_argument("--program", type=Path, action="append", help="the `coppice` to measure")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--forks", type=int, default=500, help="in each round")
    parser.add_argument("--pause", type=float, default=0.02, help="seconds between forks")
    parser.add_argument("--idle", type=float, default=10, help="seconds to watch the idle host")
    options = parser.parse_args()
    options.program = options.program or [PROGRAM]
    figures = compare_ages(options)
    options.program = len(options.program)
    report(options, figures)


if __name__ == "__main__":
    main()
