"""How fast `coppice backup` and `restore` are, beside the disk that they use.

It protects --group forks that have each run some commands and written --mib of noise. It backs them
up three times: afresh, unchanged, and after a command in each. Then it restores them into a new
fleet, and compares the digests. All of it is on the disk of $TMPDIR.
"""

import argparse
import os
import random
import resource
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from figures import command_line, cpu_seconds, local_fleet, note, report

import coppice
from coppice.local import LocalFleet

MB = 1e6
WRITERS = 8
FILE_BYTES = 8 << 20


def drop_cache(folder: Path) -> None:
    for path in folder.rglob("*.pack"):
        try:
            with open(path) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:  # A host has just collected it.
            continue


def disk_speed(folder: Path, size_bytes: int) -> dict[str, int]:
    """For files that are written and synced, or read past the cache, several at a time."""
    folder.mkdir()
    paths = [folder / f"{n}.pack" for n in range(size_bytes // FILE_BYTES + 1)]
    noise = os.urandom(FILE_BYTES)

    def write(path: Path) -> None:
        with open(path, "wb", buffering=0) as file:
            file.write(noise)
            os.fsync(file.fileno())

    def read(path: Path) -> None:
        assert len(path.read_bytes()) == FILE_BYTES

    speeds = {}
    for work in write, read:
        drop_cache(folder)
        began = time.perf_counter()
        with ThreadPoolExecutor(WRITERS) as pool:
            list(pool.map(work, paths))
        seconds = time.perf_counter() - began
        speeds[f"{work.__name__}_mb_s"] = round(len(paths) * FILE_BYTES / MB / seconds)
    shutil.rmtree(folder)
    return speeds


def timed(local: LocalFleet, fleet: coppice.Fleet, command: str, folder: Path) -> dict[str, float]:
    hosts = fleet.hosts()

    def clocks() -> tuple[float, ...]:
        own = resource.getrusage(resource.RUSAGE_CHILDREN)
        return time.perf_counter(), own.ru_utime + own.ru_stime, cpu_seconds(hosts)

    drop_cache(folder)
    drop_cache(local.dir)
    before = clocks()
    mb = local.json(command, folder)["copied_bytes"] / MB
    seconds, client, fleets = (round(b - a, 2) for a, b in zip(before, clocks()))
    speed = {"seconds": seconds, "mb": round(mb), "mb_s": round(mb / seconds)}
    return speed | {"client_cpu_s": client, "hosts_cpu_s": fleets}


def make_winners(options: argparse.Namespace, fleet: coppice.Fleet) -> coppice.Group:
    group = fleet.create(options.environment, clock="stepped", progress=note).fork(
        options.group, reseed=True
    )
    sizes = [round(random.expovariate(1) * options.mib * 1024) for _ in group]
    commands = [f"head -c {min(kib, 200_000)}K /dev/urandom > /root/noise" for kib in sizes]
    for result in group.exec_each(commands, machine="m0"):
        result.check()
    group.advance(2)
    group.protect()
    return group


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(hosts=1, group=24, memory="10GiB")
    parser.add_argument("--mib", type=float, default=20, help="the mean, for each cluster")
    options = parser.parse_args()
    random.seed(options.seed)
    figures: dict[str, object] = {}
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch, "backup")
        with local_fleet(options, options.hosts) as local, local.connect() as fleet:
            group = make_winners(options, fleet)
            figures["with_checkpoints_to_take"] = timed(local, fleet, "backup", folder)
            shutil.rmtree(folder)
            figures["backup"] = timed(local, fleet, "backup", folder)
            figures["unchanged"] = timed(local, fleet, "backup", folder)
            group.exec("date > /root/later", machine="m0")
            figures["after_a_command"] = timed(local, fleet, "backup", folder)
            digests = dict(zip((each.id for each in group), group.digests()))
        size_bytes = sum(path.stat().st_size for path in folder.rglob("*.pack"))
        figures["disk"] = disk_speed(Path(scratch, "plain"), size_bytes)
        with local_fleet(options, options.hosts) as local, local.connect() as fleet:
            figures["restore"] = timed(local, fleet, "restore", folder)
            group = fleet.list()
            assert dict(zip((each.id for each in group), group.digests())) == digests
    report(options, figures)


if __name__ == "__main__":
    main()
