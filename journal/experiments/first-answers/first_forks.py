"""Prints how soon a new fleet's first forks are usable, in ms, and on how many hosts.

Usage: first_forks.py FLEETS
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from coppice.local import LocalFleet

callers = ThreadPoolExecutor(64)
for _ in range(int(sys.argv[1])):
    with LocalFleet("16GiB", 3, 8, overcommit=100) as local, local.connect() as fleet:
        parent = fleet.create("swarm")
        for _ in range(5):
            parent["m0"].exec("echo a > /run/mark").check()
            began = time.perf_counter()
            with parent.fork(48) as group:
                list(callers.map(lambda each: each.exec(["/bin/echo", "x"]), group))
                took_ms = 1000 * (time.perf_counter() - began)
                print(f"{took_ms:.0f}/{len({each.host for each in group})}", end=" ")
        print()
