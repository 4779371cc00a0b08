"""Several hosts are one service: any of them answers, and a group that spans them is one cut."""

import os
import re
import signal
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import grpc
import pytest
from outages import PROTOCOL, connect_to, is_stopped, kill, log_of, paused, stopped
from test_exactness import assert_same_exports
from waiting import eventually

import coppice
from coppice import arguments, errors
from coppice.blocking.connection import Connection
from coppice.fleet_folder import CHANNEL_OPTIONS, FleetFolder
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

SOURCE = Path(__file__).parents[1]
HOSTS = ["h0", "h1", "h2"]
SEATS = 8  # Of each host, for five 4 GiB machines: by its memory, and by its threads too.
# What is reserved for one such cluster. A reading may also count work in the background.
ONE_ON_H0 = {"h0": 5 * (4 << 30) // 512, "h1": 0, "h2": 0}


class Pinned(Connection):
    """Sends everything to one host, as a client that knew of no other would."""

    def __init__(self, local: LocalFleet, address: str) -> None:
        super().__init__(FleetFolder(local.dir), patience_s=60)
        self._address = address

    def _choose(self, *preferred: str | None) -> str:
        return self._address


def host_named(fleet: coppice.Fleet, name: str) -> coppice.Host:
    return next(host for host in fleet.hosts() if host.name == name)


def hosts_of(clusters) -> dict[str, int]:
    return dict(Counter(cluster.host for cluster in clusters))


def reserved(fleet: coppice.Fleet) -> dict[str, int]:
    return {host.name: host.reserved_bytes for host in fleet.hosts()}


def exec_at(fleet: coppice.Fleet, clusters, script: str, request_id: str | None = None):
    """In one request, whoever owns them."""
    request = api.ExecRequest(
        request_id=arguments.request_id(request_id),
        targets=[api.Target(cluster=cluster.id, machine="m0") for cluster in clusters],
        task=arguments.command(script, 60, None, None),
    )
    return fleet._connection.call("Exec", request, api.ExecReply).results


def restart(local: LocalFleet, host: str, **env: str) -> None:
    kill(local, host)
    local.up(env)


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    # On a busy machine, a sound host would now and then be passed over as one that hangs. And a
    # slow test would see its clusters settle, and leave more than SEATS.
    env = {"COPPICE_PLANT": "placement.lenient,placement.always_new"}
    with LocalFleet(memory="8GiB", hosts=len(HOSTS), threads=4, env=env) as local:
        yield local


@pytest.fixture
def base(fleet) -> coppice.Cluster:
    return fleet.create("minimal", host="h0")


@pytest.fixture
def at(local, fleet) -> Iterator[dict[str, coppice.Fleet]]:
    """A client for each host, which talks to no other."""
    with ExitStack() as stack:
        yield {
            host.name: stack.enter_context(coppice.Fleet(Pinned(local, host.address)))
            for host in fleet.hosts()
        }


def test_a_far_sibling_has_the_same_export_as_a_local_one(base, tmp_path):
    base.exec("head -c 4M /dev/urandom | tee /root/noise > /dev/shm/noise")
    base["m0"].exec("ping -i 0.01 m1 </dev/null >/dev/null 2>&1 &")
    group = base.fork(3, paused=True, hosts=HOSTS)
    assert [cluster.host for cluster in group] == HOSTS
    assert_same_exports(group[1:], group[0].export(tmp_path / "local"))
    assert group[1].diff(group[2]) == []


def test_far_siblings_keep_the_same_digest_under_the_same_commands(base):
    group = base.fork(6, clock="stepped", hosts=HOSTS)
    seen = set()
    for script in "head -c 1M /dev/urandom | md5sum", "ping -c 3 -i 0.1 m2; date +%N", "ps aux":
        results = group.exec(script)
        outputs = [
            [result.check().stdout for result in results[i : i + 5]] for i in range(0, 30, 5)
        ]
        assert outputs == [outputs[0]] * 6
        group.advance(0.5)
        [digest] = set(group.digests())
        seen.add(digest)
    assert len(seen) == 3

    group[-1]["m3"].exec("true")
    assert len(set(group.digests())) == 2
    assert "m3/memory" in [difference.path for difference in group[0].diff(group[-1])]


def test_faults_and_the_past_work_through_any_host(at, base, tmp_path):
    ids = [cluster.id for cluster in base.fork(2, clock="stepped", hosts=["h0", "h1"])]
    near, far = group = at["h2"].group([at["h2"].get(id) for id in ids])
    with pytest.raises(coppice.NotFound):
        group.partition("m9")
    group.delay("m0", seconds=0.01)
    group.exec("ping -c 2 -i 0.1 m1", "m0")
    then, digest = far.status().moment, far.digest()
    assert near.digest() == digest and len(far.faults()) == 8

    far["m1"].crash()
    far.advance(1)
    assert [each.kind for each in far.history()] == ["delay", "exec", "crash", "advance"]
    assert near.diff(far).first_inputs == (None, far.history()[2])
    assert far.capture(tmp_path / "far.pcap", end=then) == near.capture(tmp_path / "near.pcap") > 4
    assert (tmp_path / "far.pcap").read_bytes() == (tmp_path / "near.pcap").read_bytes()
    assert far.fork(3, paused=True, at=then.seconds, hosts=HOSTS).digests() == [digest] * 3


def test_any_host_answers_for_any_cluster(at, base, tmp_path):
    [far] = base.fork(1, hosts=["h1"])
    handle = at["h2"].get(far.id)
    handle["m1"].write("/root/greeting", "hello")
    assert handle["m1"].read("/root/greeting") == b"hello"
    with handle["m0"].start("cat") as process:
        process.write("echo")
        assert next(iter(process)).stdout == b"echo"
    assert handle.status().moment.input_count > 0
    assert isinstance(handle["m0"].console(), str)
    [child] = handle.fork(1, paused=True)
    assert child.host == "h1"
    again = at["h0"].import_(child.export(tmp_path / "export"), paused=True)
    assert again.digest() == child.digest()


def test_what_one_host_acknowledges_every_other_shows_at_once(at, base, rng):
    for _ in range(40):
        forker, reader, pruner, asker = (at[rng.choice(HOSTS)] for _ in range(4))
        [child] = forker.get(base.id).fork(1, hosts=[rng.choice(HOSTS)])
        assert child in reader.list()
        handle = asker.get(child.id)
        pruner.get(child.id).prune()
        with pytest.raises(coppice.NotFound):
            rng.choice([handle.status, handle.fork, lambda: handle["m0"].exec("true")])()
        assert child not in reader.list()


def stale_answers(local: LocalFleet, rounds: int) -> int:
    """h2 sleeps through some changes, and wakes to find them beside a client's question."""
    stale = 0
    with local.connect() as anywhere:
        writer, address = (host_named(anywhere, name).address for name in ("h0", "h2"))
    # Only h0 makes the changes, so that it cannot be behind itself.
    with coppice.Fleet(Pinned(local, writer)) as fleet:
        base = fleet.create("minimal", host="h0", paused=True)
        ask: Any = fleet._connection._channel(address).methods["List"]
        for _ in range(rounds):
            ask(api.ListRequest())
            with paused(local, "h2"):
                base.fork(200, paused=True, hosts=["h0"]).prune()
                [child] = base.fork(1, paused=True, hosts=["h0"])
                answer = ask.future(api.ListRequest())
                time.sleep(0.02)
            stale += [each.id for each in answer.result().clusters] != [base.id, child.id]
            child.prune()
    return stale


def test_a_host_that_is_behind_catches_up_before_it_answers(local, fleet):
    assert stale_answers(local, 40) == 0


def await_all_hosts_at_each(local: LocalFleet) -> None:
    addresses: set[str] = set()

    def lists_all(fleet: coppice.Fleet) -> bool:
        hosts = fleet.hosts()
        addresses.update(host.address for host in hosts)
        return len(hosts) == len(HOSTS)

    with local.connect() as fleet:
        eventually(lambda: lists_all(fleet), "one host knows of all")
    for address in sorted(addresses):
        with coppice.Fleet(Pinned(local, address)) as fleet:
            eventually(lambda: lists_all(fleet), f"{address} knows of all")


def test_one_that_does_not_is_caught():
    plant = {"COPPICE_PLANT": "router.never_catches_up"}
    with LocalFleet("2GiB", hosts=3, threads=2, env=plant) as local:
        await_all_hosts_at_each(local)  # The planted bug makes `hosts` stale too.
        assert stale_answers(local, 40) > 0


@pytest.mark.parametrize("method", ["Update", "Fork"])
def test_a_host_that_is_behind_gives_a_time_to_live_in_full(local, fleet, method):
    """h2 sleeps while the journal's clock moves on, and wakes to find that beside a request."""
    base = fleet.create("minimal", host="h0", paused=True, ttl=3600)  # It keeps that clock going.
    [cluster] = base.fork(1, paused=True, hosts=["h2"])
    cluster.status()
    settings = api.Settings(paused=True, ttl_us=2 * 10**6)
    request = {
        "Update": api.UpdateRequest(clusters=[cluster.id], ttl_us=settings.ttl_us),
        "Fork": api.ForkRequest(cluster=cluster.id, count=1, settings=settings),
    }[method]
    ask: Any = fleet._connection._channel(host_named(fleet, "h2").address).methods[method]
    with paused(local, "h2"):
        base.fork(200, paused=True, hosts=["h0"]).prune()  # To be read before the clock's ticks.
        time.sleep(1.5)
        sent = time.monotonic()
        answer = ask.future(request)
        time.sleep(0.02)
    if answer.exception():  # It slept for so long that it was deposed.
        return
    mortal = answer.result().clusters[0].id
    eventually(lambda: mortal not in [each.id for each in fleet.list()], "it has run out")
    assert time.monotonic() - sent >= 2


def test_a_retry_gets_the_first_answer_from_whichever_host(fleet, at, base):
    groups = [at[name].get(base.id).fork(3, hosts=HOSTS, request_id="fork") for name in HOSTS]
    assert groups == [groups[0]] * 3
    roots = [at[name].create("minimal", request_id="create") for name in HOSTS]
    assert len(set(roots)) == 1 and len(fleet.list()) == 5

    script = "echo once >> /root/log; cat /root/log"
    with ThreadPoolExecutor() as threads:
        replies = list(threads.map(lambda h: exec_at(at[h], groups[0], script, "exec"), HOSTS))
    assert [result.stdout for reply in replies for result in reply] == [b"once\n"] * 9
    again = groups[0].exec(script, "m0", timeout=60, request_id="exec")
    assert [result.stdout for result in again] == ["once\n"] * 3

    pruned = [group.prune(request_id="prune") for group in groups]
    assert pruned == [[cluster.id for cluster in groups[0]]] * 3


def test_results_come_in_the_order_asked(at, base):
    group = base.fork(6, hosts=HOSTS)
    for cluster in group:
        cluster["m0"].write("/root/id", cluster.id)
    shuffled = [group[i] for i in (4, 0, 2, 5, 1, 3, 0)]
    results = exec_at(at["h1"], shuffled, "cat /root/id")
    assert [result.stdout.decode() for result in results] == [each.id for each in shuffled]


@pytest.mark.parametrize("obstacle", ["pause", "prune"])
def test_one_cluster_refuses_a_command_for_all_owners(at, base, obstacle):
    group = base.fork(3, hosts=HOSTS)
    getattr(group[2], obstacle)()
    refusal = coppice.Paused if obstacle == "pause" else coppice.NotFound
    with pytest.raises(refusal):
        group.exec("touch /root/ran")
    with pytest.raises(refusal):
        exec_at(at["h1"], group, "touch /root/ran")
    assert [result.exit_code for result in group[:2].exec("test -e /root/ran", "m0")] == [1, 1]


def test_a_prune_takes_all_owners_clusters_or_none(fleet, base):
    children = base.fork(3, hosts=HOSTS)
    grandchildren = children[1].fork(3, hosts=HOSTS)
    grandchildren[2].protect()
    with pytest.raises(coppice.Protected):
        base.prune(recursive=True)
    with pytest.raises(coppice.Protected):
        grandchildren.prune()
    assert len(fleet.list()) == 7
    assert len(base.prune(recursive=True, force=True)) == 7
    eventually(lambda: not any(reserved(fleet).values()), "every host has dropped its own")


def test_a_group_is_paused_and_resumed_as_one(base):
    group = base.fork(3, hosts=HOSTS)
    group.pause()
    digests = group.digests()
    time.sleep(0.3)
    assert group.digests() == digests
    group.resume()
    assert all(result.ok for result in group.exec("true"))


def test_events_mean_the_same_at_every_host(at, base):
    stream = at["h0"].events(after_revision=1)
    created = next(event for event in stream if event.clusters == [base.id])
    base.fork(3, hosts=HOSTS).prune()
    seen = []
    for name in HOSTS:
        stream = at[name].events(after_revision=created.revision)
        events = [next(stream) for _ in range(6)]
        seen.append([(event.revision, event.kind, event.host, event.clusters) for event in events])
    assert seen == [seen[0]] * 3
    assert [kind for _, kind, _, _ in seen[0]] == ["forked"] * 3 + ["pruned"] * 3


def test_no_host_splits_a_transaction_into_events_of_its_own(at, base):
    created = next(e for e in at["h0"].events(after_revision=1) if e.clusters == [base.id])
    for _ in range(10):
        base.fork(300, paused=True, hosts=["h0"]).prune()
    for name in HOSTS:
        events = at[name].events(after_revision=created.revision)
        forks = (event for event in events if event.kind == "forked")
        assert [len(next(forks).clusters) for _ in range(10)] == [300] * 10


def test_groups_stay_with_their_parent_until_it_is_busy(fleet, base):
    assert hosts_of(base.fork(2)) == {"h0": 2}
    # Every host then has three clusters.
    base.fork(3, hosts=["h2"])
    fleet.create("minimal", host="h1").fork(2, hosts=["h1"])
    assert hosts_of(base.fork(1)) == {"h0": 1}, "one copy is not worth a fetch"
    assert hosts_of(base.fork(2)) == {"h0": 1, "h2": 1}, "h2 holds the parent's pages"


def test_a_full_parent_sends_a_copy_to_kin_rather_than_to_an_empty_host(base):
    base.fork(SEATS - 1, hosts=["h0"])
    base.fork(2, hosts=["h2"])
    assert hosts_of(base.fork(1)) == {"h2": 1}


def test_a_busy_host_takes_fewer_than_its_memory_would_hold(fleet, base):
    # Starting programs needs about a core for each machine. An empty loop needs under half of one.
    base.exec("while /bin/true; do :; done </dev/null >/dev/null 2>&1 &")
    # This is the figure that a copy inherits. It does not depend on what else the computer runs.
    eventually(lambda: base.status().activity.account.cores > 2, "the load shows")
    # Stepped copies are placed alike, and admission cannot refuse them or make the choice.
    assert hosts_of(base.fork(3, clock="stepped")).get("h0", 0) <= 1
    eventually(lambda: host_named(fleet, "h0").pressure > 0.5, "its pressure shows the load")


def test_clusters_that_have_stayed_idle_leave_room_for_more():
    with LocalFleet("16GiB", hosts=2, threads=2) as local, local.connect() as fleet:
        base = fleet.create("minimal", host="h0", clock="stepped")
        base.fork(3, hosts=["h0"])  # While they are new, four take all of its threads.
        eventually(lambda: host_named(fleet, "h0").pressure < 0.3, "they are seen to be idle")
        assert hosts_of(base.fork(2)) == {"h0": 2}


def test_forks_at_once_do_not_herd(fleet):
    parents = [fleet.create("minimal", host=name) for name in ("h0", "h1")]
    for parent in parents:
        parent.fork(SEATS - 1, hosts=[parent.host])
    with ThreadPoolExecutor(10) as threads:
        list(threads.map(lambda parent: parent.fork(2), parents * 5))
    counts = hosts_of(fleet.list())
    assert sum(counts.values()) == 36 and max(counts.values()) <= 2 * SEATS, counts


def test_a_root_stays_on_the_host_that_has_read_its_memory_while_no_other_is_emptier(at, long):
    if not long:
        pytest.skip("it runs only with --long, since a disk that others are filling decides too")
    for name in HOSTS * 2:
        eventually(lambda: all(each.pressure < 0.01 for each in at[name].hosts()), "all are idle")
        with at[name].create("minimal") as root:
            assert root.host == name


def test_creates_spread(at):
    roots = [at["h0"].create("minimal") for _ in range(9)]
    assert set(hosts_of(roots)) == set(HOSTS)


def test_a_host_that_hangs_is_passed_over(local, fleet, base):
    with paused(local, "h1"):
        group = base.fork(2 * SEATS + 2)
        assert set(hosts_of(group)) == {"h0", "h2"}
        assert all(result.ok for result in group.exec("true", "m0"))
    eventually(lambda: reserved(fleet)["h1"] == 0, "what it reserved too late has lapsed")


def test_a_living_host_that_never_reserves_is_passed_over_at_the_real_deadline():
    """Only its engine is stopped, so it keeps its lease, and no slowness of ours can hide it."""
    env = {"COPPICE_PLANT": "placement.always_new"}  # So that each host has SEATS.
    with LocalFleet("8GiB", len(HOSTS), threads=4, env=env) as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped", host="h0")
        engine = host_named(fleet, "h1").engine_pid
        os.kill(engine, signal.SIGSTOP)
        try:
            eventually(lambda: is_stopped(engine), "the engine has stopped")
            group = base.fork(3 * SEATS - 1)
            assert len(group) == 3 * SEATS - 1 and "h1" not in hosts_of(group)
            assert all(result.ok for result in group.exec("true", "m0"))
        finally:
            os.kill(engine, signal.SIGCONT)
        assert_h1_had_only_the_real_deadline(local)
        eventually(lambda: reserved(fleet)["h1"] == 0, "what it reserved too late has lapsed")


def assert_h1_had_only_the_real_deadline(local: LocalFleet) -> None:
    """Each time that h2 misses it too, both are rightly asked once more, with more patience."""
    misses = re.findall(r"passed over (h1|h2), which had (\d+)", log_of(local, "h0"))
    assert [limit_ms for host, limit_ms in misses if host == "h1"][0] == "50"
    excuses = 0
    for host, limit_ms in misses:
        excuses += 1 if host == "h2" else -(limit_ms != "50")
        assert excuses >= 0, misses


def test_that_holds_when_seats_follow_from_what_is_measured():
    env = {"COPPICE_REBALANCE": "off"}
    with LocalFleet("1GiB", len(HOSTS), threads=4, env=env) as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped", host="h0")
        # Both hold the parent's pages, and h1 is much the emptier.
        base.fork(1, hosts=["h1"])
        base.fork(8, hosts=["h2"])

        def has_asked_h1() -> bool:
            fill(base, "h0")
            with base.fork(2) as group:
                assert "h1" not in hosts_of(group)
                assert all(result.ok for result in group.exec("true", "m0"))
            return "passed over h1" in log_of(local, "h0")

        with stopped(host_named(fleet, "h1").engine_pid):
            eventually(has_asked_h1, "placement has chosen h1")
        assert_h1_had_only_the_real_deadline(local)


def test_a_fork_that_needs_a_host_that_hangs_makes_nothing(local, fleet, base):
    eventually(lambda: reserved(fleet) == ONE_ON_H0, "only the base holds room")
    with local.connect(patience=0) as hasty:
        handle = hasty.get(base.id)
        with paused(local, "h1"), pytest.raises(coppice.Unavailable):
            handle.fork(6, hosts=HOSTS)
    assert fleet.list() == [base]
    eventually(lambda: reserved(fleet) == ONE_ON_H0, "the room is given back")


def test_a_host_that_dies_as_it_reserves_is_passed_over(local, fleet, base):
    restart(local, "h1", COPPICE_CRASH_AT="fleet.room_reserved")
    time.sleep(2)  # Placement avoids a host for this long after it failed to answer.
    group = base.fork(3 * SEATS - 1)
    assert not host_named(fleet, "h1").serving
    assert set(hosts_of(group)) == {"h0", "h2"} and len(fleet.list()) == 3 * SEATS
    local.up()


@pytest.mark.parametrize("point, made", [("fork.reserved", 0), ("fork.recorded", 6)])
def test_a_parents_host_that_dies_in_a_fork_leaves_all_or_nothing(local, fleet, base, point, made):
    base["m0"].exec("head -c 1M /dev/urandom > /root/noise").check()
    restart(local, "h0", COPPICE_CRASH_AT=point)
    with local.connect(patience=0) as hasty, pytest.raises(coppice.Unavailable):
        hasty.get(base.id).fork(6, paused=True, hosts=HOSTS, request_id=point)
    assert len(fleet.list()) == 1 + made
    local.up()
    group = base.fork(6, paused=True, hosts=HOSTS, request_id=point)
    assert fleet.list() == [base, *group]
    assert len(set(group.digests())) == 1
    if fleet.get(base.id).host != "h0":  # Its lease lapsed, and the others adopted its clusters.
        base.move("h0")
        for host in ("h1", "h2"):
            for adopted in [each for each in fleet.list() if each.host == host][2:]:
                adopted.move("h0")
    eventually(lambda: reserved(fleet)["h1"] == reserved(fleet)["h2"] < 1 << 20, "room lapsed")


def test_a_pause_that_is_never_recorded_is_undone(local, fleet, base):
    group = base.fork(2, hosts=["h0", "h1"])
    host = host_named(fleet, "h2")
    restart(local, "h2", COPPICE_CRASH_AT="fleet.pause_prepared")
    request = api.UpdateRequest(clusters=[each.id for each in group], paused=True)
    with coppice.Fleet(Pinned(local, host.address)) as doomed, pytest.raises(grpc.RpcError):
        doomed._connection._channel(host.address).methods["Update"](request)
    assert not any(cluster.paused for cluster in fleet.list())
    assert all(result.ok for result in group.exec("true"))
    local.up()


def test_a_drained_host_loses_its_clusters_and_nothing_else(local, fleet, base):
    live, stepped, still = (
        base.fork(1, hosts=["h1"], **how)[0] for how in ({}, {"clock": "stepped"}, {"paused": True})
    )
    stepped["m0"].exec("head -c 1M /dev/urandom > /root/noise").check()
    digests = [stepped.digest(), still.digest()]
    process = live["m1"].start("cat")

    def count_until_moved() -> int:
        count = 0
        while count < 10 or fleet.get(live.id).host == "h1":
            count += 1
            assert live["m0"].exec("echo >> /root/n; wc -l < /root/n").stdout == f"{count}\n"
        return count

    try:
        with ThreadPoolExecutor() as threads:
            counting = threads.submit(count_until_moved)
            assert set(local.json("drain", "h1")["moved"]) == {live.id, stepped.id, still.id}
            counting.result()
        assert host_named(fleet, "h1").drained
        assert "h1" not in hosts_of(base.fork(2 * SEATS) + fleet.list())
        with pytest.raises(coppice.BudgetExceeded, match="drained"):
            base.fork(1, hosts=["h1"])

        kill(local, "h1")
        assert [stepped.digest(), still.digest()] == digests
        assert still.host != "h1", "the handle has followed it"
        process.write("still here")
        assert next(iter(process)).stdout == b"still here"
    finally:
        local.up()
        fleet.drain("h1", undo=True)
    assert base.fork(1, hosts=["h1"])[0].host == "h1"


def test_a_drain_that_is_refused_leaves_the_host_in_use(fleet, base):
    try:
        for other in "h1", "h2":
            fleet.drain(other)
        with pytest.raises(coppice.BudgetExceeded, match="h0 is not drained"):
            fleet.drain("h0")
        assert not host_named(fleet, "h0").drained
        assert base.fork(1)[0].host == "h0"
    finally:
        for host in HOSTS:
            fleet.drain(host, undo=True)


def test_a_host_that_dies_in_a_move_finishes_it_when_it_is_back(local, fleet, base):
    base["m0"].write("/root/kept", "yes")
    restart(local, "h0", COPPICE_CRASH_AT="fleet.move_stopped")
    try:
        with local.connect(patience=0) as hasty, pytest.raises(coppice.Unavailable):
            hasty.drain("h0")
        local.up()
        fleet.drain("h0")
        assert fleet.get(base.id).host != "h0" and base["m0"].read("/root/kept") == b"yes"
    finally:
        fleet.drain("h0", undo=True)


def test_clients_move_on_from_a_host_that_hangs(local, fleet, base):
    [far] = base.fork(1, hosts=["h1"])
    with paused(local, "h0"):
        fleet._connection._last_answered = base._record.host_address
        assert local.run("exec", far.id, "m0", "--", "echo", "hi").stdout == "hi\n"
        assert far in fleet.list()


def fill(parent: coppice.Cluster, *hosts: str) -> None:
    with pytest.raises(coppice.BudgetExceeded):
        while True:
            parent.fork(1, hosts=hosts)


def test_a_fork_is_refused_only_when_the_whole_fleet_is_full():
    with LocalFleet("1GiB", hosts=3, threads=2) as local, local.connect() as fleet:
        base = fleet.create("minimal", host="h0", clock="stepped")
        eventually(lambda: reserved(fleet) == ONE_ON_H0, "only the base holds room")
        with pytest.raises(coppice.BudgetExceeded, match="room for only"):
            base.fork(100)
        with pytest.raises(coppice.BudgetExceeded, match="On h[12]"):
            base.fork(60, hosts=["h1", "h2"])
        assert fleet.list() == [base]
        eventually(lambda: reserved(fleet) == ONE_ON_H0, "the room is given back")

        still = base.fork(2, paused=True, hosts=["h1", "h2"])
        group = base.fork(36)
        assert set(hosts_of(group)) == set(HOSTS), "no two hosts could hold these"

        # Placement may have filled any two hosts. Leave room on h1 alone, whichever they were.
        fleet.group([cluster for cluster in group if cluster.host == "h1"]).prune()
        fill(base, "h0")
        fill(base, "h2")
        base.fork(1)

        # h1 has room to resume its share, and must not.
        clock = still[0].clock_ns()
        with pytest.raises(coppice.BudgetExceeded):
            still.resume()
        assert still[0].clock_ns() == clock and still[0].paused

        # Half of a budget can always be reserved, and each of these clusters needs 40 MiB.
        fill(base)
        assert min(reserved(fleet).values()) > (512 - 40) << 20


def test_only_a_host_may_make_the_calls_between_hosts(local, fleet):
    def channel_as(role: str | None) -> grpc.Channel:
        def read(name: str) -> bytes | None:
            return (local.dir / "tls" / role / name).read_bytes() if role else None

        authority = (local.dir / "tls/client/ca.pem").read_bytes()
        credentials = grpc.ssl_channel_credentials(authority, read("key.pem"), read("cert.pem"))
        return grpc.secure_channel(address, credentials, CHANNEL_OPTIONS)

    def call(channel: grpc.Channel, method: str) -> grpc.StatusCode:
        claim = [("coppice-forwarded", str(PROTOCOL))]
        stream = channel.unary_stream(f"/coppice.peer.Peer/{method}")(b"", 30, claim)
        try:
            list(stream)
        except grpc.RpcError as error:
            return grpc.StatusCode.OK if errors.is_answer(error) else error.code()
        return grpc.StatusCode.OK

    address = fleet.hosts()[0].address
    service = (SOURCE / "proto/coppice/peer.proto").read_text()
    for method in re.findall(r"rpc (\w+)\(", service):
        with channel_as("host") as channel:
            assert call(channel, method) == grpc.StatusCode.OK, method
        with channel_as("client") as channel:
            assert call(channel, method) == grpc.StatusCode.CANCELLED, method
        for channel in channel_as(None), channel_as("etcd"), grpc.insecure_channel(address):
            with channel:
                assert call(channel, method) == grpc.StatusCode.UNAVAILABLE, method


def test_a_cluster_that_is_looked_up_has_its_host_connected_before_its_first_call(local, fleet):
    def connections_to(address: str) -> set[str]:
        port = f":{int(address.rpartition(':')[2]):04X}"
        tables = [Path("/proc/net", name) for name in ("tcp", "tcp6")]
        rows = [row.split() for t in tables if t.exists() for row in t.read_text().splitlines()]
        own = {os.path.realpath(fd).rpartition("/")[2] for fd in Path("/proc/self/fd").iterdir()}
        return own & {f"socket:[{row[9]}]" for row in rows if row[2].endswith(port)}

    cluster = fleet.create("minimal", paused=True, host="h1")
    address = host_named(fleet, "h1").address
    with connect_to(local, "h0", patience=60) as other:
        before = connections_to(address)
        other.get(cluster.id)
        eventually(lambda: connections_to(address) - before, "it connects to the owner")
