"""A host repairs from its memory before it lets go of a cluster, and reports no unproved loss."""

import os
import re
import shutil
import signal
from contextlib import suppress

import probe
import pytest
from etcd_relay import EtcdRelay
from failing_disk import FailingDisk
from host_meter import weigh
from outages import (
    connect_to,
    etcd_addresses,
    etcdctl,
    joined,
    kill,
    log_of,
    paused,
    pid_of,
    running,
)
from probe import Noise
from test_copies import MIB, checkpoint, damage, holders, store_of
from test_repairs import own_fleet, without_past
from test_store_damage import damage_while_serving, packs, with_noise
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

NO_REPAIR_JOB = {"COPPICE_PLANT": "host.no_repair_job"}  # It might win a race.


@pytest.fixture
def disk(tmp_path) -> FailingDisk:
    return FailingDisk(tmp_path)


def with_saved_file(fleet: coppice.Fleet) -> tuple[coppice.Cluster, bytes]:
    """A cluster on h0, with a file that is in its memory and its checkpoint, and in no input."""
    [cluster] = without_past(fleet)
    cluster["m0"].exec("head -c 1M /dev/urandom >/root/file; sync").check()
    data = cluster["m0"].read("/root/file")
    checkpoint(fleet, cluster)
    assert fleet.check().problems == []  # Which collects the history before it.
    return cluster, data


def spoil(local: LocalFleet, name: str, data: bytes, page: int = 100) -> None:
    sample = data[page * 4096 + 100 :][:32]
    with paused(local, name):
        assert name in holders(local, sample)
        while name in holders(local, sample):
            damage(local, name, sample)


def test_an_export_that_meets_damage_repairs_it_from_memory(tmp_path):
    with own_fleet(1, NO_REPAIR_JOB) as (local, fleet):
        cluster, data = with_saved_file(fleet)
        digest = cluster.digest()
        spoil(local, "h0", data)
        assert fleet.import_(cluster.export(tmp_path / "export"), paused=True).digest() == digest
        assert f"recovered {cluster.id}" not in log_of(local, "h0")
        kill(local, "h0")
        local.up()
        assert cluster["m0"].read("/root/file") == data


def test_a_cluster_that_loses_a_spilled_page_first_mends_the_checkpoint_that_it_needs(rng):
    # A collection would move parts of the checkpoint into the packs that are deleted here.
    env = {"COPPICE_PLANT": "host.no_repair_job,host.no_collection_job"}
    with LocalFleet("1GiB", env=env) as local, local.connect() as fleet:
        cluster, data = with_saved_file(fleet)
        probe.install(cluster)
        (noise := Noise(64, seed=2)).write(cluster)
        cluster.pause()
        before = packs(fleet)
        hog = with_noise(fleet, Noise(1200, seed=3))
        assert weigh(fleet, cluster).private_bytes < 16 * MIB
        hog.prune()
        cluster.resume()
        checksum = cluster["m0"].exec("md5sum /root/file").check().stdout  # It is in memory again.
        spoil(local, "h0", data)
        damage_while_serving(fleet, before, "delete", rng)
        assert before <= packs(fleet)

        noise.verify(cluster)
        assert f"cluster {cluster.id} lost a page" in log_of(local, "h0")
        assert cluster["m0"].exec("md5sum /root/file").stdout == checksum


def test_a_move_that_meets_damage_repairs_it_before_the_cluster_leaves():
    with own_fleet(2, NO_REPAIR_JOB) as (local, fleet):
        cluster, data = with_saved_file(fleet)
        spoil(local, "h0", data)
        spoil(local, "h1", data)
        cluster.move("h1")
        assert fleet.hosts()[0].counters["store_damaged_blobs"] > 0
        local.down()
        local.up()
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("leaving", ["moved", "unloaded", "pruned"])
def test_a_cluster_that_leaves_memory_first_mends_damage_that_nothing_has_met(tmp_path, leaving):
    env = {"COPPICE_PLANT": "host.no_repair_job", "COPPICE_WARM_HOSTS": "0"}
    if leaving == "unloaded":
        env["COPPICE_TIMINGS"] = "unload_after=2"
    with own_fleet(2, env) as (local, fleet):
        cluster, data = with_saved_file(fleet)
        cluster.unprotect()
        assert cluster["m0"].read("/root/file") == data  # In case it was unloaded already.
        cluster.pause()  # So the next host reads no page ahead of need.
        heir = cluster
        if leaving == "pruned":
            [heir] = cluster.fork(1, hosts=["h0"], paused=True)
            heir.move("h1")
        elif leaving == "unloaded":
            cluster.export(tmp_path / "export")  # So it needs no new checkpoint.
        spoil(local, "h0", data)
        spoil(local, "h1", data)

        if leaving == "moved":
            cluster.move("h1")
        elif leaving == "unloaded":
            cluster.protect()
        else:
            cluster.prune()
        sample = data[100 * 4096 + 100 :][:32]
        eventually(lambda: holders(local, sample), "a disk has the page again")
        kill(local, "h0", "h1")
        local.up()
        heir.resume()
        assert heir["m0"].read("/root/file") == data


@pytest.mark.parametrize("others", ["later groups", "its siblings"])
def test_a_pruned_parent_mends_a_page_that_only_one_of_its_forks_needs(others):
    with own_fleet(2, {**NO_REPAIR_JOB, "COPPICE_WARM_HOSTS": "0"}) as (local, fleet):
        parent, data = with_saved_file(fleet)
        parent.unprotect()
        if others == "its siblings":
            *rest, heir = sorted(parent.fork(2, hosts=["h0"]), key=lambda each: each.id)
        else:
            [heir], rest = parent.fork(1, hosts=["h0"]), []
            for _ in range(4):
                parent.advance(0.01)
                rest += parent.fork(1, hosts=["h0"])
        for each in rest:
            each["m0"].exec(
                "dd if=/dev/zero of=/root/file bs=1M count=1 conv=notrunc,fsync"
            ).check()
            checkpoint(fleet, each)
        for each in [heir, *rest]:
            each.pause()  # So the next host reads no page ahead of need.
            each.move("h1")
        spoil(local, "h0", data)
        spoil(local, "h1", data)

        parent.prune()
        sample = data[100 * 4096 + 100 :][:32]
        eventually(lambda: holders(local, sample), "a disk has the page again")
        kill(local, "h0", "h1")
        local.up()
        heir.resume()
        assert heir["m0"].read("/root/file") == data


def test_a_pruned_parent_is_saved_for_a_fork_whose_checkpoint_has_lost_its_top():
    with own_fleet(2, {**NO_REPAIR_JOB, "COPPICE_WARM_HOSTS": "0"}) as (local, fleet):
        parent, data = with_saved_file(fleet)
        parent.unprotect()
        manifest = bytes.fromhex(parent.digest())
        parent["m0"].exec("true").check()
        with paused(local, "h0", "h1"):
            for pack in local.dir.glob("hosts/*/store/*.pack"):
                if manifest in pack.read_bytes():
                    os.truncate(pack, 0)
        [fork] = parent.fork(1, hosts=["h1"], paused=True)
        kill(local, "h1")
        before = log_of(local, "h0").count(saved := f"checkpointed {parent.id}")

        parent.prune()
        eventually(
            lambda: log_of(local, "h0").count(saved) > before or holders(local, manifest),
            "it has been saved, unless a collection was just copying the manifest",
        )
        kill(local, "h0")
        local.up()
        fork.resume()
        assert fork["m0"].read("/root/file") == data


def test_a_stopping_host_does_not_count_on_one_that_was_down_when_the_input_came(rng):
    with own_fleet(2) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        kill(local, "h1")
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        spoil(local, "h0", data)
        assert "still running" not in local.run("down").stderr
        local.up()
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("spoilt", ["its checkpoint", "a later input"])
def test_a_stopping_host_keeps_a_last_copy_though_it_is_deposed(disk, rng, spoilt):
    with own_fleet(2, disk.env) as (local, fleet), connect_to(local, "h1", PATIENCE_S) as heir:
        cluster, data = with_saved_file(fleet)
        if spoilt == "a later input":
            cluster["m0"].exec("tail -c +2 >/root/file", stdin=b"x" + (data := rng.randbytes(MIB)))
        spoil(local, "h0", data)
        spoil(local, "h1", data)
        host = pid_of(local, "h0")
        with disk.failing("write", "error", store_of(local, "h0")):
            heir.check()
            os.kill(host, signal.SIGINT)
            eventually(lambda: "last copy" in log_of(local, "h0"), "the host stays")
            with paused(local, "h0"):
                eventually(lambda: heir.list()[0].host == "h1", "the cluster has been adopted")
            said = f"cluster {cluster.id} may be lost"
            eventually(lambda: said in log_of(local, "h0") or not running(host), "it has heard")
            assert running(host)
        eventually(lambda: not running(host), "it has saved the cluster and stopped")
        local.up()
        assert cluster["m0"].read("/root/file") == data
        eventually(lambda: heir.check().problems == [], "nothing that is lost is named")


@pytest.mark.parametrize("ending", ["its disk is lost", "the other host returns"])
def test_a_checkpoint_with_one_copy_replaces_no_history_until_it_has_the_rest(rng, ending):
    with own_fleet(2) as (local, fleet):
        [cluster] = without_past(fleet)
        data = rng.randbytes(MIB)
        cluster["m0"].exec("md5sum >/root/file", stdin=data).check()
        digest = cluster.digest()
        assert fleet.check().problems == []
        kill(local, "h1")
        spoil(local, "h0", data)

        def has_one_copy() -> bool:
            fleet.check()  # Which also collects the journal.
            return "has a new checkpoint" in log_of(local, "h0")

        def has_inputs() -> bool | None:
            key = f"coppice/input/{cluster.id}"
            found = etcdctl(local.dir, etcd_addresses(local.dir), "get", "--prefix", key)
            return found and "kvs" in found

        eventually(has_one_copy, "h0 has saved the cluster alone")
        fleet.check()
        assert has_inputs() is not False
        if ending == "its disk is lost":
            kill(local, "h0")
            shutil.rmtree(store_of(local, "h0"))
        local.up()
        assert cluster.digest() == digest
        if ending == "the other host returns":
            eventually(lambda: has_inputs() is False, "the history has gone")


@pytest.mark.parametrize("ending", ["its disk is lost", "the other host returns"])
def test_results_with_one_copy_do_not_replace_those_that_another_host_has(ending):
    with own_fleet(2) as (local, fleet):
        [cluster] = without_past(fleet)
        process = cluster["m0"].start("head -c 3000 /dev/urandom")
        cluster.advance(1)
        checkpoint(fleet, cluster)
        sample = process.wait().stdout_bytes[1000:][:32]  # The list now says that it was sent.
        digest = cluster.digest()
        assert fleet.check().problems == []
        kill(local, "h1")
        with paused(local, "h0"):
            assert holders(local, sample) == ["h0", "h1"]
            damage(local, "h0", sample)

        def has_one_copy() -> bool:
            fleet.check()
            return "has a new checkpoint" in log_of(local, "h0")

        eventually(has_one_copy, "h0 has saved the cluster alone")
        if ending == "its disk is lost":
            kill(local, "h0")
            shutil.rmtree(store_of(local, "h0"))
        local.up()
        assert cluster.digest() == digest
        eventually(lambda: fleet.check().problems == [], "nothing is short of copies")


def test_a_deposed_host_stays_for_no_cluster_that_another_host_has_whole(disk, rng):
    with own_fleet(2, disk.env) as (local, fleet), connect_to(local, "h1", PATIENCE_S) as heir:
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        spoil(local, "h0", data)
        with disk.failing("write", "error", store_of(local, "h0")):
            heir.check()  # So h0 has met the damage, and cannot mend it.
            with paused(local, "h0"):
                eventually(lambda: heir.list()[0].host == "h1", "the cluster has been adopted")

            def has_decided() -> bool:
                log = log_of(local, "h0")
                return "last copy" in log or log.count("h0 serves on") > 1

            eventually(has_decided, "it has stayed, or has joined again")
        assert "last copy" not in log_of(local, "h0")


def test_a_host_whose_store_cannot_be_listed_stops_if_another_host_has_everything(disk):
    with own_fleet(2, disk.env) as (local, fleet):
        cluster, data = with_saved_file(fleet)
        host = pid_of(local, "h0")
        with disk.failing("list", "error", store_of(local, "h0")):
            os.kill(host, signal.SIGTERM)
            eventually(lambda: not running(host) or "last copy" in log_of(local, "h0"), "it ends")
            assert not running(host)
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("other_copy", ["spoilt", "sound"])
def test_a_stopping_host_whose_reads_fail_has_another_copy_read(disk, other_copy):
    with own_fleet(2, {**disk.env, **NO_REPAIR_JOB}) as (local, fleet):
        cluster, data = with_saved_file(fleet)
        for name in ("h0", "h1") if other_copy == "spoilt" else ():
            spoil(local, name, data)
        host = pid_of(local, "h0")
        with disk.failing("read", "error", store_of(local, "h0")):
            os.kill(host, signal.SIGINT)
            eventually(lambda: not running(host) or "last copy" in log_of(local, "h0"), "it ends")
            assert running(host) == (other_copy == "spoilt")
        eventually(lambda: not running(host), "it has saved the cluster and stopped")
        local.up()
        assert cluster["m0"].read("/root/file") == data


def test_a_host_with_no_last_copy_stops_though_etcd_never_answers_its_last_write():
    with own_fleet(1) as (local, fleet), EtcdRelay(local) as relay:
        with joined(local, "h1", etcd=[relay.address]) as host:
            cluster = fleet.create("minimal", clock="stepped", host="h1")
            cluster["m0"].exec("echo kept >/root/file").check()
            held = relay.hold(
                b"coppice/tree/checkpoint/", on_arrival=lambda: setattr(relay, "is_down", True)
            )
            host.send_signal(signal.SIGINT)
            held.await_arrival()
            assert host.wait(PATIENCE_S) == 1
            assert "the next start will need a replay" in log_of(local, "h1")
        assert cluster["m0"].read("/root/file") == b"kept\n"


def test_copies_that_add_up_are_not_called_lost_while_no_disk_has_room_to_join_them(disk):
    with own_fleet(2, disk.env) as (local, fleet):
        cluster, data = with_saved_file(fleet)
        local.down()
        local.up()  # The file is now in no host's memory.
        spoil(local, "h0", data, page=10)
        spoil(local, "h1", data, page=20)
        with disk.failing("write", "no room", store_of(local, "h0"), store_of(local, "h1") / "~"):
            with local.connect(patience=5) as hasty:
                with suppress(coppice.Unavailable, coppice.DiskFull):
                    hasty.check()  # Each host finds its damage.
                os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
                eventually(lambda: "the engine stopped" in log_of(local, "h0"), "it is noticed")
                with pytest.raises(coppice.Unavailable):
                    hasty.get(cluster.id)["m0"].exec("true")
        assert cluster["m0"].read("/root/file") == data


def test_doctor_fails_for_a_store_whose_folder_has_gone():
    with own_fleet(2) as (local, fleet):
        with_saved_file(fleet)
        store_of(local, "h1").rename(local.dir / "gone")
        assert local.run("check", "--patience=1s").returncode != 0
        assert re.search("problem +disks +h1 (has found|fails to read)", local.run("doctor").stdout)


def test_doctor_only_warns_of_damage_that_has_been_repaired():
    with own_fleet(2) as (local, fleet):
        spoil(local, "h1", with_saved_file(fleet)[1])
        assert fleet.check().problems == []
        eventually(lambda: local.run("doctor").returncode == 0, "doctor passes")
        assert "h1 has had damage" in local.run("doctor").stdout
