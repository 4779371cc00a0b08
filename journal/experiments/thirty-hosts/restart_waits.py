"""Gives each cluster of one host an `echo` every 0.1 s until it has left, and prints the waits.

Usage: restart_waits.py HOST UNIX_TIME. Send that host SIGTERM at that time.
"""

import asyncio
import sys
import time

import coppice


async def probe(cluster: coppice.aio.Cluster, told_at: float) -> tuple[float, float] | None:
    host, longest = cluster.host, 0.0
    try:
        while cluster.host == host and time.time() < told_at + 90:
            began = time.time()
            result = await cluster["m0"].exec(["/bin/echo", cluster.id])
            assert result.stdout == cluster.id + "\n"
            longest = max(longest, time.time() - began)
            await asyncio.sleep(0.1)
    except coppice.NotFound:
        return None
    return longest, time.time() - told_at


async def main(host: str, told_at: float) -> None:
    async with coppice.aio.connect() as fleet:
        await asyncio.sleep(told_at - 0.5 - time.time())
        clusters = [each for each in await fleet.list() if each.host == host]
        probed = await asyncio.gather(*(probe(each, told_at) for each in clusters))
    times = [each for each in probed if each]
    print(f"{len(clusters)} clusters, of which {len(clusters) - len(times)} were pruned meanwhile")
    print("longest waits, s:", *sorted(round(wait, 2) for wait, _ in times))
    print("had left after, s:", *sorted(round(left, 1) for _, left in times))


asyncio.run(main(sys.argv[1], float(sys.argv[2])))
