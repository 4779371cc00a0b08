"""A sibling on another host borrows its parent's cut, and loses only time if the lender goes."""

import os
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pytest
from outages import kill, log_of, paused, pid_of, stopped
from waiting import children_of, eventually, is_stopped

import coppice
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

HOARD_MIB = 24
SUM = "md5sum /run/hoard"
# On a busy machine, a scout or a relay would now and then be given up as too slow.
PATIENT = "data.patient"


@contextmanager
def own_fleet(
    bug: str = "", crash_at: str = ""
) -> Iterator[tuple[LocalFleet, coppice.Fleet, coppice.Cluster, str]]:
    """Three hosts, and on h0 a parent with pages that are nowhere else, and their checksum."""
    env = {"COPPICE_PLANT": bug, "COPPICE_CRASH_AT": crash_at}
    with LocalFleet("4GiB", 3, 2, env) as local, local.connect() as fleet:
        parent = fleet.create("minimal", clock="stepped", host="h0")
        parent["m0"].exec(f"head -c {HOARD_MIB}M /dev/urandom > /run/hoard").check()
        checksum = parent["m0"].exec(SUM).check().stdout
        parent.advance(1)
        yield local, fleet, parent, checksum


def counters(fleet: coppice.Fleet, name: str) -> dict[str, int]:
    return next(host.counters for host in fleet.hosts() if host.name == name)


def sums(group: coppice.Group) -> set[str]:
    return {result.check().stdout for result in group.exec(SUM, machine="m0")}


def await_independence(fleet: coppice.Fleet, name: str, patience_s: float = 120) -> None:
    eventually(lambda: counters(fleet, name)["open_loans"] == 0, "the loan has ended", patience_s)


def assert_a_cut_crosses_once(fleet, parent, checksum) -> None:
    before = counters(fleet, "h1")
    group = parent.fork(6, hosts=["h1"])
    assert sums(group) == {checksum}
    await_independence(fleet, "h1")
    after = counters(fleet, "h1")
    assert after["cuts_borrowed"] == 1, "it was replayed"
    grew = {name: after[name] - before[name] for name in after}
    assert grew["peer_fetched_blobs"] <= grew["store_blobs"], "blobs crossed more than once"
    fetched_mib = grew["peer_fetched_bytes"] / 2**20
    # The parent's other changes compress to a few MiB.
    assert HOARD_MIB <= fetched_mib < HOARD_MIB * 1.5, "pages crossed more than once"


def test_a_cut_crosses_once_for_all_the_siblings_on_a_host():
    with own_fleet() as (_, fleet, parent, checksum):
        assert_a_cut_crosses_once(fleet, parent, checksum)
        # It came from memory, and the lender lets go of it.
        assert counters(fleet, "h0")["saved_pages"] == 0
        eventually(lambda: counters(fleet, "h0")["cuts_on_offer"] == 0, "the offer has lapsed")
        assert fleet.check().problems == []


@pytest.mark.parametrize(
    "bug, symptom", [("data.fetch_twice", "more than once"), ("data.never_lend", "replayed")]
)
def test_that_fails_when_it_should(bug, symptom):
    with pytest.raises(AssertionError, match=symptom):
        with own_fleet(bug) as (_, fleet, parent, checksum):
            assert_a_cut_crosses_once(fleet, parent, checksum)


def test_a_cut_that_is_lent_on_and_lent_back_is_the_same():
    with own_fleet("data.fetch_only_on_demand") as (_, fleet, parent, checksum):
        [twin] = parent.fork(1, hosts=["h0"])
        cluster = parent
        for host in ["h1", "h2", "h0"]:
            [cluster] = cluster.fork(1, hosts=[host])
            for each in (cluster, twin):
                each["m1"].exec(f"echo {host} >> /root/route").check()
        assert sums(cluster.fork(1)) == {checksum}
        assert cluster.digest() == twin.digest()
        assert [host.counters["cuts_borrowed"] >= 1 for host in fleet.hosts()] == [True] * 3


def assert_siblings_outlive_their_lender(fleet, parent, checksum, outage) -> coppice.Group:
    [twin] = parent.fork(1, hosts=["h2"])
    group = parent.fork(3, hosts=["h1"])
    for clusters in (twin, group):
        clusters.exec("echo before > /root/note", machine="m1")
    with outage:
        assert sums(group) == sums(fleet.group([twin])) == {checksum}
        assert set(group.digests()) == {twin.digest()}
        assert group[0]["m1"].read("/root/note") == b"before\n"
    return group


@contextmanager
def killed(local: LocalFleet, name: str) -> Iterator[None]:
    kill(local, name)
    yield


@pytest.mark.parametrize("outage", [killed, paused])
def test_a_sibling_whose_lender_is_lost_with_pages_unsent_is_rebuilt(outage):
    # If the scout were slow, the parent's last pages would be sent ahead, and the hoard with them.
    bugs = "data.fetch_only_on_demand,data.nothing_is_hot"
    with own_fleet(bugs) as (local, fleet, parent, checksum):
        assert_siblings_outlive_their_lender(fleet, parent, checksum, outage(local, "h0"))
        assert "lost a page" in (local.dir / "logs/h1.log").read_text()


def test_a_lender_that_dies_before_the_background_fetch_is_replaced_by_a_replay():
    with own_fleet("data.fetch_too_late") as (local, fleet, parent, checksum):
        parent["m2"].exec("head -c 96M /dev/urandom > /run/ballast").check()
        group = parent.fork(2, hosts=["h1"])
        group.exec("true")
        kill(local, "h0")
        log = local.dir / "logs/h1.log"
        eventually(lambda: "Replaying it gave OK" in log.read_text(), "the cut has been replayed")
        rebuilt = log.read_text().count("lost a page")
        assert sums(group) == {checksum}
        assert log.read_text().count("lost a page") == rebuilt
        assert "DATA_LOSS" not in log.read_text()


def test_a_lender_that_dies_during_the_background_fetch_is_replaced_by_a_replay():
    # The siblings are idle, so all that is sent is for that fetch, which is of over 30,000 pages.
    midway = "fleet.blob_lent:15000"
    with own_fleet("data.nothing_is_hot", midway) as (local, fleet, parent, checksum):
        parent["m2"].exec("head -c 96M /dev/urandom > /run/ballast").check()
        ballast = parent["m2"].exec("md5sum /run/ballast").check().stdout
        group = parent.fork(2, hosts=["h1"])
        eventually(lambda: "Replaying it gave OK" in log_of(local, "h1"), "it has been replayed")
        assert "crashing at fault point fleet.blob_lent" in log_of(local, "h0")
        assert "fetched the last" not in log_of(local, "h1")
        assert counters(fleet, "h1")["peer_fetched_blobs"] > 5000
        assert sums(group) == {checksum}
        assert {result.stdout for result in group.exec("md5sum /run/ballast", "m2")} == {ballast}
        assert "lost a page" not in log_of(local, "h1")


def test_once_the_rest_is_fetched_the_lender_is_not_missed():
    with own_fleet() as (local, fleet, parent, checksum):
        group = parent.fork(2, hosts=["h1"])
        group.exec("true")
        await_independence(fleet, "h1")
        fleet.check()  # Which collects.
        kill(local, "h0")
        assert sums(group) == {checksum}
        assert "lost a page" not in (local.dir / "logs/h1.log").read_text()


def test_a_cut_that_was_lent_with_an_input_that_a_crash_lost_starts_no_later_fork():
    """Both cuts have the same instant, count of inputs and fingerprint."""

    def etcd_pids() -> list[int]:
        members = [pid_of(local, f"etcd{i}") for i in range(3)]
        return members + [child for pid in members for child in children_of(pid)]

    with LocalFleet("1GiB", hosts=3, threads=1) as local, local.connect() as fleet:
        for _ in range(2):
            parent = fleet.create("minimal", clock="stepped", host="h0")
            parent.heal()
            doomed = {
                "Inspect": api.InspectRequest(cluster=parent.id),  # Its write holds up the next.
                "Inject": api.InjectRequest(
                    clusters=[parent.id], fault={"partition": {"sides": [{"names": ["m0"]}]}}
                ),
                "Fork": api.ForkRequest(cluster=parent.id, count=1, settings={"hosts": ["h1"]}),
            }
            methods: Any = fleet._connection._channel(parent._record.host_address).methods
            calls = []
            with stopped(*etcd_pids()):
                for method, request in doomed.items():
                    calls.append(methods[method].future(request))
                    time.sleep(0.2)  # If this is too short, no loan is left over.
                kill(local, "h0")
            local.up()
            parent.delay("m0", "m1", seconds=0.2)
            [child] = parent.fork(1, hosts=["h1"])
            assert child.faults() == parent.faults()
            assert child.digest() == parent.digest()


def test_a_lender_that_sends_wrong_bytes_is_not_believed():
    with own_fleet() as (local, fleet, parent, checksum):
        kill(local, "h0")
        local.up(env={"COPPICE_PLANT": "data.serve_wrong_bytes"})
        assert parent["m0"].exec(SUM).stdout == checksum
        assert (parent := fleet.get(parent.id)).host == "h0"
        assert sums(parent.fork(2, hosts=["h1"])) == {checksum}
        assert counters(fleet, "h1")["peer_rejected_blobs"] > 0
        assert counters(fleet, "h1")["store_damaged_blobs"] == 0


def test_a_group_starts_from_one_stream_and_its_first_command_asks_for_no_page():
    with own_fleet(PATIENT) as (local, fleet, parent, _):
        group = parent.fork(6, hosts=["h1"])
        assert {result.stdout for result in group.exec(["sh", "-c", "/bin/echo"])} == {"\n"}
        after = counters(fleet, "h1")
        assert after["peer_patched_nodes"] > 500
        assert after["peer_waits"] < 10, "without patches there are hundreds"
        assert "recovered" not in log_of(local, "h1")


def test_siblings_wait_only_for_the_places_that_the_last_scout_touched():
    with own_fleet(PATIENT) as (_, fleet, parent, checksum):

        def bytes_awaited_by_a_fork() -> int:
            parent["m0"].exec("true")  # So that the cut is new.
            before = counters(fleet, "h1")["borrow_first_bytes"]
            group = parent.fork(1, hosts=["h1"])
            assert sums(group) == {checksum}
            await_independence(fleet, "h1")
            return counters(fleet, "h1")["borrow_first_bytes"] - before

        bytes_awaited_by_a_fork()
        # The scout's command now reads much that no earlier one did.
        parent["m0"].write("/bin/echo", "#!/bin/sh\nexec cat /run/hoard >/dev/null\n")
        unforeseen, foreseen = bytes_awaited_by_a_fork(), bytes_awaited_by_a_fork()
        assert foreseen > unforeseen + 2**20


def test_no_page_is_held_once_every_cluster_is_pruned():
    with own_fleet() as (_, fleet, parent, checksum):
        group = parent.fork(2, hosts=["h1", "h2"])
        assert sums(group) == {checksum}
        fleet.group([*group, parent]).prune()
        eventually(
            lambda: not any(host.counters["pool_bytes"] for host in fleet.hosts()),
            "no host holds a page",
        )


def test_a_patch_of_wrong_bytes_is_not_believed():
    with own_fleet("data.patch_of_wrong_bytes") as (_, fleet, parent, checksum):
        group = parent.fork(2, hosts=["h1"])
        assert set(group.digests()) == {parent.digest()}
        assert sums(group) == {checksum}
        assert counters(fleet, "h1")["peer_rejected_blobs"] > 0
        assert counters(fleet, "h1")["store_damaged_blobs"] == 0


@pytest.mark.parametrize("fault", ["CRASH", "FREEZE"])
@pytest.mark.parametrize(
    "victim, point",
    [("h0", "fleet.part_sent:1"), ("h0", "fleet.part_sent:3"), ("h1", "fleet.part_applied:2")],
)
def test_a_host_that_fails_in_mid_stream_costs_only_time(fault, victim, point):
    """The first part describes the cut, and the others have its pages. The host stays away."""
    with own_fleet() as (local, fleet, parent, checksum):
        kill(local, victim)
        local.up(env={f"COPPICE_{fault}_AT": point})
        parent = fleet.get(parent.id)
        digest, pid = parent.digest(), pid_of(local, victim)
        assert parent.host == "h0"
        try:
            group = parent.fork(4, hosts=["h1", "h2"] if victim == "h1" else ["h1"])
            eventually(
                lambda: "crashing at" in log_of(local, victim) or is_stopped(pid),
                f"{victim} has failed",
            )
            assert set(group.digests()) == {digest}
            assert sums(group) == {checksum}
        finally:
            if fault == "FREEZE":  # The id of a host that has crashed may be another's by now.
                os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("fault", ["", "CRASH", "FREEZE"])
def test_a_third_host_is_sent_the_cut_by_the_first_or_else_by_the_owner(fault):
    env = {} if fault else {"COPPICE_PLANT": PATIENT}
    with LocalFleet("2GiB", 4, 1, env) as local, local.connect() as fleet:
        if fault:
            kill(local, "h1")
            local.up(env={f"COPPICE_{fault}_AT": "fleet.part_sent:2"})
        parent = fleet.create("minimal", clock="stepped", host="h0")
        parent["m0"].exec("seq 200000 > /run/hoard").check()
        checksum, pid = parent["m0"].exec(SUM).check().stdout, pid_of(local, "h1")
        eventually(lambda: counters(fleet, "h3")["environments_held"], "h3 has the environment")
        try:
            group = parent.fork(3, hosts=["h1", "h2", "h3"])
            assert set(group.digests()) == {parent.digest()}
            assert sums(group) == {checksum}
            assert counters(fleet, "h3")["relays_lost" if fault else "relayed_bytes"] > 0
        finally:
            if fault == "FREEZE":  # The id of a host that has crashed may be another's by now.
                os.kill(pid, signal.SIGCONT)
