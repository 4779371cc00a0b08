"""Forks 256 stepped parents at once, 16 copies each, and times the first command of every copy.

Usage: wide_burst.py BURSTS, with the benchmarks on PYTHONPATH. It is bench/burst.py's way `groups`,
on a fleet that is running already. Each burst's figures are one line of JSON.
"""

import asyncio
import json
import random
import sys
import time

from burst import Burst, move_on
from figures import percentile
from rollout import Operator, SwarmState

import coppice

PARENTS, GROUP, COMMANDS, REST_S = 256, 16, 3, 5
MOST_IN_A_PRUNE = 1024


async def main(bursts: int) -> None:
    async with coppice.aio.connect() as fleet:
        hosts = [host.name for host in await fleet.hosts() if host.serving]
        root = await fleet.create("swarm", clock="stepped")
        forked = await root.fork(PARENTS, hosts=hosts, reseed=True)
        parents = [
            (each, Operator(SwarmState(), random.Random(i))) for i, each in enumerate(forked)
        ]
        for _ in range(bursts):
            await asyncio.gather(*(move_on(*each, COMMANDS) for each in parents))
            await asyncio.sleep(REST_S)
            burst, cpu_before = Burst(random.Random()), time.process_time()
            forks = (burst.fork(parent, GROUP) for parent, _ in parents)
            errors = [each for each in await asyncio.gather(*forks, return_exceptions=True) if each]
            measured = {
                f"{phase}_p{rank}_ms": round(1000 * percentile(seconds, rank))
                for phase, seconds in (
                    ("ready", burst.ready_s),
                    ("usable", burst.usable_s),
                )
                for rank in (50, 90, 100)
            }
            measured |= {"usable": len(burst.usable_s), "far_copies": burst.far_copies}
            measured["client_cpu_ms"] = round(1000 * (time.process_time() - cpu_before))
            print(json.dumps(measured | {"errors": len(errors)}), *errors[:3], flush=True)
            for first in range(0, len(burst.copies), MOST_IN_A_PRUNE):
                await fleet.group(burst.copies[first : first + MOST_IN_A_PRUNE]).prune()
        await root.prune(recursive=True)


asyncio.run(main(int(sys.argv[1])))
