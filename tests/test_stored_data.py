"""The fleet folders and exports of earlier releases open whole.

Each archive in stored_data/ holds what a release wrote, and what that release told its client.
"""

import hashlib
import json
import re
import shutil
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest
from stored_data.client import LARGE_FILE
from stored_data.cold_client import BODIES
from stored_data.installation import Installation, own_ports
from stored_data.make import COLD_RECIPES, OBJECTS, RECIPES, archive_of

from coppice.local import BUILD

DRAFT = "3fa088c-1-host"
CHANGED_SINCE = pytest.mark.xfail(
    reason="machine version 3 changed between 3fa088c and 853fde8, and kept its number",
    raises=AssertionError,
    strict=True,
)
NAMES = [pytest.param(name, marks=[CHANGED_SINCE] * (name == DRAFT)) for name in RECIPES]
WITH_BACKUPS = [name for name, recipe in RECIPES.items() if recipe.has_backup]
WITH_STANDBYS = [name for name, recipe in RECIPES.items() if recipe.has_standbys]


@pytest.fixture
def today(tmp_path) -> Iterator[Installation]:
    with own_ports() as prefix:
        yield Installation(BUILD, tmp_path, prefix)


def unpack(name: str, part: str, today: Installation) -> Any:
    """Returns what the release told its client, by the step of client.py."""
    unpack = ["tar", "--no-same-owner", "-xf", str(archive_of(name)), "told.json", part]
    subprocess.run(unpack, cwd=today.folder, check=True)
    return json.loads((today.folder / "told.json").read_text())


def take_over_amd64(name: str, today: Installation) -> None:
    if RECIPES[name].amd64_versions:
        today.rebind(RECIPES[name].signature)


def families_in(name: str) -> dict[str, int]:
    """Each one's machine version."""
    return {
        f"{release}-v{kind}": version
        for release in RECIPES[name].versions
        for kind, version in RECIPES[name].kinds(release).items()
    }


@pytest.mark.parametrize("state", ["stopped", "crashed"])
@pytest.mark.parametrize("name", NAMES)
def test_a_fleet_folder_opens_whole(today, name, state):
    told = unpack(name, state, today)
    clusters = told["look"]["clusters"].values()
    versions = {each["labels"]["family"]: each["machine_version"] for each in clusters}
    assert versions == families_in(name)
    assert told["use"]["problems"] == []

    (today.folder / state).rename(today.folder / "fleet")
    with today.up():
        take_over_amd64(name, today)
        for step in "look", "work", "use":
            assert today.client(step) == told[step]
        roots = range(len(versions))
        assert today.client("compare") == [[a != b for b in roots] for a in roots]
        today.crash()
    with today.up():  # With whatever this build has rewritten.
        assert today.client("look") == told["look"]


@pytest.mark.parametrize("name", NAMES)
def test_an_export_has_its_digest_files_and_future(today, name):
    told = unpack(name, "exports", today)
    with today.up("--memory=1GiB", "--threads=1"):
        imported = today.client("import_all")
    assert imported == told["import_all"]
    assert {family: seen[0] for family, seen in imported.items()} == families_in(name)
    for family, (_, _, large, small, *_) in imported.items():
        assert (large, small) == (hashlib.sha256(LARGE_FILE).hexdigest(), family)


@pytest.mark.parametrize("name", WITH_BACKUPS)
def test_a_backup_restores_each_protected_cluster_with_its_digest_and_future(today, name):
    told = unpack(name, "backup", today)
    clusters = told["look"]["clusters"].items()
    protected = {id: each["digest"] for id, each in clusters if each["protected"]}
    assert len(protected) == 2 * len(families_in(name))
    with today.up("--memory=1GiB", "--threads=1"):
        today.coppice("restore", today.folder / "backup")
        assert today.client("digests") == protected
        for step, answer in told["backup"].items():
            assert today.client(step) == answer


@pytest.mark.parametrize("name", WITH_BACKUPS)
def test_an_upgraded_fleet_goes_on_with_its_backup(today, name):
    unpack(name, "stopped", today)
    unpack(name, "backup", today)
    (today.folder / "stopped").rename(today.folder / "fleet")
    with today.up():
        take_over_amd64(name, today)
        digests = today.client("go_on")
        report = today.coppice("backup", today.folder / "backup")
    assert report["copied_bytes"] > 0 and report["retired"] == 0 and not report["held"]
    shutil.rmtree(today.folder / "fleet")
    with today.up("--memory=1GiB", "--threads=1"):
        today.coppice("restore", today.folder / "backup")
        assert today.client("digests") == {id: digests[id] for id in report["clusters"]}


@pytest.mark.parametrize("name", WITH_STANDBYS)
def test_a_cluster_comes_back_from_a_standby_that_is_a_diff(today, name, monkeypatch):
    told = unpack(name, "standbys", today)["standbys"]
    (today.folder / "standbys").rename(today.folder / "fleet")
    # A replay from before the standby would now end in another state.
    monkeypatch.setenv("COPPICE_PLANT", "host.replay_without_stdin")
    with today.up():
        take_over_amd64(name, today)
        for step, answer in told.items():
            assert len(answer) == len(families_in(name)) and today.client(step) == answer


def test_cuts_of_the_draft_of_version_3_keep_their_digests_and_files(today):
    told = unpack(DRAFT, "stopped", today)
    unpack(DRAFT, "exports", today)
    (today.folder / "stopped").rename(today.folder / "fleet")
    with today.up():
        for step in "look", "work":
            assert today.client(step) == told[step]
        imported = today.client("import_all")
    assert imported["3fa088c-v2"] == told["import_all"]["3fa088c-v2"]
    assert imported["3fa088c-v3"][:4] == told["import_all"]["3fa088c-v3"][:4]


def test_a_crashed_folder_of_the_draft_is_replayed_and_goes_on_through_another_crash(today):
    told = unpack(DRAFT, "crashed", today)
    (today.folder / "crashed").rename(today.folder / "fleet")
    with today.up():
        for step in "look", "work":
            assert today.client(step) == told[step]
        gone_on = today.client("go_on")
        today.crash()
    with today.up():
        assert today.client("digests") == gone_on


@pytest.mark.parametrize("name", [DRAFT, "853fde8-1-host"])
def test_version_3_is_replayed_by_its_own_rules_though_its_horizon_has_no_fingerprint(today, name):
    """A crash leaves none if an input has entered since the last answer."""

    def without_fingerprint(horizon: bytes) -> bytes:
        varint = rb"[\x80-\xff]*[\x00-\x7f]"
        fields = re.match(rb"((?:[\x08\x10]%s)+)\x1a(.)" % varint, horizon, re.DOTALL)
        assert fields, "a Position begins with its instant, its inputs and its fingerprint"
        return fields[1] + horizon[fields.end() + ord(fields[2]) :]

    told = unpack(name, "crashed", today)
    (today.folder / "crashed").rename(today.folder / "fleet")
    today.rewrite_records("coppice/horizon/", without_fingerprint)
    with today.up():
        assert today.client("look") == told["look"]


@pytest.mark.parametrize("name", COLD_RECIPES)
def test_cold_clusters_users_and_recordings_outlast_a_crash(today, name):
    for part in OBJECTS, "ada", "bob":
        unpack(name, part, today)
    told = unpack(name, "crashed", today)
    (today.folder / "crashed").rename(today.folder / "fleet")
    downloads = [body[-16:].decode() for body in BODIES.values()]
    assert [told["use"][id][0] for id in told["digests"]] == [downloads] * 5

    with today.up(f"--objects={today.folder / OBJECTS}"):
        assert today.cold_client("listing") == told["listing"]
        assert today.users() == told["users"]
        assert "has been revoked" in today.cold_client("refusal_of_bob")
        today.cold_client("wake")  # `rebind` passes over cold clusters.
        today.rebind(COLD_RECIPES[name].signature)
        for step in "digests", "look", "use":
            assert today.cold_client(step) == told[step]
        today.crash()
    with today.up():
        assert today.cold_client("digests") == told["digests"]


@pytest.mark.parametrize("name", COLD_RECIPES)
def test_a_backup_has_the_clusters_of_each_user_and_their_recordings(today, name):
    told = unpack(name, "backup", today)
    with today.up("--memory=1GiB", "--threads=1"):
        today.coppice("restore", today.folder / "backup")
        for step in "digests", "use":
            assert today.cold_client(step) == told[step]


@pytest.mark.parametrize("name", COLD_RECIPES)
def test_a_saved_file_downloads_from_an_exported_recording(today, name):
    unpack(name, "recording", today)
    told = unpack(name, "saved", today)
    with today.up("--memory=1GiB", "--threads=1"):
        today.coppice("recordings", "import", today.folder / "recording")
        assert today.cold_client("load_all") == told["load_all"]
