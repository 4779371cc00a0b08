"""What live clusters see while others on their host attack it, one kind of attack after another.

The neighbours take turns at a small command, at a job of about half a second that runs a hundred
programs, and at being forked. Every answer is checked. "spin" is the yardstick: an attacker that
only computes, and so takes its fair share of the CPUs and nothing else. Use --threads 4 --memory
8GiB for a host that the attackers can fill. `least_pace` is that of the slowest neighbour in its
slowest 2 s, and `fetched_mib` is what the host read back from its store, for any cluster.
"""

import hashlib
import itertools
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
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


def count(fleet: coppice.Fleet, counter: str) -> int:
    return sum(host.counters[counter] for host in fleet.hosts())


def least_pace(cluster: coppice.Cluster, stop: threading.Event) -> float:
    readings = [(cluster.clock_ns()["m0"], time.monotonic_ns())]
    while not stop.wait(2):
        readings.append((cluster.clock_ns()["m0"], time.monotonic_ns()))
    return min((b[0] - a[0]) / (b[1] - a[1]) for a, b in itertools.pairwise(readings))


def watch(fleet: coppice.Fleet, neighbours: coppice.Group, seconds: float) -> dict[str, Any]:
    before = {name: count(fleet, name) for name in ("code_cache_flushes", "fetched_pages")}
    stop = threading.Event()
    with ThreadPoolExecutor(len(neighbours)) as pool:
        paces = [pool.submit(least_pace, cluster, stop) for cluster in neighbours]
        try:
            figures = take_turns(neighbours, seconds)
        finally:
            stop.set()
    flushes, fetched = (count(fleet, name) - earlier for name, earlier in before.items())
    return figures | {
        "least_pace": round(min(pace.result() for pace in paces), 2),
        "code_cache_flushes": flushes,
        "fetched_mib": fetched // 256,
    }


def take_turns(neighbours: coppice.Group, seconds: float) -> dict[str, Any]:
    times = defaultdict(list)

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
    figures = {name: milliseconds(each) for name, each in times.items()}
    return {
        f"{name}_{rank}": round(each[rank], 1)
        for name, each in figures.items()
        for rank in ("p50", "p99")
    } | {"turns": len(times["job"])}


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
                        figures[name] = watch(fleet, neighbours, options.seconds)
                note(f"{name}: {figures[name]}")
        hosts = fleet.hosts()
        figures["peak_resident_mib"] = peak_resident_mib(hosts)
        figures["engine_exits"] = sum(host.counters["engine_exits"] for host in hosts)
    report(options, figures)


if __name__ == "__main__":
    main()
