"""Forks a kept Swarm onto five hosts, two on each, and freezes one host while all ten are at work.

    PYTHONPATH=bench freeze_a_host.py PROGRAM SEED SECONDS
"""

import asyncio
import copy
import os
import random
import re
import signal
import sys
import time

from rollout import Operator, SwarmState

import coppice
from coppice.local import LocalFleet

HOSTS = [f"h{number}" for number in range(5)]


async def work(cluster, count: int, state: SwarmState, rng: random.Random, think: float) -> None:
    for command in Operator(state, rng).commands(count):
        await asyncio.sleep(think * rng.lognormvariate(-0.5, 1))
        result = await cluster[command.machine].exec(command.script, timeout=600)
        assert command.accepts(result.stdout), result
        command.remember(result.stdout.strip())


async def measure(local: LocalFleet, rng: random.Random, seconds: float) -> None:
    async with coppice.aio.connect(local.dir) as fleet:
        parent, state = await fleet.create("swarm", host="h0"), SwarmState()
        await work(parent, 10, state, rng, 0.1)
        await parent.protect()
        await asyncio.sleep(21)
        group = await parent.fork(10, hosts=HOSTS)
        jobs = [
            asyncio.create_task(work(each, 200, copy.deepcopy(state), random.Random(seed), 1))
            for each, seed in zip(group, iter(rng.random, None))
        ]
        await asyncio.sleep(seconds)
        [victim] = [host for host in await fleet.hosts() if host.name == "h2"]
        for job in jobs:
            job.cancel()
        died = time.time()
        for pid in victim.pid, victim.engine_pid:
            os.kill(pid, signal.SIGSTOP)

        async def ask(cluster) -> float:
            await cluster["m0"].exec(["/bin/echo"])
            return round(time.time() - died, 1)

        print(await asyncio.gather(*(ask(each) for each in group if each.host == "h2")))
        for pid in victim.engine_pid, victim.pid:
            os.kill(pid, signal.SIGKILL)


with LocalFleet("4GiB", len(HOSTS), 4, program=sys.argv[1], overcommit=100) as local:
    asyncio.run(measure(local, random.Random(int(sys.argv[2])), float(sys.argv[3])))
    for log in sorted(local.dir.glob("logs/h?.log")):
        for line in re.findall(r'"((?:loaded|replayed|sent|checkpointed) .*?)"', log.read_text()):
            print(log.stem, line)
