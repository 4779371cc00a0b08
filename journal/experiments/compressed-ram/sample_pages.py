"""Writes the pages that one rollout made, for codecs.cc. Run it with bench/ on the Python path.

Each record is three pages of one address: the cluster's, its parent's, and a sibling's.
"""

import os
import random
import sys
import tempfile
from collections import Counter
from pathlib import Path

from rollout import Operator, SwarmState

from coppice.local import LocalFleet

ZERO = bytes(4096)


def pages(path):
    with open(path, "rb", buffering=0) as file:
        end = 0
        while True:
            try:
                start = file.seek(end, os.SEEK_DATA)
            except OSError:
                return
            end = file.seek(start, os.SEEK_HOLE)
            for offset in range(start, end, 4096):
                yield offset, os.pread(file.fileno(), 4096, offset)


with LocalFleet(
    "8GiB"
) as local, local.connect() as fleet, tempfile.TemporaryDirectory() as scratch:
    base = fleet.create("swarm", clock="stepped")
    group = base.fork(2, clock="stepped", reseed=True)
    for seed, cluster in enumerate(group):
        rng = random.Random(seed)
        for command in Operator(SwarmState(), rng).commands(35):
            cluster.advance(0.2 * rng.lognormvariate(-0.5, 1))
            cluster[command.machine].exec(command.script, timeout=120)
    parent, sibling, child = (each.export(Path(scratch, each.id)) for each in (base, *group))
    names = [
        path.relative_to(child) for path in child.glob("*/*") if path.name in ("memory", "disk")
    ]
    seen = {
        hash(page) for top in (parent, sibling) for name in names for _, page in pages(top / name)
    }
    counts = Counter()
    with open(sys.argv[1], "wb") as out:
        for name in names:
            with open(parent / name, "rb") as older, open(sibling / name, "rb") as other:
                for offset, page in pages(child / name):
                    was = os.pread(older.fileno(), 4096, offset)
                    if page in (was, ZERO):
                        continue
                    counts[name.name, "equal" if hash(page) in seen else "new"] += 1
                    if hash(page) not in seen:
                        seen.add(hash(page))
                        out.write(page + was + os.pread(other.fileno(), 4096, offset))
    print(counts)
