"""Runs four generations of three Swarms, and gives their checkpoints to sizes.cc.

Usage: PYTHONPATH=bench lineage.py SIZES_PROGRAM
"""

import copy
import random
import subprocess
import sys

from rollout import Operator, SwarmState

from coppice.local import LocalFleet

with LocalFleet("8GiB") as local:
    lineage = ""
    with local.connect() as fleet:
        store = f"{fleet.hosts()[0].dir}/store"
        parent, inherited = fleet.create("swarm", clock="stepped"), SwarmState()
        for generation in range(1, 5):
            group = parent.fork(3, reseed=True)
            states = [copy.deepcopy(inherited) for _ in group]
            for index, (child, state) in enumerate(zip(group, states)):
                for command in Operator(state, random.Random(10 * generation + index)).commands(30):
                    child.advance(0.2)
                    child[command.machine].exec(command.script, timeout=120)
                lineage += f"{generation} {child.digest()} {parent.digest()}\n"
            parent, inherited = group[0], states[0]
    local.down()  # It checkpoints every cluster.
    subprocess.run([sys.argv[1], store], input=lineage, text=True, check=True)
