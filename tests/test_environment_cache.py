"""The cache of booted environments, beside other users and fleets, and on a failing disk."""

import fcntl
import os
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from test_own_environment import cache  # noqa: F401
from waiting import eventually

from coppice.local import LocalFleet

Create = Callable[[str], list[str]]


@pytest.fixture(scope="module")
def local(cache) -> Iterator[LocalFleet]:  # noqa: F811
    with LocalFleet("2GiB", env={"COPPICE_CACHE": str(cache)}) as local:
        yield local


def describe(folder: Path, word: str) -> None:
    text = f'memory = "256MiB"\nsetup = {{name = "edit", run = "echo {word} >word"}}'
    (folder / "environment.toml").write_text(text)


@pytest.fixture
def create(fleet, tmp_path) -> Create:
    """It returns the steps that ran. The fleet itself keeps only the cut of the latest word."""

    def create(word: str) -> list[str]:
        describe(tmp_path, word)
        lines: list[str] = []
        with fleet.create(tmp_path, "stepped", progress=lines.append) as cluster:
            assert cluster["m0"].exec("cat word").stdout == f"{word}\n"
        return [line for line in lines if line in ("boot", "edit")]

    return create


@pytest.fixture
def stages(cache, create, tmp_path) -> Path:  # noqa: F811
    """The folder of the store that all words share."""
    create(tmp_path.name)
    [cuts] = cache.glob("environments/stages-*/cuts")
    return cuts.parent


def add_sparse_cut(folder: Path, size_gib: int, used: int) -> None:
    (folder / "store").mkdir(parents=True)
    with open(folder / "store/pack", "w") as pack:
        pack.truncate(size_gib << 30)
    os.utime(folder, (used, used))


def test_other_users_cannot_read_it(create, stages):
    stages.parent.chmod(0o755)
    create("secret")
    assert stages.parent.stat().st_mode & 0o777 == 0o700


def test_a_damaged_record_is_made_again(create, stages):
    earlier = set(stages.glob("cuts/*"))
    create("damaged")
    records = set(stages.glob("cuts/*")) - earlier
    create("another")
    for record in records:
        record.write_bytes(record.read_bytes().replace(b"\x02m0", b"\x02m1", 1))
    assert create("damaged") == ["edit"]


def test_a_newer_cut_is_not_evicted_in_place_of_a_busy_one(create, stages):
    busy, newer = stages.with_name("busy"), stages.with_name("newer")
    add_sparse_cut(busy, 7, used=1)
    add_sparse_cut(newer, 2, used=2)
    with open(f"{busy}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        create("crowded")
    assert newer.exists()
    create("roomy")
    assert newer.exists() and not busy.exists()
    shutil.rmtree(newer)


def test_a_record_that_cannot_be_read_costs_no_other_cut(create, stages):
    (unreadable := stages / "cuts/unreadable").mkdir()
    os.utime(unreadable, (2**32, 2**32))
    add_sparse_cut(large := stages.with_name("large"), 8, used=2**32)
    for record in filter(Path.is_file, stages.glob("cuts/*")):
        os.utime(record, (1, 1))
    create("thinned")
    shutil.rmtree(large)
    assert create("afterwards") == ["edit"]
    unreadable.rmdir()


def test_a_create_that_waits_for_a_suspended_fleet_says_so_and_can_be_given_up(
    local, stages, tmp_path
):
    describe(tmp_path, "waiting")
    held, log = Path(f"{stages}.lock"), local.dir / "create.log"
    with open(held, "w") as lock, open(log, "w") as said:
        fcntl.flock(lock, fcntl.LOCK_EX)
        client = subprocess.Popen(
            [local.program, "--dir", local.dir, "create", tmp_path], stderr=said
        )
        try:
            eventually(lambda: "using the cache" in log.read_text(), "it says why it waits")
        finally:
            client.kill()
            client.wait()
        # Creates of one environment take turns, so this gets as far only if the first has ended.
        with subprocess.Popen(client.args, stderr=said) as second:
            try:
                eventually(lambda: log.read_text().count("using the cache") == 2, "it has its turn")
            finally:
                fcntl.flock(lock, fcntl.LOCK_UN)
    assert second.returncode == 0


def test_a_bundled_environment_keeps_its_name_after_a_copy_was_created(tmp_path):
    with LocalFleet("4GiB") as local:
        local.json("init", tmp_path / "mine", "--from=minimal")
        local.json("create", tmp_path / "mine", "--paused")
        cluster = local.json("create", "minimal", "--paused")["id"]
        assert local.json("inspect", cluster)["cluster"]["environment"] == "minimal"
