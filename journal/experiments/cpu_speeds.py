"""cpu_speeds.py GHZ...: what the swarm costs, and how it keeps pace, at each speed of its CPU.

Run it with build/bin/python and PYTHONPATH=bench. One cluster runs at a time, on a host of its own.
"""

import random
import shutil
import sys
import tempfile
import time
from pathlib import Path

import loads
from rollout import Operator, SwarmState

from coppice.local import LocalFleet

SWARM = Path(__file__).parents[2] / "environments/swarm"


def measure(name, parent, clock, work):
    [cluster] = parent.fork(1, clock=clock)
    cluster.resume()
    start_ns, start = cluster["m0"].exec("true").ended_ns, time.perf_counter()
    note = work(cluster) or ""
    guest_s = (cluster["m0"].exec("true").ended_ns - start_ns) / 1e9
    pace = guest_s / (time.perf_counter() - start)
    cpu_s = cluster.status().activity.account.cpu_seconds
    print(
        f"{name:16} {cpu_s:6.1f} CPU s, {guest_s:5.1f} guest s, pace {pace:.2f} {note}", flush=True
    )
    cluster.prune()


def rollout(seed, think):
    def work(cluster):
        waited = 0
        for command in Operator(SwarmState(), random.Random(seed)).commands(30):
            start = time.perf_counter()
            assert command.accepts(cluster[command.machine].exec(command.script).stdout), command
            waited += time.perf_counter() - start
            think(cluster)
        return f"{waited:.1f} s in commands"

    return work


def beside(script):
    def work(cluster):
        cluster["m1"].exec(script).check()
        time.sleep(10)

    return work


with LocalFleet("8GiB", threads=4) as local, local.connect() as fleet:
    for gigahertz in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as scratch:
            file = shutil.copytree(SWARM, Path(scratch) / "swarm") / "environment.toml"
            file.write_text(f'cpu_speed = "{gigahertz}GHz"\n' + file.read_text())
            root = fleet.create(file.parent, clock="stepped")
        print(f"{gigahertz} GHz, ready at {root.clock_ns()['m0'] / 1e9:.1f} s")
        root.advance(10)
        for seed in 1, 2, 3:
            measure(
                "stepped rollout", root, "stepped", rollout(seed, lambda each: each.advance(0.5))
            )
            measure("live rollout", root, "live", rollout(seed, lambda _: time.sleep(1)))
        measure("idle", root, "live", beside("true"))
        measure(
            "spinning", root, "live", beside("docker run -d busybox sh -c 'while :; do :; done'")
        )
        measure("crash loop", root, "live", beside(loads.CRASH_LOOP))
        root.prune()
