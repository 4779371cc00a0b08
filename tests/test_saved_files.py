"""`save` and `load` hand one cluster to another fleet, and `create` takes a kept environment."""

import asyncio
import hashlib
import json
import shutil
import stat
import struct
from pathlib import Path

import pytest
from backups import refusal, site, small_cluster
from command import output
from lock_task import DIGITS, LOCK, dial
from test_edited_backups import field

import coppice
from coppice import aio, rl
from coppice.v1 import coppice_pb2 as api

FIRST_LINE = b"coppice cluster 1\n"


def records_of(file: Path) -> list[bytes]:
    content, offset, records = file.read_bytes(), len(FIRST_LINE), []
    while offset < len(content):
        [length] = struct.unpack_from("<I", content, offset)
        records.append(content[offset + 4 : (offset := offset + 4 + length)])
    return records


def file_of(records: list[bytes]) -> bytes:
    return FIRST_LINE + b"".join(struct.pack("<I", len(each)) + each for each in records)


def header_of(saved: api.SavedCluster) -> bytes:
    body = saved.SerializeToString()
    return hashlib.sha256(body).digest() + body


def test_a_winner_goes_on_in_a_fleet_that_is_in_use(local, fleet, tmp_path):
    [winner] = small_cluster(fleet, tmp_path).fork(1, labels={"rank": "1", "note": "a=b, naïve"})
    winner["m0"].exec("head -c 2M /dev/urandom >/run/hoard; systemd-run sleep 999").check()
    output(local, "save", winner.id[:6], file := tmp_path / "winner.coppice")
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
    with site(hosts=2) as (other, theirs):
        first = theirs.get(output(other, "load", file, "-l", "rank=2").strip())
        once = [theirs.load(file, request_id="once", ttl=600) for _ in range(2)]
        assert theirs.list() == [first, once[0]] and once[0] == once[1]
        assert (first.labels, once[0].labels) == ({**winner.labels, "rank": "2"}, winner.labels)
        assert (first.clock, first._record.environment) == ("stepped", "small")
        assert once[0]._record.expires_us and not first._record.expires_us
        for cluster in winner, first:
            cluster["m0"].exec("sha256sum /run/hoard >/run/sum; pidof sleep").check()
        other.down()
        other.up()
        assert first.digest() == winner.digest() != once[0].digest()
        assert theirs.check().problems == []


def test_an_episode_keeps_its_steps_and_outlives_its_trainer(local, fleet, tmp_path):
    async def load() -> str:
        async with aio.connect(local.dir) as connected:
            return (await connected.load(tmp_path / "episode")).id

    with rl.start(fleet, LOCK) as start:
        [episode] = start.fork(1)
        episode.act(dial(DIGITS))
        episode.cluster.save(tmp_path / "episode")
        loaded = fleet.get(asyncio.run(load()))
    assert fleet.list() == [loaded] and "lease" not in loaded.labels
    attached = rl.attach(fleet, loaded.id, LOCK)
    assert attached.steps == episode.steps and attached.score().reward == 1


def test_a_damaged_or_forged_file_makes_nothing(local, fleet, tmp_path, rng):
    cluster = small_cluster(fleet, tmp_path)
    good = cluster.save(tmp_path / "good").read_bytes()
    header, *frames = records_of(tmp_path / "good")
    gone = rng.randrange(len(frames))
    noise = frames[gone][:9] + rng.randbytes(len(frames[gone]))
    damaged = [
        good[: rng.randrange(100, len(good))],
        good + b"\0",
        file_of([header[:-1], *frames]),
        file_of([header, *frames[:gone], *frames[gone + 1 :]]),
        file_of([header, *frames[:gone], noise, *frames[gone + 1 :]]),
        FIRST_LINE + b"\xff" * 100,
    ]
    for content in damaged:
        (bad := tmp_path / "bad").write_bytes(content)
        with pytest.raises(coppice.DataLoss, match="is damaged"):
            fleet.load(bad)
    for more in field(9, b"another machine"), field(10, b"999"), field(1, b"../id"):
        saved = api.SavedCluster.FromString(header[32:])
        saved.node += more
        bad.write_bytes(file_of([header_of(saved), *frames]))
        with pytest.raises(coppice.InvalidRequest):
            fleet.load(bad)
    bad.write_bytes(good.replace(b"cluster 1", b"cluster 2", 1))
    assert "a later release" in refusal(local, "load", bad)
    assert "not a file that" in refusal(local, "load", tmp_path / "small/environment.toml")
    assert "not a plain file" in refusal(local, "load", tmp_path)
    assert "No such file" in refusal(local, "load", tmp_path / "absent")
    assert fleet.list() == [cluster]


def test_a_save_that_fails_leaves_the_old_file(local, fleet, tmp_path):
    (pruned := small_cluster(fleet, tmp_path)).prune()
    (file := tmp_path / "out/winner").parent.mkdir()
    file.write_text("old")
    assert pruned.id in refusal(local, "save", pruned.id, file)
    assert [each.read_text() for each in file.parent.iterdir()] == ["old"]


def test_an_environment_that_the_fleet_has_is_created_by_name_and_version(local, fleet, tmp_path):
    first = small_cluster(fleet, tmp_path)
    [kept] = [each for each in fleet.environments() if each.name == "small"]
    assert kept.version in output(local, "environments") and not kept.bundled
    named = json.loads(output(local, "create", "small", "--clock=stepped", "--json"))["id"]
    pinned = fleet.create(f"small@{kept.version}", "stepped")
    assert fleet.get(named).digest() == pinned.digest() == first.digest()
    with pytest.raises(coppice.NotFound, match=f"only small@{kept.version}"):
        fleet.create("small@0123456789ab")
    with pytest.raises(coppice.NotFound, match="but only"):
        fleet.create("small", machine_version=5)
    assert "coppice environments" in refusal(local, "create", "smal")


def test_a_name_never_leads_to_what_its_folder_was_before(fleet, tmp_path):
    small_cluster(fleet, tmp_path)
    (edited := tmp_path / "edited").mkdir()
    (edited / "environment.toml").write_text('machines = 2\nmemory = "512MiB"\n')
    fleet.create(edited)
    shutil.copytree(tmp_path / "small", edited, dirs_exist_ok=True)
    assert len(fleet.create(edited).machines) == 1
    with pytest.raises(coppice.NotFound):
        fleet.create("edited")
