"""Fleets with an object store, whose clusters go cold after a second."""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from glob import escape, glob
from pathlib import Path

from waiting import eventually

import coppice
from coppice.local import LocalFleet

SOON = "unload_after=1,copy_lease=2"


@contextmanager
def cold_site(
    objects: Path | str, hosts: int = 1, **env: str
) -> Iterator[tuple[LocalFleet, coppice.Fleet]]:
    env = {"COPPICE_TIMINGS": SOON, **env}
    with LocalFleet("1GiB", hosts, 2, env, objects=objects) as local, local.connect() as fleet:
        yield local, fleet


def await_cold(fleet: coppice.Fleet) -> None:
    """Until every protected cluster is."""
    eventually(lambda: all(each.cold for each in fleet.list() if each.protected), "all are cold")


def counter(fleet: coppice.Fleet, name: str) -> int:
    return sum(host.counters[name] for host in fleet.hosts() if host.serving)


def await_empty_disks(fleet: coppice.Fleet) -> None:
    """For a fleet that has only cold clusters. Its environments go too."""

    def are_empty() -> bool:
        assert fleet.check().problems == []
        return counter(fleet, "store_blobs") == 0

    await_cold(fleet)
    eventually(are_empty, "the hosts store nothing")


def files_in(objects: Path) -> list[Path]:
    """The packs and indexes. `Path.glob` would raise if a folder went during its search."""
    return sorted(Path(each) for each in glob(f"{escape(str(objects))}/*/*/*-*"))


@contextmanager
def unmounted(objects: Path) -> Iterator[None]:
    away = objects.rename(objects.with_name("away"))
    try:
        yield
    finally:
        shutil.rmtree(objects, ignore_errors=True)
        away.rename(objects)
