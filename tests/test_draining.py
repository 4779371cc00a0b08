"""A drain succeeds once its host's disk is not needed: never before, and whatever ails the disk."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from failing_disk import FailingDisk
from outages import etcd_addresses, etcdctl, kill, log_of, stopped
from test_copies import MIB, checkpoint, store_of, wipe
from test_repairs import is_alive, own_fleet, pack_of, without_past
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet


def saved_on_h0_alone(fleet: coppice.Fleet, data: bytes) -> coppice.Cluster:
    """It leaves h1 drained."""
    fleet.drain("h1")
    [cluster] = without_past(fleet)
    cluster["m0"].write("/root/file", data)
    checkpoint(fleet, cluster)
    assert fleet.check().problems == []
    return cluster


def lose_h0_and_try_to_drain_it(local: LocalFleet, fleet: coppice.Fleet, id: str) -> None:
    kill(local, "h0")
    fleet.drain("h1", undo=True)
    eventually(lambda: fleet.get(id).host == "h1", "h1 has adopted the cluster")
    eventually(
        lambda: "disk of h0 is still needed"
        in (done := local.run("drain", "--patience=1s", "h0")).stderr
        or done.returncode == 0,
        "the drain has had an answer",
    )
    assert "has not finished" in local.run("hosts", "remove", "h0").stderr
    assert "drain of h0 has not finished" in local.run("doctor").stdout
    with local.connect(patience=2) as hasty, pytest.raises(coppice.Unavailable):
        hasty.get(id)["m0"].exec("true")


def test_a_host_that_is_down_with_the_only_copy_is_drained_only_once_it_is_back(rng):
    with own_fleet(2) as (local, fleet):
        cluster = saved_on_h0_alone(fleet, data := rng.randbytes(MIB))
        lose_h0_and_try_to_drain_it(local, fleet, cluster.id)
        local.up()
        fleet.drain("h0")
        wipe(local, "h0")
        kill(local, "h1")
        local.up()
        assert cluster["m0"].read("/root/file") == data


def test_the_loss_of_the_only_copy_can_be_accepted(rng):
    with own_fleet(2) as (local, fleet):
        cluster = saved_on_h0_alone(fleet, rng.randbytes(MIB))
        lose_h0_and_try_to_drain_it(local, fleet, cluster.id)
        fleet.drain("h0", accept_loss=True)
        with pytest.raises(coppice.DataLoss):
            cluster["m0"].exec("true")
        fleet.remove_host("h0")


def test_a_drain_that_an_earlier_release_began_is_not_taken_for_finished(rng):
    with own_fleet(2) as (local, fleet):
        cluster = saved_on_h0_alone(fleet, rng.randbytes(MIB))
        kill(local, "h0")
        assert etcdctl(local.dir, etcd_addresses(local.dir), "put", "coppice/tree/drained/h0", "")
        fleet.drain("h1", undo=True)
        eventually(lambda: fleet.get(cluster.id).host == "h1", "h1 has adopted the cluster")

        def is_refused() -> bool:
            done = local.run("drain", "--patience=1s", "h0")
            assert done.returncode != 0
            return "disk of h0 is still needed" in done.stderr

        eventually(is_refused, "the drain has had an answer")


def test_a_host_whose_drain_an_earlier_release_began_is_not_removed_with_the_only_copy(rng):
    with own_fleet(2) as (local, fleet):
        cluster = saved_on_h0_alone(fleet, data := rng.randbytes(MIB))
        kill(local, "h0")
        assert etcdctl(local.dir, etcd_addresses(local.dir), "put", "coppice/tree/drained/h0", "")
        fleet.drain("h1", undo=True)
        eventually(lambda: fleet.get(cluster.id).host == "h1", "h1 has adopted the cluster")
        assert local.run("hosts", "remove", "h0").returncode != 0
        assert "drain of h0 has not finished" in local.run("doctor").stdout
        with local.connect(patience=2) as hasty, pytest.raises(coppice.Unavailable):
            hasty.get(cluster.id)["m0"].exec("true")

        local.up()
        eventually(lambda: "drained" in local.run("hosts").stdout, "the drain has finished")
        wipe(local, "h0")
        assert cluster["m0"].read("/root/file") == data


def test_a_host_whose_drain_an_earlier_release_finished_can_be_removed(rng):
    with own_fleet(2) as (local, fleet):
        cluster = saved_on_h0_alone(fleet, data := rng.randbytes(MIB))
        fleet.drain("h1", undo=True)
        fleet.drain("h0")
        wipe(local, "h0")
        eventually(lambda: not is_alive(local, "h0"), "its lease has lapsed")
        assert etcdctl(local.dir, etcd_addresses(local.dir), "put", "coppice/tree/drained/h0", "")
        fleet.remove_host("h0")
        assert cluster["m0"].read("/root/file") == data


def test_an_earlier_releases_drain_does_not_finish_by_itself_with_too_few_copies(rng):
    def has_finished() -> bool:
        found = eventually(lambda: etcdctl(local.dir, members, "get", mark), "etcd answers")
        return "value" in found["kvs"][0]

    mark = "coppice/tree/drained/h0"
    with own_fleet(3) as (local, fleet):
        fleet.drain("h2")
        saved_on_h0_alone(fleet, rng.randbytes(MIB))
        fleet.drain("h1", undo=True)
        fleet.drain("h0")
        kill(local, "h2")
        eventually(lambda: not is_alive(local, "h2"), "its lease has lapsed")
        fleet.drain("h2", undo=True)
        assert etcdctl(local.dir, members := etcd_addresses(local.dir), "put", mark, "")
        eventually(
            lambda: has_finished() or "disk of h0 is still needed" in log_of(local, "h1"),
            "h1 has counted the copies",
        )
        assert not has_finished(), "h1 has the only other copy"
        local.up()
        eventually(has_finished, "h2 has its copies too")


def test_a_refused_drain_names_the_hosts_that_are_down():
    with own_fleet(2) as (local, fleet):
        fleet.create("minimal", paused=True, host="h0")
        kill(local, "h1")
        eventually(lambda: not is_alive(local, "h1"), "its lease has lapsed")
        with pytest.raises(coppice.BudgetExceeded, match="start h1"):
            fleet.drain("h0")


def test_a_checkpoint_that_the_disk_fails_to_read_is_replaced_before_the_drain_ends(rng, tmp_path):
    disk = FailingDisk(tmp_path)
    with own_fleet(2, disk.env) as (local, fleet):
        cluster = saved_on_h0_alone(fleet, rng.randbytes(MIB))
        saved = cluster.digest()
        cluster["m0"].exec("echo later >/root/note").check()
        digest = cluster.digest()
        with disk.failing("read", "error", pack_of(local, saved)):
            fleet.drain("h1", undo=True)
            eventually(lambda: disk.hits, "a read has failed")
            fleet.drain("h0")
            wipe(local, "h0")
        kill(local, "h1")
        local.up()
        assert cluster.digest() == digest
        assert fleet.check().problems == []


def test_a_standby_stands_in_for_a_lost_checkpoint(rng):
    with own_fleet(2, {"COPPICE_PLANT": "data.no_repair"}) as (local, fleet):
        cluster = saved_on_h0_alone(fleet, data := rng.randbytes(MIB))
        cluster["m0"].exec("echo later >/root/note").check()
        fleet.drain("h1", undo=True)
        cluster.move("h1")
        wipe(local, "h0")
        kill(local, "h1")
        local.up()
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("first", ["drain", "digest"])
def test_a_cluster_whose_pages_went_with_its_standbys_host_is_replayed_and_moved(first):
    with own_fleet(4, {"COPPICE_STANDBY_EVERY": "1"}) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        machine = cluster["m0"]
        fill = "head -c 8M /dev/urandom >/root/file; md5sum /root/file; sync"
        checksum = machine.exec(fill).check().stdout

        def heirs() -> list[str]:
            return re.findall(r"sent (\w+) a standby", log_of(local, "h0"))

        enough = len(heirs()) + 2
        eventually(
            lambda: machine.exec("head -c 4M /dev/zero | md5sum").ok and len(heirs()) >= enough,
            "it has a standby",
        )
        kill(local, "h0")
        heir = heirs()[-1]
        local.up({"COPPICE_STANDBY_EVERY": "150"})
        cluster.status()  # It is recovered from the standby, whose pages it fetches on use.
        kill(local, heir)
        if first == "digest":
            cluster.digest()
        fleet.drain(heir)  # Or there would be too few hosts for three copies without h0.
        fleet.drain("h0")
        assert machine.exec("md5sum /root/file").stdout == checksum


@pytest.mark.parametrize("operation, fault", [("write", "no room"), ("read", "error")])
def test_a_host_whose_disk_fails_can_be_drained(tmp_path, operation, fault):
    disk = FailingDisk(tmp_path)
    with own_fleet(3, disk.env) as (local, fleet):
        [cluster] = fleet.create("minimal", clock="stepped", host="h1").fork(1, hosts=["h0"])
        cluster["m0"].exec("head -c 1M /dev/urandom >/root/noise").check()
        process = cluster["m1"].start("cat")
        checksum = cluster["m0"].exec("md5sum /root/noise").stdout
        with disk.failing(operation, fault, store_of(local, "h0")):
            assert fleet.drain("h0") == [cluster.id]
            wipe(local, "h0")
        assert cluster["m0"].exec("md5sum /root/noise").stdout == checksum
        process.write("still here")
        assert next(iter(process)).stdout == b"still here"


@pytest.mark.parametrize("owner", ["h0", "h1"])
def test_a_drain_that_leaves_one_copy_has_it_read_first(owner, rng):
    data = rng.randbytes(2 * MIB)
    needle = data[MIB : MIB + 32]
    with own_fleet(2) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host=owner, history=0)
        cluster["m0"].write("/root/file", data)
        cluster["m0"].exec("sync; echo 3 > /proc/sys/vm/drop_caches").check()
        cluster.protect()
        cluster.pause()
        local.down()
        packs = [
            each for each in store_of(local, "h1").glob("*.pack") if needle in each.read_bytes()
        ]
        assert packs
        for pack in packs:
            pack.write_bytes(pack.read_bytes().replace(needle, bytes([needle[0] ^ 1]) + needle[1:]))
        local.up()

        fleet.drain("h0")
        wipe(local, "h0")
        cluster.resume()
        assert cluster["m0"].read("/root/file") == data


def test_a_fork_that_is_held_up_does_not_land_on_a_host_that_was_drained_meanwhile():
    with own_fleet(3) as (local, fleet), ThreadPoolExecutor() as threads:
        parent = fleet.create("minimal", clock="stepped", host="h0")
        parent["m0"].exec("true")
        time.sleep(3)  # For the hosts to settle, so that the fork needs the engine only to cut.
        with stopped(fleet.hosts()[0].engine_pid):
            fork = threads.submit(parent.fork, 2, hosts=["h1"])
            time.sleep(0.5)
            local.json("drain", "h1")  # It waits until the fork's reservation has lapsed.
        with pytest.raises(coppice.BudgetExceeded, match="drained"):
            fork.result()
        assert [each.id for each in fleet.list()] == [parent.id]


def test_a_move_off_a_full_disk_just_after_a_fork_keeps_requests_and_output(tmp_path):
    """No standby can be sent, and the fork's cut is still on loan at the cluster's position."""
    disk = FailingDisk(tmp_path)
    append = "sleep 1; echo once >>/root/log; cat /root/log"
    with own_fleet(3, disk.env) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        process = cluster["m1"].start("echo unread; sleep 1000")
        assert cluster["m0"].exec(append, request_id="append").stdout == "once\n"
        with disk.failing("write", "no room", store_of(local, "h0")):
            cluster.fork(1, hosts=["h1"])
            cluster.move("h1")
        assert cluster["m0"].exec(append, request_id="append").stdout == "once\n"
        assert next(iter(process)).stdout == b"unread\n"


def test_a_drain_that_is_undone_moves_nothing_more():
    env = {"COPPICE_PLANT": "move.stop_late"}  # A move then waits for its cluster's next input.
    with own_fleet(2, env) as (local, fleet), ThreadPoolExecutor() as threads:
        base = fleet.create("minimal", clock="stepped", host="h1")
        [leaving] = base.fork(1, hosts=["h0"])
        drain = threads.submit(fleet.drain, "h0")
        eventually(lambda: f"standby of {leaving.id}" in log_of(local, "h0"), "it is moving")
        fleet.drain("h0", undo=True)
        [later] = base.fork(1, hosts=["h0"])
        both = fleet.group([leaving, later])
        eventually(lambda: both.exec("true", "m0") and drain.done(), "the drain has ended")
        with pytest.raises(coppice.InvalidRequest, match="undone"):
            drain.result()
        assert fleet.get(later.id).host == "h0"


@pytest.mark.parametrize("client", ["Python", "the command line"])
def test_a_drain_that_its_client_is_repeating_stays_undone(client):
    def is_drained() -> bool:
        return any(each.drained for each in fleet.hosts())

    def drain() -> str:
        if client != "Python":
            return local.run("drain", "h2").stderr
        with pytest.raises(coppice.InvalidRequest) as refusal, local.connect() as other:
            other.drain("h2")
        return str(refusal.value)

    with own_fleet(3) as (local, fleet), ThreadPoolExecutor() as threads:
        fleet.drain("h0")
        fleet.drain("h1")
        fleet.create("minimal", clock="stepped")["m0"].write("/root/file", bytes(range(256)) * 4096)
        kill(local, "h2")  # It has the only copy, so no attempt can finish.
        fleet.drain("h0", undo=True)
        fleet.drain("h1", undo=True)
        for _ in range(2):  # An earlier undo does not stop a later drain.
            draining = threads.submit(drain)
            eventually(is_drained, "the drain has begun")
            fleet.drain("h2", undo=True)
            eventually(lambda: draining.done() or is_drained(), "the drain has been repeated")
            assert not is_drained() and "undone" in draining.result()


def test_a_lost_cluster_does_not_stop_a_drain_that_accepts_the_loss(rng):
    with own_fleet(2) as (local, fleet):
        lost = saved_on_h0_alone(fleet, rng.randbytes(MIB))
        sound = fleet.create("minimal", clock="stepped")
        digest = lost.digest()
        local.down()
        pack_of(local, digest).unlink()
        local.up()
        fleet.drain("h1", undo=True)
        local.json("drain", "h0", "--accept-loss")
        assert [each.host for each in fleet.list()] == ["h1", "h1"]
        sound["m0"].exec("true").check()


def test_resting_clusters_can_be_drained_to_an_equal_host():
    with LocalFleet("1GiB", 2, 1) as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped", host="h0")
        for _ in range(19):  # About 16 fit until they have rested.
            base.fork(1, hosts=["h0"], wait=PATIENCE_S)
        fleet.drain("h0")
        assert [each.host for each in fleet.list()] == ["h1"] * 20


def test_the_other_hosts_stay_until_one_that_is_draining_has_its_last_checkpoints(tmp_path):
    disk = FailingDisk(tmp_path)
    with own_fleet(2, disk.env) as (local, fleet), ThreadPoolExecutor() as threads:
        fleet.create("minimal", clock="stepped", host="h1")["m0"].exec("true").check()
        assert etcdctl(local.dir, etcd_addresses(local.dir), "put", "coppice/tree/drained/h1", "")
        eventually(lambda: fleet.hosts()[1].drained, "it is draining")
        with disk.failing("sync", "delay", store_of(local, "h1")):
            down = threads.submit(local.run, "down")
            eventually(lambda: disk.hits, "its checkpoint has begun")
            time.sleep(2)  # For h0 to exit, if it were to.
        assert down.result().returncode == 0, down.result().stderr
