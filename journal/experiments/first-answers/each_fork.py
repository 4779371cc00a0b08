"""Runs bench/forks.py, which must be on PYTHONPATH, and prints each fork's time and shares."""

import time
from collections import Counter

import forks

began, prune = 0.0, forks.ForkTimes.prune_group


def prune_and_print(times: forks.ForkTimes, group: forks.coppice.Group) -> None:
    global began
    began = began or time.time()
    shares = "+".join(str(n) for _, n in sorted(Counter(each.host for each in group).items()))
    print(f"{time.time() - began:.1f}s:{1000 * times.usable[-1]:.0f}({shares})", end=" ")
    prune(times, group)


forks.ForkTimes.prune_group = prune_and_print
forks.main()
