"""What the benchmarks of the whole system share: their fleet, and how they report."""

import argparse
import inspect
import json
import math
import os
import random
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import coppice
from coppice.local import LocalFleet

MISS = math.inf  # The time of a request that was refused or failed: slower than any answer.


def command_line(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--environment", default="swarm")
    parser.add_argument("--group", type=int, default=48, help="copies in a fork")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--json", action="store_true", help="print the summary as JSON")
    parser.add_argument("--dir", help="use the fleet in this folder [default: $COPPICE_DIR]")
    parser.add_argument("--hosts", type=int, help="start a fleet of this many instead [default: 1]")
    parser.add_argument("--memory", default="32GiB", help="each host's budget")
    parser.add_argument("--threads", type=int, help="each host's threads")
    # Most benchmarks measure what a host does with a given load, so it must not refuse that load.
    parser.add_argument("--overcommit", type=float, default=100, help="as in `coppice up`")
    return parser


def local_fleet(options: argparse.Namespace, hosts: int = 1, **extra: Any) -> LocalFleet:
    known = "overcommit" in inspect.signature(LocalFleet).parameters  # `round-1` lacks it.
    extra |= {"overcommit": options.overcommit} if known else {}
    return LocalFleet(options.memory, hosts, options.threads, **extra)


@contextmanager
def fleet_folder(options: argparse.Namespace) -> Iterator[Path]:
    if folder := options.dir or (not options.hosts and os.environ.get("COPPICE_DIR")):
        yield Path(folder)
        return
    with local_fleet(options, options.hosts or 1) as local:
        yield local.dir


def note(line: str) -> None:
    print(line, file=sys.stderr, flush=True)


def percentile(samples: Iterable[float], percent: float) -> float:
    """By nearest rank, so it is always a time that was measured."""
    ordered = sorted(samples)
    return ordered[max(0, math.ceil(len(ordered) * percent / 100) - 1)] if ordered else math.nan


def milliseconds(seconds: list[float]) -> dict[str, float]:
    figures = summary([1000 * each for each in seconds])
    return figures | {"n": len(seconds), "misses": seconds.count(MISS)}


class Traffic:
    """Counts the bytes that hosts send each other, from when it is made."""

    def __init__(self, fleet: coppice.Fleet) -> None:
        self._fleet = fleet
        self._counts: dict[str, int] = {}
        self.mib_since_last()

    def mib_since_last(self) -> float:
        sent = 0
        for host in self._fleet.hosts():
            if count := host.counters.get("peer_call_bytes"):
                before = self._counts.get(host.name, 0)
                sent += count - before if count >= before else count  # It has started again.
                self._counts[host.name] = count
        return sent / 2**20


def summary(samples: list[float]) -> dict[str, float]:
    ranks = {"p50": 50, "p99": 99, "max": 100}
    return {name: round(percentile(samples, rank), 3) for name, rank in ranks.items()}


def peak_resident_mib(hosts: Iterable[coppice.Host]) -> int:
    """Of the daemons and engines that are on this machine, as the kernel reports it."""
    kib = 0
    for host in hosts:
        for pid in host.pid, host.engine_pid:
            status = Path(f"/proc/{pid}/status")
            if host.serving and Path(host.dir).exists() and status.exists():
                kib += int(status.read_text().split("VmHWM:")[1].split()[0])
    return kib >> 10


def cpu_seconds(hosts: Iterable[coppice.Host]) -> float:
    """Likewise, the CPU time that they have used."""
    ticks = 0
    for host in hosts:
        for pid in host.pid, host.engine_pid:
            stat = Path(f"/proc/{pid}/stat")
            if host.serving and Path(host.dir).exists() and stat.exists():
                ticks += sum(map(int, stat.read_text().rpartition(")")[2].split()[11:13]))
    return ticks / os.sysconf("SC_CLK_TCK")


def report(options: argparse.Namespace, figures: dict[str, Any]) -> None:
    settings = {name: value for name, value in vars(options).items() if name != "json"}
    machine = {"cores": len(os.sched_getaffinity(0)), "load": round(os.getloadavg()[0], 1)}
    whole: dict[str, Any] = {"settings": settings, "machine": machine, **figures}
    if options.json:
        # JSON has no infinity, so a percentile that falls on a miss is null.
        print(json.dumps(json.loads(json.dumps(whole), parse_constant=lambda _: None)))
        return
    for name, figure in whole.items():
        if name == "series" or name.endswith("_each"):
            continue  # These are for plots.py.
        if isinstance(figure, dict):
            figure = "  ".join(f"{key} {each}" for key, each in figure.items() if each is not None)
        print(f"{name:24} {figure}")
