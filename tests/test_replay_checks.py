"""A replay is checked against memory and disks, and not only against registers."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from outages import etcd_addresses, etcdctl, kill
from test_recovery import counter, crash, own_fleet
from waiting import eventually

import coppice
from coppice import arguments
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

# Each changes one byte that Linux never reads, in every replay.
WRONG_BYTES = [("replay.wrong_memory_byte", "memory is"), ("replay.wrong_disk_byte", "disks are")]


@contextmanager
def awaiting_digests(fleet: coppice.Fleet, count: int) -> Iterator[None]:
    wanted = counter(fleet, "digests_recorded") + count
    yield
    eventually(lambda: counter(fleet, "digests_recorded") >= wanted, "the digests are recorded")


def write_with_no_result(cluster: coppice.Cluster) -> None:
    """A result or any output would bring a digest with it."""
    cluster["m0"].start("echo saved > /root/note; exec sleep infinity")
    reader = cluster["m0"].start("sleep 0.1; exec cat >/dev/null")
    reader.write(bytes(2 << 20))  # A stepped clock runs until there is room for it all.


def write_and_say_so(cluster: coppice.Cluster) -> None:
    process = cluster["m0"].start("echo saved > /root/note; echo done; exec sleep infinity")
    assert next(iter(process.lines())) == "done"


@pytest.mark.parametrize(("bug", "what"), WRONG_BYTES)
def test_a_wrong_byte_is_found_where_a_cluster_was_left_alone(bug, what):
    with own_fleet(bug) as (local, fleet, base):
        with awaiting_digests(fleet, 1):
            write_with_no_result(base)
        # The digest is now in the middle of the history that is replayed.
        write_with_no_result(base)
        crash(local)
        with pytest.raises(coppice.DataLoss, match=f"{base.id}.*diverged.*its {what} not"):
            base["m0"].read("/root/note")


@pytest.mark.parametrize(("bug", "what"), WRONG_BYTES)
def test_a_wrong_byte_is_found_at_a_fork(bug, what):
    with own_fleet(bug) as (local, fleet, base):
        write_with_no_result(base)
        with awaiting_digests(fleet, 2):
            siblings = base.fork(2)
            base.prune()
        crash(local)
        for sibling in siblings:
            with pytest.raises(coppice.DataLoss, match=f"{sibling.id}.*diverged.*its {what} not"):
                sibling["m0"].read("/root/note")


@pytest.mark.parametrize("bug", ["replay.wrong_disk_byte", ""])
def test_a_fork_is_checked_though_its_own_host_never_took_a_digest(bug):
    def has_origin() -> bool | None:
        key = f"coppice/origin/{sibling.id}"
        found = etcdctl(local.dir, etcd_addresses(local.dir), "get", key)
        return found and "kvs" in found

    env = {"COPPICE_PLANT": bug, "COPPICE_REBALANCE": "off"}
    with LocalFleet("2GiB", hosts=2, threads=1, env=env) as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped", host="h0")
        write_with_no_result(base)
        [sibling] = base.fork(1, hosts=["h1"])
        base.prune()
        eventually(has_origin, "the parent's host has recorded the fork's digest")
        kill(local, "h0", "h1")
        local.up()
        if bug:
            with pytest.raises(coppice.DataLoss, match=f"{sibling.id}.*diverged.*its disks are"):
                sibling["m0"].read("/root/note")
        else:
            assert sibling["m0"].read("/root/note") == b"saved\n"
        sibling.prune()
        eventually(lambda: has_origin() is False, "the digest has gone with its cluster")


RESULTS = {
    "output": write_and_say_so,
    "command": lambda cluster: cluster["m0"].exec("echo saved > /root/note").check(),
    "stream": lambda cluster: cluster["m0"].start("echo saved > /root/note").wait().check(),
    "advance": lambda cluster: cluster.advance(1),
}


@pytest.mark.parametrize("result", RESULTS)
def test_a_wrong_byte_is_found_though_the_crash_came_straight_after_a_result(result):
    with own_fleet("replay.wrong_disk_byte") as (local, _, base):
        RESULTS[result](base)
        crash(local)
        with pytest.raises(coppice.DataLoss, match="diverged"):
            base["m0"].exec("true")


def test_a_wrong_byte_is_found_though_the_crash_came_straight_after_a_cancelled_command():
    with own_fleet("digest.slow,replay.wrong_disk_byte") as (local, fleet, _):
        cluster = fleet.create("minimal")
        # It is never left alone for long enough to be given a digest in the background.
        cluster["m0"].start("while :; do echo busy; sleep 0.2; done")
        inputs = len(cluster.history())
        with ThreadPoolExecutor() as threads:
            command = threads.submit(cluster["m0"].exec, "sleep infinity", request_id="endless")
            eventually(lambda: len(cluster.history()) > inputs, "the command has begun")
            cancel = api.CancelRequest(cancelled_request_id="endless", clusters=[cluster.id])
            fleet._connection.call("Cancel", cancel, api.CancelReply)
            assert "cancelled" in str(command.exception())
        crash(local)
        with pytest.raises(coppice.DataLoss, match="diverged"):
            cluster["m0"].exec("true")


@pytest.mark.xfail(
    reason="a result does not wait beyond its deadline", raises=pytest.fail.Exception, strict=True
)
def test_a_wrong_byte_is_found_though_the_crash_came_after_a_result_at_its_deadline():
    with own_fleet("digest.slow,replay.wrong_disk_byte") as (local, fleet, _):
        cluster = fleet.create("minimal")
        cluster["m0"].start("while :; do echo busy; sleep 0.2; done")
        cluster["m0"].exec("echo saved > /root/note", deadline=5).check()
        crash(local)
        with pytest.raises(coppice.DataLoss, match="diverged"):
            cluster.digest()


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize(("bug", "what"), WRONG_BYTES)
def test_a_wrong_byte_is_found_in_a_fork_of_the_past(bug, what, restarted):
    """After a restart, only the checkpoint that was taken for it says what the first run had."""
    with own_fleet(bug) as (local, fleet, base):
        [cluster] = base.fork(1, clock="stepped", history=3600)
        cluster.advance(1)
        cluster["m0"].exec("true").check()
        moment = cluster.history()[-1].moment
        cluster.advance(1)
        if restarted:
            local.down()
            local.up()
            cluster.advance(1)
        points: list[float | coppice.Moment] = [moment, moment.seconds]
        for at in points:
            with pytest.raises(coppice.DataLoss, match=f"diverged.*its {what} not"):
                cluster.fork(1, at=at)
        assert len(fleet.list()) == 2
        cluster["m0"].exec("true").check()


def moment_before_a_lost_input(local: LocalFleet, cluster: coppice.Cluster) -> coppice.Moment:
    """It is among the inputs of one request, where the first run cannot have had a digest."""
    for result in cluster.exec("true"):
        result.check()
    *_, second, _, _, last = cluster.history()
    key = f"coppice/input/{cluster.id}/{last.moment.input_count:016x}"
    assert etcdctl(local.dir, etcd_addresses(local.dir), "del", key)["deleted"] == 1
    return second.moment


@pytest.mark.parametrize("bug", ["replay.wrong_disk_byte", ""])
def test_a_fork_of_the_past_is_checked_up_to_its_last_result_though_the_rest_is_damaged(bug):
    with own_fleet(bug) as (local, fleet, _):
        cluster = fleet.create("minimal", clock="stepped")
        cluster["m0"].exec("echo saved > /root/note").check()
        moment = moment_before_a_lost_input(local, cluster)
        if bug:
            with pytest.raises(coppice.DataLoss, match="diverged.*its disks are not"):
                cluster.fork(1, at=moment, allow_unchecked=True)
        else:
            [child] = cluster.fork(1, at=moment, allow_unchecked=True)
            assert child["m0"].read("/root/note") == b"saved\n"


def test_a_fork_of_the_past_that_cannot_be_checked_is_refused():
    with own_fleet("replay.wrong_disk_byte") as (local, fleet, _):
        cluster = fleet.create("minimal", clock="stepped")
        moment = moment_before_a_lost_input(local, cluster)
        with pytest.raises(coppice.DataLoss, match="cannot be checked.*allow_unchecked"):
            cluster.fork(1, at=moment)
        assert len(fleet.list()) == 2


def test_a_faithful_replay_passes_however_it_was_cut_and_shared():
    with own_fleet() as (local, fleet, base):
        write = "head -c 8M /dev/urandom > /root/data; sync; md5sum < /root/data"
        written = base["m0"].exec(write).check().stdout
        with awaiting_digests(fleet, 3):
            live, stepped = base.fork(1)[0], base.fork(1, clock="stepped")[0]
            paused = base.fork(1, paused=True)[0]
            base.prune()
        with awaiting_digests(fleet, 2):
            for cluster in (live, stepped):
                cluster["m0"].exec("cp /root/data /root/copy; sync").check()
        for _ in range(2):
            crash(local)
            paused.resume()
            for cluster in (live, stepped, paused):
                assert cluster["m0"].exec("md5sum < /root/data").stdout == written
        assert not fleet.check().problems


def test_a_result_waits_for_its_digest_however_slow_that_is():
    with own_fleet("digest.slow,replay.wrong_disk_byte") as (local, _, base):
        # It is never left alone for long enough to be given a digest in the background.
        base["m0"].start("while :; do echo busy; sleep 0.2; done")
        base["m0"].exec("echo saved > /root/note").check()
        crash(local)
        with pytest.raises(coppice.DataLoss, match="diverged.*its disks are not"):
            base["m0"].read("/root/note")


def test_a_result_waits_for_its_digest_no_longer_than_its_deadline():
    with own_fleet("digest.slow") as (_, _, base):
        assert base["m0"].exec("echo done", deadline=5).stdout == "done\n"


def test_a_transfer_waits_for_its_digest_no_longer_than_its_deadline():
    with own_fleet("digest.slow") as (_, _, base):
        assert base["m0"].read("/proc/sys/kernel/hostname", deadline=5) == b"m0\n"


def test_fetching_the_output_of_a_result_takes_no_second_digest(fleet):
    cluster = fleet.create("minimal", clock="stepped")
    target = api.Target(cluster=cluster.id, machine="m0")
    request = api.ExecRequest(
        request_id=cluster.id,
        targets=[target],
        alongside=[api.Target(cluster=cluster.id)] * 400,  # They leave it 98 KiB of the reply.
        task=arguments.command("head -c 200000 /dev/zero", None, None, None),
    )
    [result] = fleet._connection.call("Exec", request, api.ExecReply).results
    fetch = api.ReceiveRequest(target=target, task_id=result.receive_task_id)

    def takes_none() -> bool:
        """The background may take one at any time."""
        cluster.heal()  # So that the latest digest is not of the present.
        before = counter(fleet, "digests_recorded")
        assert fleet._connection.call("Receive", fetch, api.ReceiveReply).HasField("end")
        return counter(fleet, "digests_recorded") == before

    eventually(takes_none, "a fetch has taken no digest")
