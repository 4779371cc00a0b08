"""What live clusters see while others on their host attack it, one kind of attack after another.

The neighbours take turns at a small command, at a job of about half a second that runs a hundred
programs, and at being forked. Every answer is checked. "spin" is the yardstick: an attacker that
only computes, and so takes its fair share of the CPUs and nothing else. Use --threads 4 --memory
8GiB for a host that the attackers can fill.
"""

import hashlib
import itertools
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import attacks
from figures import command_line, fleet_folder, milliseconds, note, peak_resident_mib, report

import coppice


def command(cluster: coppice.Cluster, word: str) -> None:
    assert cluster["m0"].exec(["echo", word]).stdout == word + "\n"


def job(cluster: coppice.Cluster, word: str) -> None:
    done = cluster["m1"].exec(f"for i in $(seq 100); do /bin/echo {word}$i; done | sha256sum")
    lines = "".join(f"{word}{i}\n" for i in range(1, 101))
    assert done.stdout.startswith(hashlib.sha256(lines.encode()).hexdigest())


def flushes(fleet: coppice.Fleet) -> int:
    return sum(host.counters["code_cache_flushes"] for host in fleet.hosts())


def watch(fleet: coppice.Fleet, neighbours: coppice.Group, seconds: float) -> dict[str, Any]:
    times = defaultdict(list)
    paces = []

    def timed(name: str, work: Callable[..., Any], *arguments: object) -> Any:
        began = time.monotonic()
        result = work(*arguments)
        times[name].append(time.monotonic() - began)
        return result

    deadline = time.monotonic() + seconds
    for turn, cluster in enumerate(itertools.cycle(neighbours)):
        if time.monotonic() > deadline:
            break
        for i in range(5):
            timed("command", command, cluster, f"{turn}.{i}")
        timed("job", job, cluster, f"{turn}.")
        with timed("fork", cluster.fork, 1) as copy:
            command(copy[0], "usable")
        # The next has been left alone for the longest.
        paces.append(neighbours[(turn + 1) % len(neighbours)].status().activity.pace)
    figures = {name: milliseconds(each) for name, each in times.items()}
    return {
        f"{name}_{rank}": round(each[rank], 1)
        for name, each in figures.items()
        for rank in ("p50", "p99")
    } | {"turns": len(paces), "least_pace": round(min(paces), 2)}


def main() -> None:
    attacks.ATTACKS = {"none": "true", "spin": "yes"} | attacks.ATTACKS
    parser = command_line(__doc__)
    parser.add_argument(
        "attacks", nargs="*", help=f"of {', '.join(attacks.ATTACKS)} [default: all]"
    )
    parser.add_argument("--attackers", type=int, default=2, help="clusters")
    parser.add_argument("--seconds", type=float, default=30, help="of each attack")
    parser.set_defaults(environment="minimal", group=4)
    options = parser.parse_args()

    figures: dict[str, Any] = {}
    with fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        with fleet.create(options.environment, clock="stepped") as base:
            attacks.arm(base)
            job(base, "warm")
            for name in options.attacks or attacks.ATTACKS:
                with base.fork(options.group, clock="live") as neighbours:
                    with attacks.launch(name, base, options.attackers):
                        time.sleep(3)
                        before = flushes(fleet)
                        figures[name] = watch(fleet, neighbours, options.seconds)
                        figures[name]["code_cache_flushes"] = flushes(fleet) - before
                note(f"{name}: {figures[name]}")
        hosts = fleet.hosts()
        figures["peak_resident_mib"] = peak_resident_mib(hosts)
        figures["engine_exits"] = sum(host.counters["engine_exits"] for host in hosts)
    report(options, figures)


if __name__ == "__main__":
    main()
