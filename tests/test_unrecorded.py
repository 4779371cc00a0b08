"""An unrecorded fork costs the journal nothing, and is pruned where another would be recovered."""

import os
import signal
from collections.abc import Iterator

import pytest
from outages import Wire, connect_to, etcd_addresses, etcdctl, joined, kill
from test_recovery import counter
from waiting import eventually

import coppice
from coppice.local import LocalFleet

NOTE = "echo seen > /root/note"
READ = "cat /root/note"


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet(
        "4GiB", hosts=3, threads=2, env={"COPPICE_PLANT": "placement.lenient"}
    ) as local:
        yield local


@pytest.fixture
def fleet(local) -> Iterator[coppice.Fleet]:
    local.up()
    with local.connect() as fleet:
        yield fleet
        fleet.list().prune(force=True, missing_ok=True)


@pytest.fixture
def parent(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped", host="h0")


def journaled_inputs(local: LocalFleet, cluster: coppice.Cluster) -> int:
    prefix = f"coppice/input/{cluster.id}"
    reply = etcdctl(local.dir, etcd_addresses(local.dir), "get", "--prefix", "--keys-only", prefix)
    return reply.get("count", 0)


def test_it_answers_as_a_recorded_sibling_does_with_no_input_in_the_journal(local, parent):
    [recorded] = parent.fork(hosts=["h0"])
    near, far = parent.fork(2, hosts=["h0", "h1"], recorded=False)
    assert recorded.recorded and not near.recorded
    answers = []
    for cluster in recorded, near, far:
        cluster["m0"].exec(NOTE).check()
        cluster.advance(1)
        cluster["m1"].write("/root/file", b"text")
        said = cluster["m0"].exec(f"{READ}; date +%s%N; head -c8 /dev/urandom | od").stdout
        answers.append((said, cluster["m1"].read("/root/file"), cluster.status().moment))
    assert answers[0] == answers[1] == answers[2]
    assert journaled_inputs(local, recorded) >= 4
    assert journaled_inputs(local, near) == journaled_inputs(local, far) == 0
    assert recorded.digest() == near.digest() == far.digest()


def test_its_answers_wait_for_no_digest():
    with LocalFleet("4GiB") as local, local.connect() as fleet:
        [copy] = fleet.create("minimal", clock="stepped").fork(recorded=False)
        before = counter(fleet, "digests_recorded")
        for _ in range(10):
            copy["m0"].exec("true").check()
        assert counter(fleet, "digests_recorded") - before <= 1  # The parent's.


@pytest.mark.parametrize("host", ["h0", "h1"])
@pytest.mark.parametrize("loss", ["engine", "restart", "failover"])
def test_one_that_is_lost_is_pruned_and_never_goes_back(local, fleet, parent, host, loss):
    [copy] = parent.fork(hosts=[host], recorded=False)
    copy["m0"].exec(NOTE).check()
    [child] = copy.fork(hosts=[host])
    copy["m0"].exec("echo more >> /root/note").check()
    if loss == "engine":
        os.kill(next(h.engine_pid for h in fleet.hosts() if h.name == host), signal.SIGKILL)
    else:
        kill(local, host)
    if loss == "restart":
        local.up()
    with pytest.raises(coppice.ClusterNotFound):
        copy["m0"].exec(READ)
    assert copy.id not in [each.id for each in fleet.list()]
    assert child.recorded and child["m0"].exec(READ).stdout == "seen\n"


def test_its_past_can_be_forked(parent):
    [copy] = parent.fork(recorded=False)
    copy["m0"].exec(NOTE).check()
    moment = copy.status().moment
    copy["m0"].exec("rm /root/note").check()
    [again] = copy.fork(at=moment)
    assert again["m0"].exec(READ).stdout == "seen\n"


def test_a_move_records_it(local, fleet, parent):
    [copy] = parent.fork(hosts=["h0"], recorded=False)
    copy["m0"].exec(NOTE).check()
    copy.move("h1")
    assert fleet.get(copy.id).recorded
    copy["m0"].exec("echo more >> /root/note").check()
    kill(local, "h1")
    assert copy["m0"].exec(READ).stdout == "seen\nmore\n"


def test_two_clients_take_turns_with_it(local, parent):
    [copy] = parent.fork(recorded=False)
    with local.connect() as other:
        for cluster in [copy, other.get(copy.id)] * 3:
            cluster["m0"].exec("echo x >> /root/note", deadline=60).check()
    assert copy["m0"].exec(READ).stdout == "x\n" * 6
    assert journaled_inputs(local, copy) > 0, "only an unrelated write let the second client in"


def test_much_input_is_not_held_in_the_host(local, parent):
    [copy] = parent.fork(recorded=False)
    for _ in range(40):
        copy["m0"].exec("wc -c", stdin=os.urandom(8192)).check()
    parent["m0"].exec("true").check()
    eventually(lambda: journaled_inputs(local, copy) > 0, "the inputs are written")


def test_it_cannot_be_protected(local, fleet, parent):
    local.run("fork", parent.id, "-n", "2", "--unrecorded", "--label", "use=look")
    group = fleet.list({"use": "look"})
    for protect in group[0].protect, lambda: group.keep([group[0]]):
        with pytest.raises(coppice.InvalidRequest, match="Fork it, and protect the fork"):
            protect()
    assert len(fleet.list()) == 3


def test_it_answers_nothing_after_a_prune_that_its_host_has_not_heard_of():
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        wires = [Wire(each) for each in etcd_addresses(local.dir)]
        with joined(local, "x1", etcd=[each.address for each in wires]):
            [copy] = fleet.create("minimal", "stepped", host="h0").fork(
                1, hosts=["x1"], recorded=False
            )
            with connect_to(local, "x1") as worker:
                there = worker.get(copy.id)
                assert there["m0"].exec("true").ok
                for wire in wires:
                    wire.cut = {"requests", "replies"}
                local.json("prune", copy.id)
                with pytest.raises((coppice.ClusterNotFound, coppice.Unavailable)):
                    there["m0"].exec("true")
