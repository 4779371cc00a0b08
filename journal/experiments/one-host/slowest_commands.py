"""Runs bench/training.py, with its options, and says of each command that took over 3 s what it
was, how much guest time passed meanwhile, and how much CPU time its cluster used."""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "bench"))
import training  # noqa: E402
from rollout import Command  # noqa: E402

run = training.Training._run


async def traced(self: training.Training, node: training.Node, command: Command) -> bool:
    before, began = await node.cluster.status(), time.perf_counter()
    is_right = await run(self, node, command)
    if (wall := time.perf_counter() - began) > 3:
        after = await node.cluster.status()
        guest = node.stamps[-1].guest - before.moment.seconds
        cpu = after.activity.account.cpu_seconds - before.activity.account.cpu_seconds
        print(f"slow {wall:.1f} guest {guest:.1f} cpu {cpu:.1f} {command.script[:48]}", flush=True)
    return is_right


training.Training._run = traced  # type: ignore[method-assign]
if __name__ == "__main__":
    sys.exit(training.main())
