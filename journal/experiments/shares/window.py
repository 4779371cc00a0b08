"""The first seconds of a training run on a new host, beside clusters that only wait.

    COPPICE_PLANT=lag=5,cmd=4 PYTHONPATH=bench build/bin/python window.py 14GiB 200 400 4 9 24

Those are the budget, the seconds, the rate, the group's size, the seed, and how many wait.
COPPICE_PLANT chooses among the policies of knobs.patch, where `few=1` makes shares equal.
"""

import argparse
import asyncio
import sys
import time

from figures import percentile
from training import Training

import coppice
from coppice.local import LocalFleet


async def main(folder, seconds, rate, group, seed, waiting):
    options = argparse.Namespace(seed=seed, rate=rate, group=group, seconds=seconds, processes=1)
    vars(options).update(think=2.5, commands=[20, 50], parents=2, clock="live")
    async with coppice.aio.connect(folder) as fleet:
        base = await fleet.create("swarm")
        if waiting:
            await base.fork(waiting, reseed=True)
        training = Training(options, base)
        task = asyncio.create_task(training.run(0))
        of_all, end = [], time.time() + seconds
        while time.time() < end:
            await asyncio.sleep(3)
            of_all += [each.pace for each in await fleet.activity()]
        task.cancel()
        values = training._tally.values
        paces, commands = values("recent_pace"), values("command")
        print("pace", percentile(paces, 10), percentile(paces, 50))
        print("live", sum(pace >= 0.95 for pace in paces) / len(paces))
        print("pace of all", sum(of_all) / len(of_all))
        print("a command", percentile(commands, 90), percentile(commands, 99))
        print("usable", max(values("usable")), "finished", len(values("finished")))


with LocalFleet(sys.argv[1]) as local:
    asyncio.run(main(local.dir, *map(int, sys.argv[2:])))
