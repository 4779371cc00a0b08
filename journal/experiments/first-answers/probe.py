"""Forks running parents beside a training load, and writes down when each sibling first answered.

Usage: probe.py SECONDS GAP_S OUTPUT SEED. Each fork is one line of JSON, which explain.py reads.
One step in ten is a burst of three, as in bench/training.py. A sibling becomes the next parent.
"""

import asyncio
import json
import random
import sys
import time

import coppice

WORK = "docker node ls; docker service ls; head -c 300K /dev/urandom > /root/noise"


async def fork(parent: coppice.aio.Cluster, burst: int) -> tuple[coppice.aio.Group, dict]:
    at, began, cpu = time.time(), time.perf_counter(), time.process_time()
    group = await parent.fork(48, clock="live", wait=30)
    ready = time.perf_counter() - began

    async def echo(cluster: coppice.aio.Cluster) -> tuple[str, str, float]:
        results = await cluster.exec(["/bin/echo", cluster.id])
        assert all(each.stdout == cluster.id + "\n" for each in results)
        return cluster.id, cluster.host, time.perf_counter() - began

    answers = await asyncio.gather(*map(echo, group))
    row = {
        "at": at,
        "parent": parent.id,
        "host": parent.host,
        "burst": burst,
        "ready": ready,
    }
    row |= {
        "waited": group.cut.waited,
        "cpu": time.process_time() - cpu,
        "answers": answers,
    }
    began = time.perf_counter()
    (await random.choice(group)["m0"].exec("docker node ls")).check()
    return group, row | {"node_list": time.perf_counter() - began}


async def main(seconds: float, gap_s: float, output: str) -> None:
    async with coppice.aio.connect() as fleet:
        root = await fleet.create("swarm", idle=1000)
        await root.advance(20)
        parents = list(await root.fork(4, idle=1000))
        await asyncio.sleep(3)
        end = time.time() + seconds
        with open(output, "w") as out:
            while time.time() < end:
                chosen = random.choices(parents, k=3 if random.random() < 0.1 else 1)
                forks = await asyncio.gather(*(fork(each, len(chosen)) for each in chosen))
                winner = random.choice(forks[0][0])
                for group, row in forks:
                    print(json.dumps(row), file=out, flush=True)
                    await fleet.group([each for each in group if each is not winner]).prune()
                await winner.protect()
                await winner["m1"].exec(WORK)
                await parents.pop(0).prune(force=True)
                parents.append(winner)
                await asyncio.sleep(gap_s * random.uniform(0.5, 1.5))
        await fleet.group([root, *parents]).prune(force=True)


random.seed(int(sys.argv[4]))
asyncio.run(main(float(sys.argv[1]), float(sys.argv[2]), sys.argv[3]))
