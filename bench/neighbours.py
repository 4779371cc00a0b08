"""What live clusters see while others on their host attack it, one kind of attack after another.

The neighbours take turns at a small command, at a job that runs a hundred programs, and at being
forked. Every answer is checked. "spin" is the yardstick: an attacker that only computes, and so
takes its fair share of the CPUs and nothing else. Use --threads 4 --memory 8GiB for a host that the
attackers can fill. With --rounds, the attacks alternate, and each one's samples are pooled.

`least_pace` is that of the slowest neighbour in its slowest 2 s, wherever those begin. A job runs
slower than the wall clock even on an idle host, so this leaves out the readings of a neighbour's
clock during its own job and for 0.25 s after. `least_pace_in_jobs` includes them.
`fetched_mib` is what the host read back from its store, for any cluster.
"""

import bisect
import hashlib
import itertools
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import attacks
from figures import (
    command_line,
    fleet_folder,
    milliseconds,
    note,
    peak_resident_mib,
    report,
)

import coppice

PACE_WINDOW_S = 2
READING_INTERVAL_S = 0.25
AFTER_JOB_S = 0.25
COUNTERS = "code_cache_flushes", "fetched_pages"


def command(cluster: coppice.Cluster, word: str) -> None:
    assert cluster["m0"].exec(["echo", word]).stdout == word + "\n"


def job(cluster: coppice.Cluster, word: str) -> None:
    done = cluster["m1"].exec(f"for i in $(seq 100); do /bin/echo {word}$i; done | sha256sum")
    lines = "".join(f"{word}{i}\n" for i in range(1, 101))
    assert done.stdout.startswith(hashlib.sha256(lines.encode()).hexdigest())


def read_counters(fleet: coppice.Fleet) -> Counter[str]:
    hosts = fleet.hosts()
    return Counter({name: sum(host.counters[name] for host in hosts) for name in COUNTERS})


class Reading(NamedTuple):
    wall_s: float
    guest_s: float


def read_clock(cluster: coppice.Cluster, stop: threading.Event) -> list[Reading]:
    readings = []
    while not stop.wait(READING_INTERVAL_S):
        # The host reads the clock at once, but answers only when it has journaled the reading.
        readings.append(Reading(time.monotonic(), cluster.clock_ns()["m0"] / 1e9))
    return readings


def paces(readings: list[Reading]) -> Iterator[float]:
    """From each reading to the first that is a window later."""
    for first in readings:
        end = bisect.bisect_left(readings, Reading(first.wall_s + PACE_WINDOW_S, 0))
        if end < len(readings):
            yield (readings[end].guest_s - first.guest_s) / (readings[end].wall_s - first.wall_s)


def keep_in_use(attackers: coppice.Group, stop: threading.Event) -> None:
    """An attacker that no client uses would soon run only on what its neighbours leave."""
    while not stop.wait(2):
        for cluster in attackers:
            cluster["m0"].console()


class Samples:
    """What the neighbours saw during one kind of attack."""

    def __init__(self) -> None:
        self.seconds: dict[str, list[float]] = defaultdict(list)
        self.paces: list[float] = []
        self.paces_in_jobs: list[float] = []
        self.jobs: dict[str, list[tuple[float, float]]] = defaultdict(list)  # When, by cluster.
        self.counts: Counter[str] = Counter()

    def watch(
        self,
        fleet: coppice.Fleet,
        neighbours: coppice.Group,
        attackers: coppice.Group,
        seconds: float,
    ) -> None:
        before = read_counters(fleet)
        stop = threading.Event()
        with ThreadPoolExecutor(len(neighbours) + 1) as pool:
            using = pool.submit(keep_in_use, attackers, stop)
            clocks = [pool.submit(read_clock, cluster, stop) for cluster in neighbours]
            try:
                self._take_turns(neighbours, seconds)
            finally:
                stop.set()
        using.result()
        for cluster, clock in zip(neighbours, clocks):
            readings = clock.result()
            self.paces_in_jobs += paces(readings)
            self.paces += paces([each for each in readings if not self._in_job(cluster, each)])
        self.counts += read_counters(fleet) - before

    def _in_job(self, cluster: coppice.Cluster, reading: Reading) -> bool:
        spans = self.jobs[cluster.id]
        return any(began <= reading.wall_s <= ended + AFTER_JOB_S for began, ended in spans)

    def _timed(self, name: str, work: Callable[..., Any], *arguments: object) -> Any:
        began = time.monotonic()
        result = work(*arguments)
        self.seconds[name].append(time.monotonic() - began)
        return result

    def _take_turns(self, neighbours: coppice.Group, seconds: float) -> None:
        deadline = time.monotonic() + seconds
        for turn, cluster in enumerate(itertools.cycle(neighbours)):
            if time.monotonic() > deadline:
                break
            for i in range(5):
                self._timed("command", command, cluster, f"{turn}.{i}")
            began = time.monotonic()
            self._timed("job", job, cluster, f"{turn}.")
            self.jobs[cluster.id].append((began, time.monotonic()))
            with self._timed("fork", cluster.fork, 1) as copy:
                command(copy[0], "usable")

    def figures(self) -> dict[str, Any]:
        times = {
            f"{name}_{rank}": round(milliseconds(seconds)[rank], 1)
            for name, seconds in self.seconds.items()
            for rank in ("p50", "p99")
        }
        return times | {
            "turns": len(self.seconds["job"]),
            "least_pace": round(min(self.paces), 2),
            "least_pace_in_jobs": round(min(self.paces_in_jobs), 2),
            "code_cache_flushes": self.counts["code_cache_flushes"],
            "fetched_mib": self.counts["fetched_pages"] // 256,
        }


def main() -> None:
    attacks.ATTACKS = {"none": "true", "spin": "yes"} | attacks.ATTACKS
    parser = command_line(__doc__)
    parser.add_argument(
        "attacks", nargs="*", help=f"of {', '.join(attacks.ATTACKS)} [default: all]"
    )
    parser.add_argument("--attackers", type=int, default=2, help="clusters")
    parser.add_argument("--seconds", type=float, default=30, help="of each attack, in each round")
    parser.add_argument("--rounds", type=int, default=1)
    parser.set_defaults(environment="minimal", group=4)
    options = parser.parse_args()

    samples = {name: Samples() for name in options.attacks or attacks.ATTACKS}
    with fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        with fleet.create(options.environment, clock="stepped") as base:
            attacks.arm(base)
            job(base, "warm")
            for name in [*samples] * options.rounds:
                with base.fork(options.group, clock="live") as neighbours:
                    neighbours.exec(
                        "true"
                    )  # A fork's first command is slow, whatever is beside it.
                    time.sleep(2)
                    with attacks.launch(name, base, options.attackers) as attackers:
                        samples[name].watch(fleet, neighbours, attackers, options.seconds)
                note(f"{name}: {samples[name].figures()}")
        figures: dict[str, Any] = {name: each.figures() for name, each in samples.items()}
        hosts = fleet.hosts()
        figures["peak_resident_mib"] = peak_resident_mib(hosts)
        figures["engine_exits"] = sum(host.counters["engine_exits"] for host in hosts)
    report(options, figures)


if __name__ == "__main__":
    main()
