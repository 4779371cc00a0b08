"""batches.py CLUSTERS SECONDS [COMMAND ...]

Compares the batches of batches.patch, which take turns in one host: what its clusters cost while
they idle, or else what each command costs and takes.
"""

import random
import statistics
import sys
import time
from collections import defaultdict

from coppice.local import LocalFleet

TURN_S = 3.1
clusters, seconds, commands = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3:]
samples: dict[tuple[str, int], list[tuple[float, float]]] = defaultdict(list)
with LocalFleet("6GiB", threads=6, overcommit=100) as local, local.connect() as fleet:
    parent = fleet.create("swarm")
    group = parent.fork(clusters, reseed=True)
    parent.prune()
    for index, cluster in enumerate(group):
        cluster.advance(5 + 0.43 * index)  # So that their timers are out of phase.
    cpu_clock = ~fleet.hosts()[0].engine_pid << 3 | 2
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        # A longer batch first only puts work off, so the start of each turn is left out.
        time.sleep(
            0.2 + random.random() / 5 if commands else TURN_S + 0.5 - time.monotonic() % TURN_S
        )
        began, cpu = time.monotonic(), time.clock_gettime(cpu_clock)
        command = random.choice(commands or ["idle"])
        group[0]["m1"].exec(command).check() if commands else time.sleep(2.5)
        cost = time.clock_gettime(cpu_clock) - cpu, time.monotonic() - began
        if began // TURN_S == time.monotonic() // TURN_S:
            samples[command, int(began // TURN_S) % 4].append(cost)
for (command, variant), each in sorted(samples.items()):
    figures = [1000 * f(part) for part in zip(*each) for f in (statistics.median, statistics.mean)]
    print(command, variant, "cpu {:.0f} {:.0f} wall {:.0f} {:.0f}".format(*figures), len(each))
