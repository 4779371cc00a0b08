"""Compares the variants of variants.patch, which take turns by the second in one host."""

import statistics
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from usable_steps import echo

import coppice
from coppice.local import LocalFleet

samples: dict[tuple[str, int], list[float]] = defaultdict(list)


def variant() -> int:
    return (int(time.monotonic()) * 0x9E3779B97F4A7C15 % 2**64 >> 40) % 8


def time_fork(parent: coppice.Cluster, callers: ThreadPoolExecutor) -> None:
    chosen, asked = variant(), time.perf_counter()
    parent["m1"].exec("echo a > /run/mark").check()
    began = time.perf_counter()
    group = parent.fork(18)
    answers = [answered - began for _, answered in callers.map(echo, group)]
    if chosen == variant():
        samples["command", chosen].append(began - asked)
        samples["mean answer", chosen].append(statistics.mean(answers))
        samples["usable", chosen].append(max(answers))
    group.prune()


def time_idling(fleet: coppice.Fleet, group: coppice.Group) -> None:
    def cpu_seconds() -> float:
        return time.clock_gettime((~engine_pid << 3) | 2)  # That process's CPU clock.

    engine_pid = fleet.hosts()[0].engine_pid
    for index, cluster in enumerate(group):
        cluster.advance(0.1 + 0.83 * index)  # So that their timers are out of phase.
    for _ in range(120):
        chosen, before = variant(), cpu_seconds()
        time.sleep(1.001 - time.monotonic() % 1)
        samples["idle second", chosen].append(cpu_seconds() - before)


with LocalFleet("8GiB", threads=6, overcommit=100) as local, local.connect() as fleet:
    parent, callers = fleet.create("swarm"), ThreadPoolExecutor(64)
    for seconds in 5, 150:
        samples.clear()
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            time_fork(parent, callers)
    time_idling(fleet, parent.fork(6, reseed=True))
for (name, chosen), each in sorted(samples.items()):
    figures = 1000 * statistics.median(each), 1000 * statistics.mean(each), len(each)
    print(name, chosen, "median {:.1f} mean {:.1f} ms, n {}".format(*figures))
