"""The figures of ending-a-call.md. Run it with the `bin/python` of each build to be compared."""

import os
import statistics
import subprocess
import sys
import tempfile
import time

import coppice
from coppice.local import LocalFleet


def clock_s(cluster: coppice.Cluster) -> float:
    return cluster.status().moment.instant_ns / 1e9


with LocalFleet("8GiB", threads=4) as local, local.connect() as fleet:
    base = fleet.create("minimal", clock="stepped")

    with tempfile.NamedTemporaryFile() as file, base.fork(2) as pair:
        file.write(os.urandom(107 << 20))
        file.flush()
        for copy in pair:
            began = time.monotonic()
            local.json("cp", file.name, f"{copy.id}:m0:/root/data")
            wall_s, guest_s = time.monotonic() - began, clock_s(copy) - clock_s(base)
            print(f"cp of 107 MiB: {wall_s:.1f} wall s, {guest_s:.2f} guest s")
        print("identical:", len(set(pair.digests())) == 1)

    with base.fork(12) as group:
        results = group.exec("head -c 4M /dev/zero")
        print(f"4 MiB from each of {len(results)} machines: {sum(r.ok for r in results)} whole")

    for call in ("exec('sleep infinity', 'm0')", "advance(3e7)"):
        with base.fork(1) as (copy,):
            script = f"import coppice; coppice.connect({str(local.dir)!r}).get({copy.id!r}).{call}"
            client = subprocess.Popen([sys.executable, "-c", script])
            while clock_s(copy) < clock_s(base) + 10:
                time.sleep(0.05)
            killed_s = clock_s(copy)
            client.kill()
            time.sleep(10)
            print(f"{call}: {clock_s(copy) - killed_s:.0f} guest s in the 10 s after a kill -9")

    if hasattr(coppice, "DeadlineExceeded"):
        for size in (1, 48):
            late_ms = []
            with base.fork(size) as group:
                for _ in range(10):
                    began = time.monotonic()
                    try:
                        group.exec("while :; do :; done", "m0", deadline=1)
                    except coppice.DeadlineExceeded:
                        late_ms.append((time.monotonic() - began - 1) * 1e3)
            median_ms, worst_ms = statistics.median(late_ms), max(late_ms)
            print(f"{size} busy clusters: raised {median_ms:.0f} ms late, at worst {worst_ms:.0f}")
