"""What a second CPU costs the host, on the same work.

Each load runs in fresh forks of two machines that differ only in their CPUs, by turns. The figure
is the engine's CPU time, once the code has been translated.
"""

import argparse
import tempfile
import tomllib
from pathlib import Path

from scoring import cpu_s

import coppice
from coppice.local import LocalFleet

KUBERNETES = Path(__file__).parent.parent / "environments/kubernetes/environment.toml"
LOADS = {
    "20 idle seconds": "sleep 20",
    "300 processes": "for i in $(seq 300); do /bin/true; done",
    "Python's imports": "python3 -c 'import asyncio, decimal, email.parser, http.server, unittest'",
    "a pipeline": "seq 300000 | gzip -1 | gunzip | sort -r | md5sum",
    "Go's command lines": "for i in 1 2 3; do kubectl version --client; helm version; done",
    "30 puts to etcd": "for i in $(seq 30); do etcdctl put key $i; done",
    "PostgreSQL, 4 clients": "su postgres -c 'pgbench -c 4 -t 100'",
}


def create(fleet: coppice.Fleet, settings: str) -> coppice.Cluster:
    """It has the packages of `kubernetes`, so that no further image is built."""
    packages = tomllib.loads(KUBERNETES.read_text())["packages"]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "environment.toml").write_text(
            f'arch = "amd64"\ndate = "2027-01-01"\ncpu_speed = "4GHz"\npackages = {packages}\n'
            f"setup = [\"su postgres -c 'pgbench -i'\"]\n{settings}"
        )
        return fleet.create(folder, "stepped")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cpus", type=int, default=2)
    parser.add_argument("--slice-us", type=int, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with LocalFleet("8GiB", threads=1) as local, local.connect() as fleet:
        engine = fleet.hosts()[0].engine_pid
        several = f"cpus = {options.cpus}\ncpu_slice_us = {options.slice_us}"
        clusters = [create(fleet, ""), create(fleet, several)]
        for name, command in LOADS.items():
            seconds: list[list[float]] = [[], []]
            for _ in range(options.repeats + 2):
                for cluster, times in zip(clusters, seconds, strict=True):
                    with cluster.fork(1)[0] as fork:
                        before = cpu_s(engine)
                        fork["m0"].exec(command).check()
                        times.append(cpu_s(engine) - before)
            one, more = (times[2:] for times in seconds)
            ratios = " ".join(f"{b / a:.2f}" for a, b in zip(one, more, strict=True))
            print(f"{name:24} {min(one):6.2f} s {min(more):6.2f} s   ratios: {ratios}", flush=True)


if __name__ == "__main__":
    main()
