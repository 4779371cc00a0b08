"""A fleet whose disk a test can fill."""

import errno
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

import coppice
from coppice.local import PROGRAM, LocalFleet


@contextmanager
def on_a_small_disk(memory: str = "1GiB", hosts: int = 1) -> Iterator[LocalFleet]:
    """A fleet whose first host's store is a file system of its own, in a mount namespace."""
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this kernel allows no mount namespace")
    with LocalFleet(memory, hosts) as local:
        with local.connect() as fleet:
            store = f"{fleet.hosts()[0].dir}/store"
        local.down()
        script = 'mount -t tmpfs -o size=3g small "$0" && exec "$1" up --memory="$2"'
        subprocess.run(
            ["unshare", "--map-root-user", "--mount", "sh", "-c", script, store, PROGRAM, memory],
            env={**os.environ, "COPPICE_DIR": str(local.dir)},
            check=True,
        )
        yield local


def store_of(host: coppice.Host) -> Path:
    """As the host sees it, in its own mount namespace."""
    return Path(f"/proc/{host.pid}/root{host.dir}/store")


def fill_up(folder: Path, leaving_bytes: int = 0) -> Path:
    """Returns a file that takes the rest of the folder's disk."""
    ballast = folder / "ballast"
    with open(ballast, "ab") as file:
        while (rest := (space := os.statvfs(folder)).f_bavail * space.f_frsize - leaving_bytes) > 0:
            try:
                os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, rest)
                break
            except OSError as error:
                # That means that the host has written something meanwhile.
                if error.errno != errno.ENOSPC:
                    raise
    return ballast
