"""Two trainers make steps as fast as they can, and the Unix time of each step's end is printed.

Usage: steps.py SECONDS. A step forks 24 stepped Swarms, gives each an `echo` and two commands of
Docker's, and keeps one at random as the next parent.
"""

import asyncio
import random
import sys
import time

import coppice


async def play(cluster: coppice.aio.Cluster) -> None:
    results = await cluster.exec(["/bin/echo", cluster.id])
    assert all(each.stdout == cluster.id + "\n" for each in results)
    assert "Leader" in (await cluster["m0"].exec("docker node ls", timeout=600)).stdout
    (await cluster["m1"].exec("docker ps", timeout=600)).check()


async def train(parent: coppice.aio.Cluster, end: float) -> None:
    while time.time() < end:
        group = await parent.fork(24, wait=30)
        await asyncio.gather(*map(play, group))
        winner = random.choice(group)
        await group.keep([winner])
        await parent.prune(force=True)
        parent = winner
        print(
            round(time.time(), 2),
            parent.host,
            *sorted({each.host for each in group}),
            flush=True,
        )


async def main(end: float) -> None:
    async with coppice.aio.connect() as fleet:
        root = await fleet.create("swarm", clock="stepped")
        await asyncio.gather(*(train(each, end) for each in await root.fork(2)))


asyncio.run(main(time.time() + float(sys.argv[1])))
