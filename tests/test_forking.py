"""The tree of clusters: forks, their isolation and clocks, and how they end."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import clock_spread
import probe
import pytest
from system_calls import numbered
from waiting import eventually

import coppice
from coppice.local import LocalFleet


def test_a_training_step(fleet, base):
    group = base.fork(48, labels={"step": "1"})
    assert len({copy.id for copy in group}) == 48
    assert {(copy.parent_id, copy.generation) for copy in group} == {(base.id, 1)}
    assert set(fleet.list({"step": "1"})) == set(group)

    results = group.exec("uname -n")
    assert [(r.cluster_id, r.machine, r.stdout) for r in results] == [
        (copy.id, f"m{i}", f"m{i}\n") for copy in group for i in range(5)
    ]

    kept = group.keep(group[:2])
    assert set(fleet.list()) == {base, *kept}
    assert all(fleet.get(winner.id).protected for winner in kept)
    assert all(result.ok for result in kept[0].fork(4).exec("true"))


def test_a_group_can_be_pruned_after_some_of_it_was(fleet, base):
    group = base.fork(4)
    group.keep(group[:2])
    assert set(group.prune(force=True)) == {group[0].id, group[1].id}
    assert fleet.list() == [base]


def test_a_keep_that_is_refused_changes_nothing(fleet, base):
    group = base.fork(3)
    group[2].protect()
    with pytest.raises(coppice.Protected, match=group[2].id):
        group.keep(group[:1])
    assert [fleet.get(copy.id).protected for copy in group] == [False, False, True]


def test_a_keep_is_refused_for_what_another_handle_protected(fleet, base):
    group = base.fork(4)
    group[3].prune()
    fleet.get(group[2].id).protect()
    with pytest.raises(coppice.Protected, match=group[2].id):
        group.keep(group[:1])
    assert [fleet.get(copy.id).protected for copy in group[:3]] == [False, False, True]


def test_a_keep_that_meets_a_loser_protected_at_the_last_moment_changes_nothing(
    fleet, base, monkeypatch
):
    def protect_before_a_prune(method, *arguments):
        if method == "Prune":
            fleet.get(group[2].id).protect()
        return call(method, *arguments)

    group, call = base.fork(3), fleet._connection.call
    with monkeypatch.context() as patch, pytest.raises(coppice.Protected, match=group[2].id):
        patch.setattr(fleet._connection, "call", protect_before_a_prune)
        group.keep(group[:1])
    assert [fleet.get(copy.id).protected for copy in group] == [False, False, True]


def test_no_write_leaks_between_parent_and_siblings(base):
    base.exec("echo before | tee /root/disk /dev/shm/memory; sync")
    family = base.fork(8) + [base]
    for cluster in family:
        cluster.exec(f"echo {cluster.id} | tee -a /root/disk /dev/shm/memory; sync")
    read = "echo 3 > /proc/sys/vm/drop_caches; cat /root/disk /dev/shm/memory"
    for result in family.exec(read):
        assert result.stdout == f"before\n{result.cluster_id}\n" * 2


def test_no_frame_leaks_between_parent_and_siblings(base):
    """They have the same addresses, so a leaked frame would be taken for one of their own."""
    probe.install(base)
    family = base.fork(4) + [base]
    count = "cat /sys/class/net/eth0/statistics/rx_packets"
    before = [int(result.stdout) for result in family.exec(count, machine="m0")]
    probe.start_packets(family[0])
    family[0].advance(0.5)
    after = [int(result.stdout) for result in family.exec(count, machine="m0")]
    flooded, *quiet = [late - early for early, late in zip(before, after)]
    assert flooded > 500
    assert max(quiet) < 20  # Linux sends a few frames of its own accord.


def test_a_command_that_is_running_at_the_cut_finishes_in_every_copy(base):
    script = "echo started; until [ -e /run/go ]; do sleep 0.05; done; cat /run/go; exit 7"
    process = base["m2"].start(script)
    assert next(process.lines()) == "started"
    group = base.fork(4)
    for cluster in group + [base]:
        cluster["m2"].write("/run/go", cluster.id)
    for cluster, twin in [(base, process)] + [(copy, process.twin(copy)) for copy in group]:
        result = twin.wait()
        assert (result.exit_code, result.stdout) == (7, cluster.id)


def test_an_exec_that_is_running_at_the_cut_moves_no_stepped_clock(base):
    with ThreadPoolExecutor() as threads:
        script = "touch /run/begun; until [ -e /run/go ]; do sleep 0.05; done; touch /run/done"
        running = threads.submit(base["m0"].exec, script)
        eventually(lambda: base["m0"].exec("test -e /run/begun").ok, "the command has begun")
        group = base.fork(3, clock="stepped")
        base["m0"].exec("touch /run/go")
        assert running.result().ok
    for copy in group:
        assert copy.clock_ns()["m0"] == group.cut.moment.instant_ns
        copy["m0"].exec("touch /run/go; until [ -e /run/done ]; do sleep 0.05; done", 10).check()
    assert len(set(group.digests())) == 1


def test_a_clusters_own_exec_still_moves_its_stepped_clock_after_a_crash():
    with LocalFleet("4GiB") as local, local.connect() as fleet, ThreadPoolExecutor() as threads:
        machine = fleet.create("minimal", clock="stepped")["m1"]
        script = "touch /run/begun; until [ -e /run/go ]; do sleep 1; done; sleep 5"
        running = threads.submit(machine.exec, script)
        eventually(lambda: machine.exec("test -e /run/begun").ok, "the command has begun")
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
        machine.exec("touch /run/go")
        try:
            eventually(running.done, "it has ended")
        finally:
            fleet.list().prune()
        assert running.result().ok


def test_an_exec_that_is_running_at_the_cut_answers_once_and_finishes_in_every_copy(base):
    with ThreadPoolExecutor() as threads:
        script = "touch /run/begun; until [ -e /run/go ]; do sleep 0.05; done; echo x >> /run/done"
        running = threads.submit(base["m0"].exec, script)
        eventually(lambda: base["m0"].exec("test -e /run/begun").ok, "the command has begun")
        family = base.fork(4) + [base]
        finish = "touch /run/go; until [ -s /run/done ]; do sleep 0.05; done; cat /run/done"
        assert [r.stdout for r in family.exec(finish, machine="m0", timeout=10)] == ["x\n"] * 5
        assert running.result().ok


def test_forks_of_one_parent_at_once(base):
    base["m0"].exec("echo parent > /run/note")
    together = threading.Barrier(8)

    def fork(_):
        together.wait()
        return base.fork(4)

    with ThreadPoolExecutor(8) as threads:
        groups = list(threads.map(fork, range(8)))
    assert len({copy for group in groups for copy in group}) == 32
    for group in groups:
        assert {r.stdout for r in group.exec("cat /run/note", machine="m0")} == {"parent\n"}


def test_a_fork_of_a_just_started_fork(base):
    youngest = base.fork(1)[0].fork(1)[0].fork(1)[0].fork(3)
    assert all(result.ok for result in youngest.exec("true"))


def test_a_chain_of_500_generations(fleet, base):
    cluster = base
    for generation in range(500):
        cluster[f"m{generation % 5}"].exec(f"echo {generation} >> /root/line").check()
        [child] = cluster.fork(1)
        cluster.prune()
        cluster = child
    assert cluster.generation == 500
    assert fleet.list() == [cluster]
    for index, lines in enumerate(probe.run_everywhere(cluster, "cat /root/line")):
        assert lines.split() == [str(generation) for generation in range(index, 500, 5)]


def test_members_clocks_agree_and_never_go_back(base):
    def realtime_ns(cluster):
        return [int(text) for text in probe.run_everywhere(cluster, "date +%s%N")]

    cluster, latest_ns, latest_realtime_ns = base, 0, 0
    for _ in range(10):
        clocks = cluster.clock_ns()
        assert list(clocks) == [f"m{i}" for i in range(5)]
        assert max(clocks.values()) - min(clocks.values()) < 1e6
        assert min(clocks.values()) >= latest_ns
        assert min(realtime := realtime_ns(cluster)) > latest_realtime_ns
        latest_ns, latest_realtime_ns = max(clocks.values()), max(realtime)
        [cluster] = cluster.fork(1)


def test_the_guests_find_their_clocks_agree_in_forks_and_after_a_crash(base):
    [cluster] = base.fork(1, clock="stepped")
    probe.run_everywhere(cluster, "sync")
    for machine in "m0", "m3":
        assert clock_spread.measure_ns(cluster) <= clock_spread.MOST_NS
        cluster[machine].crash()
        [cluster] = cluster.fork(1)
        cluster.advance(1.2345678)
        cluster[machine].reboot()
    assert clock_spread.measure_ns(cluster) <= clock_spread.MOST_NS


@pytest.mark.parametrize("machine", ["m0", "m4"])
def test_that_check_fails_when_a_guest_sets_its_clock(base, machine):
    [cluster] = base.fork(1, clock="stepped")
    # adjtimex(ADJ_SETOFFSET | ADJ_NANO), which steps the clock by exactly 1.1 ms.
    step = 'syscall(SYS_adjtimex, $t = pack("q x64 q2 x120", 0x2100, 0, 1_100_000)) >= 0 or die $!'
    cluster[machine].exec(["perl", "-e", numbered(step, cluster)]).check()
    assert clock_spread.measure_ns(cluster) > clock_spread.MOST_NS


def test_time_stands_still_in_a_paused_or_stepped_cluster(base):
    for [cluster] in base.fork(1, paused=True), base.fork(1, clock="stepped"):
        before_ns = cluster.clock_ns()["m0"]
        time.sleep(0.3)
        assert cluster.clock_ns()["m0"] == before_ns
        cluster.advance(30)
        time.sleep(0.3)
        assert cluster.clock_ns()["m0"] - before_ns == pytest.approx(30e9, abs=1e6)


def test_a_live_clock_runs_but_never_ahead_of_the_wall(base):
    [cluster] = base.fork(1, paused=True)
    before_ns, began = cluster.clock_ns()["m0"], time.monotonic()
    with pytest.raises(coppice.Paused):
        cluster["m0"].exec("true")
    cluster.resume()
    cluster["m0"].exec("sleep 1").check()
    guest_s = (cluster.clock_ns()["m0"] - before_ns) / 1e9
    assert 1 <= guest_s <= time.monotonic() - began + 0.01

    # On a slow computer the command kept it behind. While idle, it goes as far as it may.
    time.sleep(2)
    guest_s = (cluster.clock_ns()["m0"] - before_ns) / 1e9
    assert guest_s <= time.monotonic() - began + 0.01


def test_a_repeated_request_happens_once(fleet, base):
    assert base.fork(3, request_id="fork") == base.fork(3, request_id="fork")
    assert len(fleet.list()) == 4
    for _ in range(2):
        result = base["m0"].exec("echo x >> /run/tally; cat /run/tally", request_id="exec")
        assert result.stdout == "x\n"
    assert base["m0"].read("/run/tally") == b"x\n"
    assert fleet.create("minimal", request_id="new") == fleet.create("minimal", request_id="new")


def test_pruning_takes_one_node_unless_recursive(fleet, base):
    base["m0"].exec("echo inherited > /root/note")
    [child] = base.fork(1)
    grandchildren = child.fork(2)
    assert child.prune() == [child.id]
    assert grandchildren[1]["m0"].read("/root/note") == b"inherited\n"
    assert set(base.prune(recursive=True)) == {base.id, *(each.id for each in grandchildren)}
    assert fleet.list() == []


def test_a_protected_cluster_is_pruned_only_by_force(fleet, base):
    group = base.fork(3)
    group[1].protect()
    for refused in group[1].prune, group.prune, lambda: base.prune(recursive=True):
        with pytest.raises(coppice.Protected, match=group[1].id):
            refused()
    assert len(fleet.list()) == 4
    group.prune(force=True)
    assert fleet.list() == [base]


def test_a_ttl_ends_all_but_the_protected(fleet, base):
    group = base.fork(3, ttl=15)  # The next two calls must come first, even on a slow disk.
    group[0].protect()
    group[1].expire(None)
    eventually(lambda: group[2] not in fleet.list(), "the TTL has pruned a cluster")
    assert set(fleet.list()) == {base, *group[:2]}
    group[0].unprotect()
    eventually(lambda: group[0] not in fleet.list(), "the TTL has pruned what was protected")


def test_labels(fleet, base):
    group = base.fork(2, labels={"run": "a", "stage": "new"})
    group[0].label({"stage": "", "reward": "3"})
    assert group[0].labels == {"run": "a", "reward": "3"}
    assert fleet.list({"run": "a", "stage": "new"}) == [group[1]]


def test_events_tell_of_every_change(fleet, base):
    group = base.fork(2)
    group.prune()
    ids = {copy.id for copy in group}
    kinds = []
    for event in fleet.events(after_revision=1):
        if set(event.clusters) & ids:
            kinds.append(event.kind)
            if event.kind == "pruned":
                break
    assert kinds == ["forked", "pruned"]


def test_a_fork_that_does_not_fit_is_refused_whole():
    with LocalFleet("2GiB") as local, local.connect() as fleet:
        base = fleet.create("minimal")
        [before] = fleet.hosts()
        with pytest.raises(coppice.BudgetExceeded, match=r"\d"):
            base.fork(500)
        [after] = fleet.hosts()
        assert fleet.list() == [base]
        assert after.reserved_bytes <= before.reserved_bytes
        assert all(result.ok for result in base.fork(2).exec("true"))
