"""What a short command costs in a cluster whose other machines are idle, or off.

It gives `true` to the first machine of a stepped cluster, again and again. Each result waits for a
digest of the whole cluster.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

from scoring import cpu_s

import coppice
from coppice.local import LocalFleet


def create(fleet: coppice.Fleet, machines: int, on: int) -> coppice.Cluster:
    off = "".join(f"[machine.m{number}]\noff = true\n" for number in range(on, machines))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "environment.toml").write_text(
            f'date = "2027-01-01"\nmemory = "256MiB"\nmachines = {machines}\n{off}'
        )
        return fleet.create(folder, "stepped")


def measure(cluster: coppice.Cluster, engine_pid: int, commands: int) -> str:
    waits_s = []
    before_s = cpu_s(engine_pid)
    for _ in range(commands):
        began = time.perf_counter()
        cluster["m0"].exec("true").check()
        waits_s.append(time.perf_counter() - began)
    cpu_ms = 1000 * (cpu_s(engine_pid) - before_s) / commands
    return f"median {1000 * statistics.median(waits_s):5.2f} ms, engine's CPU {cpu_ms:5.2f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--commands", type=int, default=1000)
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    with LocalFleet("16GiB", threads=options.threads) as local, local.connect() as fleet:
        engine_pid = fleet.hosts()[0].engine_pid
        for machines, on in (5, 5), (64, 5), (64, 64):
            with create(fleet, machines, on) as cluster:
                cluster.advance(60)  # The work that follows a boot ends.
                measure(cluster, engine_pid, 100)  # The command's code is translated.
                figures = measure(cluster, engine_pid, options.commands)
                print(f"{machines:2} machines, {on:2} on: {figures}, {cluster.digest()[:12]}")


if __name__ == "__main__":
    main()
