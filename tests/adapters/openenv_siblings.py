"""Two connections that reset alike are siblings, though the cached start has gone in between."""

import sys
from pathlib import Path

from coppice.adapters.openenv import RepairAction, RepairEnvironment
from coppice.rl.source import EpisodeSource

sys.path.append(str(Path(__file__).parents[1]))
from connector_tasks import FAULT, forget_starts  # noqa: E402

seen = []
with EpisodeSource() as source:
    for _ in range(2):
        env = RepairEnvironment(source, max_steps=1, modules=["connector_tasks"])
        env.reset(task="connector_tasks:drawn")
        seen.append(env.step(RepairAction(reply=f"m0: {FAULT}")).text)
        forget_starts(source.lease.fleet)
assert seen[0].isdecimal() and seen[0] == seen[1], seen
