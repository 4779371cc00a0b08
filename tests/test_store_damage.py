"""Damage to the store is found, and then repaired or reported. It is never served."""

import os
import random
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import outages
import probe
import pytest
from host_meter import HostMeter, weigh
from probe import Noise
from waiting import eventually, is_stopped

import coppice
from coppice.local import LocalFleet

each_kind = pytest.mark.parametrize("kind", ["flip", "truncate", "delete"])


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="1GiB") as local:
        yield local


def packs(fleet: coppice.Fleet) -> set[Path]:
    return set(Path(fleet.hosts()[0].dir, "store").glob("*.pack"))


def damage(victims: set[Path], kind: str, rng: random.Random) -> None:
    """Hurts every pack of over a mebibyte, since some hold only garbage."""
    sizes = {pack: pack.stat().st_size for pack in victims}
    large = sorted(pack for pack in victims if sizes[pack] > 1 << 20)
    assert large
    for pack in large:
        offset = rng.randrange(sizes[pack] // 10, sizes[pack] * 9 // 10)
        with open(pack, "r+b") as file:
            if kind == "flip":
                file.seek(offset)
                flipped = file.read(1)[0] ^ 1 << rng.randrange(8)
                file.seek(offset)
                file.write(bytes([flipped]))
            elif kind == "truncate":
                file.truncate(offset)
            else:
                pack.unlink()


def damage_while_serving(
    fleet: coppice.Fleet, spared: set[Path], kind: str, rng: random.Random
) -> None:
    """The host stands still meanwhile, or a garbage collection could remove the chosen packs."""
    [host] = fleet.hosts()
    os.kill(host.pid, signal.SIGSTOP)
    try:
        eventually(lambda: is_stopped(host.pid), "all its threads have stopped")
        damage(set(Path(host.dir, "store").glob("*.pack")) - spared, kind, rng)
    finally:
        os.kill(host.pid, signal.SIGCONT)


def with_noise(fleet: coppice.Fleet, noise: Noise) -> coppice.Cluster:
    cluster = fleet.create("minimal", clock="stepped")
    probe.install(cluster)
    noise.write(cluster)
    return cluster


def assert_sound_after_a_restart(local: LocalFleet, cluster: coppice.Cluster, noise: Noise) -> None:
    digest = cluster.digest()
    local.down()
    local.up()
    assert cluster.digest() == digest
    noise.verify(cluster)


@each_kind
def test_a_damaged_environment_is_repaired(local, fleet, kind, rng, tmp_path):
    cluster = fleet.create("minimal", paused=True)
    digest = cluster.digest()
    local.down()
    damage(set(local.dir.glob("hosts/*/store/*.pack")), kind, rng)
    local.up()

    # An export reads every page, and an import hashes what it was given.
    cluster.export(tmp_path / "export")
    assert fleet.import_(tmp_path / "export", paused=True).digest() == digest


@each_kind
def test_a_checkpoint_is_written_again_from_its_running_cluster(local, fleet, kind, rng):
    noise = Noise(32, seed=1)
    cluster = with_noise(fleet, noise)
    before = packs(fleet)
    cluster.protect()
    log = local.dir / "logs/h0.log"
    eventually(lambda: f"checkpointed {cluster.id}" in log.read_text(), "it was checkpointed")
    damage_while_serving(fleet, before, kind, rng)

    check = fleet.check()
    assert check.problems == [] and any(cluster.id in line for line in check.repaired)
    assert_sound_after_a_restart(local, cluster, noise)


def recover_from_damaged_spill(
    fleet: coppice.Fleet, noise: Noise, kind: str, rng: random.Random
) -> coppice.Cluster:
    cluster = with_noise(fleet, noise)
    cluster.pause()
    before = packs(fleet)
    hog = with_noise(fleet, Noise(1200, seed=3))
    # Once the hog has gone, the pages of Linux that it kept in RAM count as private too.
    assert weigh(fleet, cluster).private_bytes < 16 << 20
    hog.prune()
    meter = HostMeter(fleet)
    eventually(
        lambda: meter.disk_bytes() < sum(map(size, before)) + (128 << 20), "it was collected"
    )
    damage_while_serving(fleet, before, kind, rng)

    cluster.resume()
    noise.verify(cluster)
    assert fleet.hosts()[0].counters["store_damaged_blobs"] > 0
    return cluster


@each_kind
def test_spilled_pages_are_recomputed_by_replay(local, fleet, kind, rng):
    noise = Noise(64, seed=2)
    cluster = recover_from_damaged_spill(fleet, noise, kind, rng)
    assert_sound_after_a_restart(local, cluster, noise)


def test_a_checkpoint_that_comes_before_the_repair_is_whole(local, fleet, rng):
    """One lost pack has been noticed, and the store still believes in the others."""
    fleet.create("minimal").prune()
    local.down()
    local.up({"COPPICE_PLANT": "host.no_repair_job," + os.environ.get("COPPICE_PLANT", "")})
    noise = Noise(64, seed=10)
    cluster = recover_from_damaged_spill(fleet, noise, "delete", rng)
    cluster.protect()
    log = local.dir / "logs/h0.log"
    eventually(lambda: f"checkpointed {cluster.id}" in log.read_text(), "it was checkpointed")
    outages.kill(local, "h0")
    local.up()
    check = fleet.check()
    assert check.problems == [] and not any(cluster.id in line for line in check.repaired)
    noise.verify(cluster)


def test_a_stop_that_comes_before_the_repair_is_clean_however_many_packs_are_damaged(
    local, fleet, rng
):
    """A replay has put the pages back in RAM, but the store still believes in its own copies."""
    fleet.create("minimal").prune()
    local.down()
    local.up({"COPPICE_PLANT": "host.no_repair_job," + os.environ.get("COPPICE_PLANT", "")})
    noise = Noise(64, seed=11)
    cluster = recover_from_damaged_spill(fleet, noise, "flip", rng)
    assert_sound_after_a_restart(local, cluster, noise)


def size(pack: Path) -> int:
    return pack.stat().st_size if pack.exists() else 0


@each_kind
def test_a_lost_checkpoint_is_repaired_or_reported_and_harms_no_other(local, fleet, kind, rng):
    sound_noise, noise = Noise(8, seed=4), Noise(32, seed=5)
    sound = with_noise(fleet, sound_noise)
    local.down()
    local.up()
    before = packs(fleet)
    cluster = with_noise(fleet, noise)
    local.down()
    damage(set(local.dir.glob("hosts/*/store/*.pack")) - before, kind, rng)
    local.up()

    try:
        noise.verify(cluster)
        assert fleet.check().problems == []
        print("repaired")
    except coppice.DataLoss as error:
        assert any(cluster.id in problem for problem in fleet.check().problems)
        print("reported:", error)
    sound_noise.verify(sound)


def test_a_diff_that_finds_damage_recovers_and_is_right(local, fleet, rng):
    noise = Noise(64, seed=6)
    plain = with_noise(fleet, Noise(1, seed=7))
    [cluster] = plain.fork(1)
    noise.write(cluster)
    expected = cluster.diff(plain)
    fleet.group([plain, cluster]).pause()
    before = packs(fleet)
    with_noise(fleet, Noise(1200, seed=8)).prune()
    assert weigh(fleet, cluster).private_bytes < 16 << 20
    damage_while_serving(fleet, before, "delete", rng)

    assert cluster.diff(plain) == expected
    assert f"recovered {cluster.id}" in (local.dir / "logs/h0.log").read_text()
    cluster.resume()
    noise.verify(cluster)


@pytest.mark.parametrize("kind", ["truncate", "delete"])
def test_damage_that_nothing_can_repair_is_reported(local, fleet, kind, rng, tmp_path):
    """An import has no history to replay. One flipped bit might miss all that it reads."""
    noise = Noise(32, seed=9)
    sound = fleet.create("minimal", clock="stepped")
    before = packs(fleet)
    original = with_noise(fleet, noise)
    cluster = fleet.import_(original.export(tmp_path / "export"), clock="stepped")
    shutil.rmtree(tmp_path / "export")
    original.prune()
    local.down()
    damage(set(local.dir.glob("hosts/*/store/*.pack")) - before, kind, rng)
    local.up()

    with pytest.raises(coppice.DataLoss, match=cluster.id):
        noise.verify(cluster)
    assert any(cluster.id in problem for problem in fleet.check().problems)
    assert all(result.ok for result in sound.exec("true"))
