"""What a host brings back after a crash, one case at a time. test_crashes.py mixes them."""

import hashlib
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from command import spawn
from outages import halt
from waiting import eventually

import coppice
from coppice.local import LocalFleet

APPEND = "cat /proc/sys/kernel/random/uuid >> /root/ledger; cat /root/ledger"


def crash(local: LocalFleet) -> None:
    local.json("down", "--force")
    local.up()


def counter(fleet: coppice.Fleet, name: str) -> int:
    return fleet.hosts()[0].counters[name]


def checkpoint(fleet: coppice.Fleet, cluster: coppice.Cluster) -> None:
    before = counter(fleet, "checkpoints_taken")
    cluster.protect()
    eventually(lambda: counter(fleet, "checkpoints_taken") > before, "it has a checkpoint")


@contextmanager
def own_fleet(bug: str = "") -> Iterator[tuple[LocalFleet, coppice.Fleet, coppice.Cluster]]:
    with LocalFleet("4GiB", env={"COPPICE_PLANT": bug}) as local, local.connect() as fleet:
        yield local, fleet, fleet.create("minimal")


def assert_a_retry_happens_once(local, fleet, base, checkpointed: bool) -> None:
    [cluster] = base.fork(1)
    first = cluster["m0"].exec(APPEND, request_id="append").check()
    if checkpointed:
        checkpoint(fleet, cluster)
    crash(local)
    assert cluster["m0"].exec(APPEND, request_id="append") == first, "it ran again"
    assert cluster["m0"].read("/root/ledger") == first.stdout_bytes


@pytest.mark.parametrize("checkpointed", [False, True])
def test_a_retry_after_a_crash_gets_the_first_result(local, fleet, base, checkpointed):
    assert_a_retry_happens_once(local, fleet, base, checkpointed)


@pytest.mark.parametrize("bug", ["host.forget_request_id", "host.checkpoint_without_tasks"])
def test_that_fails_when_requests_are_forgotten(bug):
    with own_fleet(bug) as planted, pytest.raises(AssertionError, match="it ran again"):
        assert_a_retry_happens_once(*planted, checkpointed="checkpoint" in bug)


def assert_time_that_was_seen_comes_back(local, base) -> None:
    [cluster] = base.fork(1, clock="stepped")
    cluster.advance(5, request_id="advance")
    seen = cluster.clock_ns(), cluster.digest()
    crash(local)
    assert (cluster.clock_ns(), cluster.digest()) == seen, "it went back"
    cluster.advance(5, request_id="advance")
    assert (cluster.clock_ns(), cluster.digest()) == seen


def test_time_that_was_seen_comes_back_and_is_not_advanced_twice(local, base):
    assert_time_that_was_seen_comes_back(local, base)


def test_that_fails_when_answers_do_not_wait_for_the_journal():
    with own_fleet("host.answer_before_journal") as (local, _, base):
        with pytest.raises(AssertionError, match="it went back"):
            assert_time_that_was_seen_comes_back(local, base)


def test_a_replay_that_differs_is_an_error_and_never_an_answer():
    with own_fleet("host.replay_without_stdin") as (local, fleet, base):
        hurt, unhurt = base.fork(2)
        hurt["m0"].exec("cat > /root/note", stdin="saved").check()
        unhurt["m0"].exec("echo saved > /root/note").check()
        crash(local)
        with pytest.raises(coppice.DataLoss, match=f"{hurt.id}.*diverged"):
            hurt["m0"].read("/root/note")
        assert unhurt["m0"].read("/root/note") == b"saved\n"
        [problem] = fleet.check().problems
        assert hurt.id in problem


def test_a_stream_carries_on_across_crashes_with_no_byte_lost_or_doubled(local, fleet, base, rng):
    data = rng.randbytes(12 << 20)
    with ThreadPoolExecutor() as threads, base["m0"].start("tee /root/copy") as process:
        writing = threads.submit(lambda: (process.write(data), process.close_stdin()))
        hurts = [lambda: crash(local), lambda: checkpoint(fleet, base), lambda: crash(local)]
        received = b""
        for output in process:
            received += output.stdout
            if hurts and len(received) > len(data) // (len(hurts) + 1):
                hurts.pop()()
        writing.result()
    assert not hurts and received == data
    assert base["m0"].exec("md5sum /root/copy").stdout.split()[0] == hashlib.md5(data).hexdigest()


def test_a_command_outlives_its_engine():
    with own_fleet() as (_, fleet, base), ThreadPoolExecutor() as threads:
        script = f"{APPEND}; until [ -e /run/go ]; do sleep 0.1; done"
        running = threads.submit(base["m0"].exec, script)
        eventually(lambda: base["m0"].exec("test -s /root/ledger").ok, "it has started")
        [before] = fleet.hosts()
        os.kill(before.engine_pid, signal.SIGKILL)
        base["m0"].write("/run/go", "")
        assert running.result().check().stdout_bytes == base["m0"].read("/root/ledger")
        assert len(running.result().stdout.splitlines()) == 1
        assert fleet.hosts()[0].pid == before.pid


def test_a_recovered_family_shares_its_pages_again(local, fleet, base):
    base["m0"].exec("head -c 64M /dev/urandom > /run/heirloom").check()
    group = base.fork(12, clock="stepped")
    base.prune()
    digests = group.digests()
    before = counter(fleet, "pool_bytes")
    crash(local)
    assert group.digests() == digests
    assert counter(fleet, "pool_bytes") < before + (64 << 20)


def test_a_reseeded_fork_comes_back_the_same_though_nothing_was_asked_of_it(local, base):
    group = base.fork(2, clock="stepped", reseed=True)
    crash(local)
    first, second = group.exec("cat /proc/sys/kernel/random/uuid", machine="m0")
    assert first.check().stdout != second.check().stdout


def test_after_a_clean_stop_nothing_is_replayed(local, base):
    [cluster] = base.fork(1)
    cluster["m0"].exec("cat > /root/note", stdin="saved").check()
    local.down()
    local.up(env={"COPPICE_PLANT": "host.replay_without_stdin"})  # So that a replay would fail.
    try:
        assert cluster["m0"].read("/root/note") == b"saved"
    finally:
        crash(local)


def test_a_costly_history_gets_a_checkpoint_and_a_cheap_one_none(fleet, base):
    [cluster] = base.fork(1, clock="stepped")
    base.prune()
    before = counter(fleet, "checkpoints_taken")
    cluster["m0"].exec("true").check()
    time.sleep(2)
    assert counter(fleet, "checkpoints_taken") == before
    work_until_checkpointed(fleet, cluster)


def work_until_checkpointed(fleet: coppice.Fleet, cluster: coppice.Cluster) -> None:
    before = counter(fleet, "checkpoints_taken")

    def checkpointed() -> bool:
        cluster.exec("head -c 32M /dev/zero | md5sum")
        return counter(fleet, "checkpoints_taken") > before

    eventually(checkpointed, "the cluster has a checkpoint")


def test_a_costlier_build_does_not_keep_a_cluster_from_its_checkpoint(tmp_path):
    """The cluster with the most to replay is saved first, and a build can never be saved."""
    (tmp_path / "environment.toml").write_text(
        'machines = 2\nmemory = "256MiB"\n[[setup]]\nrun = "md5sum /dev/zero"\n'
    )
    with LocalFleet("4GiB", threads=2) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        with spawn(local, "create", tmp_path, stderr=subprocess.PIPE, text=True) as build:
            try:
                next(line for line in build.stderr if "md5sum" in line)
                work_until_checkpointed(fleet, cluster)
                assert build.poll() is None
            finally:
                build.kill()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=lambda how: how.name)
def test_without_etcd_requests_fail_clearly_and_then_all_resumes(local, fleet, base, how):
    members = [each["pid"] for each in local.json("status")["etcd"]]
    with local.connect(patience=0) as impatient:
        cluster = impatient.get(base.id)
        try:
            for member in members:
                halt(member, how)
            for call in (
                lambda: cluster.fork(3, request_id=f"fork {how}"),
                lambda: cluster["m0"].exec(APPEND, request_id="append"),
                cluster.clock_ns,
                cluster.protect,
            ):
                with pytest.raises(coppice.Unavailable, match="etcd"):
                    call()
        finally:
            if how == signal.SIGSTOP:
                for member in members:
                    os.kill(member, signal.SIGCONT)
            local.up()
    assert len(base.fork(3, request_id=f"fork {how}")) == 3
    assert len(fleet.list()) == 4
    assert len(base["m0"].exec(APPEND, request_id="append").stdout.splitlines()) == 1


def test_a_moment_that_never_was_is_refused(local, fleet, base):
    [cluster] = base.fork(1, clock="stepped")
    before = cluster.status().moment
    cluster["m0"].exec("true").check()
    after = cluster.status().moment
    with pytest.raises(coppice.InvalidRequest, match="entered at"):
        cluster.fork(1, at=coppice.Moment(after.instant_ns, before.input_count))
    cluster.fork(1, at=before)
    digest = cluster.digest()
    crash(local)
    assert cluster.digest() == digest


def test_a_command_whose_client_has_gone_is_killed(local, base):
    client = local.connect(patience=0)
    with ThreadPoolExecutor() as threads:
        threads.submit(client.get(base.id)["m0"].exec, ["sleep", "1d"], request_id="orphan")
        running = "grep -qsx sleep /proc/*/comm"
        eventually(lambda: base["m0"].exec(running).ok, "it has started")
        client.close()
    eventually(lambda: not base["m0"].exec(running).ok, "it has been killed")
    with pytest.raises(coppice.Cancelled, match="no client"):
        base["m0"].exec(["sleep", "1d"], request_id="orphan")


def test_a_checkpoint_that_outlasts_its_group_is_not_given_to_the_next_parent():
    def costly(name: str) -> coppice.Cluster:
        """Its past takes long enough to replay that a fork of it gets a checkpoint."""
        cluster = fleet.create("minimal", clock="stepped")
        cluster["m0"].write("/run/name", name)
        while cluster.status().activity.replay_seconds < 6:
            cluster["m0"].exec("head -c 8M /dev/zero | md5sum").check()
        return cluster

    with LocalFleet("4GiB", env={"COPPICE_PLANT": "checkpoint.outlast_the_group"}) as local:
        with local.connect() as fleet:
            first, second = costly("first"), costly("second")
            group = first.fork(1)
            log = local.dir / "logs/h0.log"
            eventually(lambda: "holding a checkpoint" in log.read_text(), "the cut is saved")
            group.prune()
            second.fork(1)
            eventually(lambda: counter(fleet, "checkpoints_taken") > 0, "the cut is recorded")
            crash(local)
            assert second["m0"].read("/run/name") == b"second"


def test_a_watcher_is_told_of_the_events_that_a_restart_has_lost(local, fleet, base):
    created = next(event for event in fleet.events(after_revision=1) if base.id in event.clusters)
    base.label({"unseen": "yes"})
    crash(local)
    base.protect()
    events = fleet.events(after_revision=created.revision)
    of_the_tree = (event for event in events if event.kind != "warning")
    assert next(of_the_tree).kind == "missed"
    assert next(of_the_tree).detail == "protected"


def test_a_retried_fork_tells_of_the_same_cut(local, fleet):
    parent = fleet.create("minimal", clock="stepped")
    parent.delay("m0", seconds=1000)
    parent["m0"].exec("ping -c1 -W0.1 m1")
    first = parent.fork(1, request_id="retried").cut
    crash(local)
    again = parent.fork(1, request_id="retried").cut
    assert (again.moment, again.frames_in_flight) == (first.moment, first.frames_in_flight)
    assert again.frames_in_flight > 0
