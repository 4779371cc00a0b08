"""A last step whose score the fleet failed is repeated. It gives the score, and acts only once."""

import sys
from pathlib import Path
from unittest import TestCase, mock

import coppice
from coppice import rl
from coppice.adapters.openenv import RepairAction, RepairEnvironment
from coppice.rl.source import EpisodeSource

sys.path.append(str(Path(__file__).parents[1]))
from lock_task import LOCK, dial  # noqa: E402

raises = TestCase().assertRaises

with mock.patch.dict(rl.TASKS, lock=LOCK), EpisodeSource() as source:
    env = RepairEnvironment(source, max_steps=1)
    last = RepairAction(reply=f"m0: {dial(312)}; cat /dial")
    env.reset(task="lock")
    with mock.patch.object(coppice.Cluster, "fork", side_effect=coppice.Unavailable("down")):
        with raises(coppice.Unavailable):
            env.step(last)
    seen = env.step(last)
    assert (seen.done, seen.reward, seen.text.strip(), env.state.step_count) == (True, 1, "312", 1)
    with raises(coppice.InvalidRequest):
        env.step(last)

# A client may name the tasks only of the modules that the server was given.
with EpisodeSource() as source:
    env = RepairEnvironment(source, modules=["own_tasks"])
    with raises(coppice.InvalidRequest):
        env.reset(task="lock_task:LOCK")
    env.reset(task="own_tasks:diagnosis")
    assert env.step(RepairAction(reply="done: m2")).reward == 1
