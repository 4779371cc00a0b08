"""What the tests of `coppice backup` and `restore` share."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from command import output
from outages import kill

import coppice
from coppice.local import LocalFleet

State = dict[str, tuple[object, ...]]


@contextmanager
def site(hosts: int = 1, **env: str) -> Iterator[tuple[LocalFleet, coppice.Fleet]]:
    with LocalFleet("1GiB", hosts, 2, env) as local, local.connect() as fleet:
        yield local, fleet


def winners(fleet: coppice.Fleet, count: int = 3, **options: Any) -> coppice.Group:
    """Protected siblings with pages of their own, whose parent is pruned."""
    with fleet.create("minimal", clock="stepped") as base:
        group = base.fork(count, reseed=True, **options)
    for n, cluster in enumerate(group):
        cluster["m0"].exec(f"head -c 2M /dev/urandom > /run/hoard; echo {n} > /root/n").check()
        cluster.label({"rank": str(n), "note": 'naïve "quoted"'})
    group.protect()
    return group


def small_cluster(fleet: coppice.Fleet, scratch: Path, **options: Any) -> coppice.Cluster:
    (scratch / "small").mkdir()
    (scratch / "small/environment.toml").write_text('machines = 1\nmemory = "512MiB"\n')
    return fleet.create(scratch / "small", clock="stepped", **options)


def state_of(fleet: coppice.Fleet) -> State:
    return {
        each.id: (
            each.digest(),
            dict(each.labels),
            each._record.environment,
            each.clock,
            each.paused,
        )
        for each in fleet.list()
        if each.protected
    }


def packs(folder: Path) -> dict[Path, int]:
    return {path: path.stat().st_size for path in (folder / "store").glob("*.pack")}


def largest_pack(folder: Path) -> Path:
    return max(packs(folder).items(), key=lambda each: each[1])[0]


def flip_a_byte(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 0xFF
    path.write_bytes(content)


def assert_restores(folder: Path, state: State) -> None:
    with site() as (local, fleet):
        output(local, "restore", folder)
        assert state_of(fleet) == state


def refusal(local: LocalFleet, *arguments: object, **options: Any) -> str:
    done = local.run(*arguments, **options)
    assert done.returncode == 1, done.stderr
    return done.stderr


def restart_with(local: LocalFleet, host: str, **env: str) -> None:
    kill(local, host)
    local.up(env)
