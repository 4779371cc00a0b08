"""Times one Swarm's recovery with its recorded frames, and then the same recovery without them.

Run it from the repository's root, on five cores, with build/bin/python.
"""

import os
import random
import re
import signal
import sys
import time

sys.path[:0] = ["tests", "bench"]
from outages import kill, log_of  # noqa: E402
from rollout import Operator, SwarmState  # noqa: E402

from coppice.local import LocalFleet  # noqa: E402

with (
    LocalFleet("8GiB", 2, 5, {"COPPICE_STANDBY_EVERY": "150"}) as local,
    local.connect() as fleet,
):
    cluster = fleet.create("swarm", clock="stepped", host="h0")
    seed = random.getrandbits(16)
    for command in Operator(SwarmState(), random.Random(seed)).commands(20):
        cluster[command.machine].exec(command.script, timeout=600)
        cluster.advance(1.5)
    time.sleep(1)
    digest = cluster.digest()
    print("seed", seed)
    for round_ in range(6):
        if round_ == 3:
            kill(local, "h1")  # It holds the frames.
            local.up()
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
        time.sleep(0.5)
        assert cluster.digest() == digest
        print(re.findall(r'replayed [^"]*', log_of(local, "h0"))[-1], flush=True)
