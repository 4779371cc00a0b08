"""What a fleet forgets as it ages, and what it must not."""

import time

import pytest
from outages import kill
from test_copies import checkpoint
from waiting import eventually

import coppice
from coppice.local import LocalFleet

NOTE = "cat /proc/sys/kernel/random/uuid >> /root/notes; cat /root/notes"


def succeed(cluster: coppice.Cluster, generations: int) -> coppice.Cluster:
    """Each ancestor runs with no input, is forked, and goes its own way before it is pruned."""
    for _ in range(generations):
        [child] = cluster.fork(1, clock="live")
        cluster["m0"].exec("echo later >> /root/notes").check()
        cluster.prune()
        cluster = child
    return cluster


def test_spliced_ancestors_take_nothing_with_them(local: LocalFleet, fleet: coppice.Fleet):
    base = fleet.create("minimal", clock="stepped")
    [first] = base.fork(1)
    first["m0"].exec(NOTE).check()
    branch = succeed(first, 10)
    [side] = branch.fork(1, clock="stepped")
    parent = succeed(branch, 10)
    [last] = parent.fork(1, clock="stepped", request_id="the last fork")
    parent.prune()
    before = last.digest()
    notes = last["m0"].exec(NOTE).stdout
    digest, history = last.digest(), list(last.history())

    # The root, two with an input or a branch, two stubs, a parent, and two that are live.
    eventually(lambda: len(local.json("tree")) == 8, "the other ancestors are spliced out")
    assert "10 generations pruned" in local.run("tree").stdout
    local.json("down", "--force")
    local.up()

    assert fleet.get(last.id).parent_id == parent.id
    assert (last.digest(), list(last.history())) == (digest, history)
    assert [each.cluster_id for each in history] == [first.id, last.id]
    assert last.fork(1, at=history[-1].moment)[0].digest() == before
    assert last.diff(side).ancestor == branch.id
    assert parent.fork(1, clock="stepped", request_id="the last fork")[0].id == last.id
    assert last["m0"].exec("cat /root/notes").stdout == notes
    assert {last.id, side.id} < set(base.prune(recursive=True))


def test_a_removed_environment_leaves_its_clusters_and_then_the_disk(local, fleet):
    cluster = fleet.create("minimal", paused=True)
    digest = cluster.digest()
    [listed] = fleet.environments()
    assert (listed.name, listed.machines) == ("minimal", [str(each) for each in cluster.machines])
    assert local.json("environments")[0]["cluster_count"] == listed.cluster_count == 1

    assert local.run("environments", "remove", "minimal").stdout == "Removed minimal.\n"
    assert fleet.environments() == []
    with pytest.raises(coppice.NotFound, match="coppice environments"):
        fleet.remove_environment("minimal")
    assert fleet.check().problems == []
    local.json("down", "--force")
    local.up()
    assert cluster.digest() == digest

    cluster.prune()
    eventually(lambda: fleet.hosts()[0].store_bytes < 1 << 20, "the disk is given back")
    assert fleet.create("minimal", paused=True).digest() == digest


def test_a_kept_cluster_that_nobody_uses_is_unloaded_and_comes_back_the_same():
    with LocalFleet("4GiB", hosts=3, env={"COPPICE_TIMINGS": "unload_after=2"}) as local:
        with local.connect() as fleet:

            def loaded() -> int:
                return sum(host.counters.get("open_clusters", 0) for host in fleet.hosts())

            unprotected = fleet.create("minimal", clock="stepped")
            [kept] = unprotected.fork(1)
            kept.protect()
            notes = kept["m0"].exec(NOTE, request_id="once").stdout
            digest = kept.digest()
            eventually(lambda: loaded() == 1, "it is unloaded")
            assert not any(each.recovering for each in fleet.activity())
            assert fleet.check().problems == []

            local.json("down", "--force")
            local.up()
            eventually(lambda: not any(each.recovering for each in fleet.activity()), "it is up")
            assert loaded() == 1
            assert kept.digest() == digest
            assert kept["m0"].exec(NOTE, request_id="once").stdout == notes


def test_a_lone_host_keeps_in_ram_what_a_damaged_checkpoint_is_repaired_from():
    with LocalFleet("4GiB", env={"COPPICE_TIMINGS": "unload_after=2"}) as local:
        with local.connect() as fleet:
            fleet.create("minimal", clock="stepped").protect()
            time.sleep(12)  # Two rounds of unloading.
            assert fleet.hosts()[0].counters["open_clusters"] == 1


def test_so_does_a_host_whose_fellow_holders_are_down():
    with LocalFleet("4GiB", hosts=3, threads=2, env={"COPPICE_TIMINGS": "unload_after=2"}) as local:
        with local.connect() as fleet:
            kept = fleet.create("minimal", clock="stepped", host="h0")
            kept["m0"].exec(NOTE).check()
            checkpoint(fleet, kept)
            kill(local, "h1", "h2")
            kept.digest()  # This loads it again, if it was unloaded while they were up.
            time.sleep(12)  # Two rounds of unloading.
            assert fleet.hosts()[0].counters["open_clusters"] == 1
