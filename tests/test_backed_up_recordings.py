"""A backup keeps recorded answers as safely as it keeps clusters."""

import shutil
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from backups import flip_a_byte, packs, refusal, site
from command import output
from web_server import WebServer

import coppice
from coppice.local import LocalFleet

RULES = """
machines = 1
memory = "512MiB"
date = "2027-01-01"
outside = {allow = ["files.test"]}
"""


class Downloader:
    """A fleet with one protected cluster, and a server whose answers begin with `edition`."""

    def __init__(self, local: LocalFleet, fleet: coppice.Fleet, scratch: Path) -> None:
        self.local, self.edition = local, "first"
        (scratch / "rules").mkdir()
        (scratch / "rules/environment.toml").write_text(RULES)
        self.cluster = fleet.create(scratch / "rules", "stepped")
        self.cluster.protect()

    def get(self, path: str) -> None:
        ask = f"GET /{path} HTTP/1.0\\r\\nHost: files.test\\r\\n\\r\\n"
        script = f"exec 3<>/dev/tcp/files.test/80; printf '{ask}' >&3; cat <&3"
        # An earlier client would refuse a fleet that has gone back.
        with self.local.connect() as fleet:
            [copy] = fleet.get(self.cluster.id).fork(1)
            answer = copy["m0"].exec(["bash", "-c", script]).stdout
            copy.prune()
        assert answer.endswith(f"{self.edition} /{path}")


@pytest.fixture
def old(tmp_path: Path) -> Iterator[Downloader]:
    with WebServer() as server:
        reach = [f"files.test={server.address}"]
        with LocalFleet("1GiB", 1, 2, outside=reach) as local, local.connect() as fleet:
            downloader = Downloader(local, fleet, tmp_path)
            server.answer = lambda call: call.reply(f"{downloader.edition} {call.path}".encode())
            yield downloader


def restore_bodies(backup: Path, *options: str) -> dict[str, set[str]]:
    """What a new fleet has of each recording after a restore."""
    bodies = {}
    with site() as (local, fleet):
        output(local, "restore", *options, backup)
        for recording in fleet.recordings():
            export = local.dir / "exports" / recording.name
            output(local, "recordings", "export", recording.name, export)
            bodies[recording.name] = {each.read_text() for each in export.glob("bodies/*")}
    return bodies


@contextmanager
def undone_afterwards(local: LocalFleet, copy: Path) -> Iterator[None]:
    local.down()
    shutil.copytree(local.dir, copy)
    local.up()
    yield
    local.down()
    shutil.rmtree(local.dir)
    shutil.move(copy, local.dir)
    local.up()


def test_answers_that_the_fleet_has_lost_are_held(old: Downloader, tmp_path: Path) -> None:
    backup = tmp_path / "backup"
    with undone_afterwards(old.local, tmp_path / "yesterday"):
        old.get("a")
        old.get("b")
        output(old.local, "backup", backup)
    old.edition = "second"
    old.get("a")
    for _ in range(2):
        held = old.local.json("backup", "--prune", backup)["held"]
    [displaced] = [name.split()[1] for name in held if name.startswith("recording default.")]
    assert "recording default" in held
    assert restore_bodies(backup, "--all") == {
        "default": {"second /a", "first /b"},
        displaced: {"first /a"},
    }

    assert old.local.json("backup", f"--drop=default,{displaced}", backup)["held"] == {}
    assert restore_bodies(backup, "--all") == {"default": {"second /a"}}


def test_a_removed_recording_comes_back_only_on_request(old: Downloader, tmp_path: Path) -> None:
    backup = tmp_path / "backup"
    old.get("a")
    old.cluster.prune(force=True)
    output(old.local, "backup", backup)
    output(old.local, "recordings", "remove", "default")
    assert old.local.json("backup", backup)["held"] == {}
    assert restore_bodies(backup) == {}
    assert restore_bodies(backup, "--all") == {"default": {"first /a"}}


def test_an_empty_fleet_prunes_no_answer_of_anothers(old: Downloader, tmp_path: Path) -> None:
    backup = tmp_path / "backup"
    old.get("a")
    old.cluster.prune(force=True)
    output(old.local, "backup", backup)
    with site() as (empty, _):
        output(empty, "backup", "--prune", backup)
    assert restore_bodies(backup) == {"default": {"first /a"}}


def test_a_killed_backup_has_its_clusters_only_with_their_answers(
    old: Downloader, tmp_path: Path
) -> None:
    backup = tmp_path / "backup"
    old.get("a")
    output(old.local, "backup", backup)
    old.get("b")
    for point, bodies in [
        ("backup.bodies_copied", {"first /a"}),
        ("backup.committed", {"first /a", "first /b"}),
    ]:
        done = old.local.run("backup", backup, env={"COPPICE_CRASH_AT": point})
        assert done.returncode == -signal.SIGKILL
        assert restore_bodies(backup) == {"default": bodies}


def test_damage_to_a_recording_is_found_and_mended(old: Downloader, tmp_path: Path) -> None:
    backup, export = tmp_path / "backup", tmp_path / "export"
    old.get("a")
    old.cluster.prune(force=True)
    output(old.local, "backup", backup)
    for pack in packs(backup):
        pack.unlink()
    assert "recording default" in refusal(old.local, "restore", "--check", backup)
    output(old.local, "backup", backup)
    flip_a_byte(backup / "index")
    assert "index" in refusal(old.local, "restore", "--check", backup)
    output(old.local, "backup", backup)
    assert restore_bodies(backup) == {"default": {"first /a"}}

    output(old.local, "recordings", "export", "default", export)
    index = export / "index.jsonl"
    index.write_text(index.read_text().replace('"status":200', '"status":204'))
    assert "is damaged" in refusal(old.local, "recordings", "import", "--name=other", export)
