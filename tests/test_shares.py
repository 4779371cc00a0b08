"""Quotas of cores and memory, and the division of a busy fleet among its users."""

import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

import pytest
from command import output
from waiting import PATIENCE_S, eventually

import coppice
from coppice import Overloaded, QuotaExceeded
from coppice.local import LocalFleet

MIB = 1 << 20
SPIN = "while :; do :; done"
LONG_S = 10 * PATIENCE_S


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", hosts=2, threads=1) as local:
        yield local


@pytest.fixture
def add_user(local, fleet, tmp_path):
    with ExitStack() as stack:

        def add(name: str, *options: str) -> coppice.Fleet:
            local.json("user", "add", name, f"--out={tmp_path / name}", *options)
            return stack.enter_context(coppice.connect(tmp_path / name, patience=PATIENCE_S))

        yield add


@pytest.fixture
def threads(fleet) -> Iterator[ThreadPoolExecutor]:
    """For calls that end only when their clusters are pruned."""
    with ThreadPoolExecutor(4) as pool:
        yield pool
        fleet.list().prune(recursive=True, missing_ok=True)


def use_of(local: LocalFleet, name: str) -> dict[str, Any]:
    return next(each for each in local.json("user", "list") if each["name"] == name)


def test_a_fork_or_a_resumption_beyond_a_quota_is_refused_whole_and_says_which(local, add_user):
    ada = add_user("ada", "--memory=1GiB")
    base = ada.create("minimal", "stepped")
    with pytest.raises(QuotaExceeded, match="memory for ada is 1 GiB, .* would add 1.2 GiB"):
        base.fork(30)  # Each counts as the 40 MiB that its host reserves.
    paused = base.fork(30, paused=True, hosts=["h0", "h1"])
    with pytest.raises(QuotaExceeded, match="memory"):
        paused.resume()
    assert [each.paused for each in ada.list()] == [False] + [True] * 30

    local.json("user", "set", "ada", "--memory=unlimited", "--cores=2.5")
    with pytest.raises(QuotaExceeded, match="cores for ada is 2.5, .* would add 3. "):
        base.fork(30, wait=LONG_S)  # And as a tenth of a core, until it has been measured.
    with pytest.raises(QuotaExceeded, match="cores"):
        paused.resume()
    ada.group(list(paused)[:10]).resume()

    local.json("user", "set", "ada", "--cores=0")
    with pytest.raises(QuotaExceeded, match="cores"):
        ada.create("minimal", "live")
    assert base.fork(1)[0]["m0"].exec("true").ok, "a judge gets its copy"
    assert len(ada.list()) == 32


def test_a_cluster_is_charged_what_it_comes_to_use(local, add_user, threads, tmp_path):
    bob = add_user("bob", "--memory=100MiB", "--share=2")
    cluster = bob.create("minimal", "stepped")
    events = bob.events()
    cluster["m0"].exec("head -c 150M /dev/zero | tr '\\0' x >/dev/shm/large").check()
    eventually(lambda: use_of(local, "bob")["memory_bytes"] > 100 * MIB, "that is charged")
    with pytest.raises(QuotaExceeded, match="memory"):
        cluster.fork(1, paused=True)
    cluster.fork(1).prune()  # A judge still gets its copy.
    threads.submit(cluster["m0"].exec, SPIN)
    eventually(lambda: use_of(local, "bob")["cores"] > 0, "its CPU is charged")

    row = r"\nbob +1 +[0-9.]+ +[0-9.]+ MiB of 100 MiB +2 "
    assert re.search(row, seen := output(local, "status")) and "(administrator)" in seen
    assert re.search(row, seen := output(local, "status", f"--dir={tmp_path / 'bob'}"))
    assert "(administrator)" not in seen and "\nada " not in seen
    metrics = output(local, "metrics")
    assert 'coppice_user_clusters{user="bob"} 1\n' in metrics
    assert f'coppice_user_quota_memory_bytes{{user="bob"}} {100 * MIB}\n' in metrics

    cluster.prune()
    use = use_of(local, "bob")
    assert (use["cores"], use["memory_bytes"]) == (0, 0)
    kinds = [next(events).kind for _ in range(3)]
    assert kinds == ["forked", "pruned", "pruned"], "a new charge is no event"


def test_threads_go_to_users_by_their_shares_and_not_by_their_clusters(add_user, threads):
    many = add_user("many").create("minimal", "stepped", host="h0").fork(8, hosts=["h0"])
    one = add_user("one", "--share=3").create("minimal", "stepped", host="h0").fork(1, hosts=["h0"])

    def cpu_seconds(group: coppice.Group) -> float:
        return sum(each.status().activity.account.cpu_seconds for each in group)

    threads.submit(many.exec, SPIN, "m0")
    eventually(lambda: cpu_seconds(many) > 0.5, "they are busy")
    threads.submit(one.exec, SPIN, "m0")
    eventually(lambda: cpu_seconds(one) > 0.5, "it is busy")
    before = cpu_seconds(many), cpu_seconds(one)

    def is_divided() -> bool:
        had_by_many, had_by_one = cpu_seconds(many) - before[0], cpu_seconds(one) - before[1]
        return had_by_one > 3 and 2 * had_by_many < had_by_one < 6 * had_by_many

    eventually(is_divided, "the one has had about three times as much as the eight")


def test_a_user_within_its_share_passes_the_queue_and_is_admitted_to_full_hosts(
    fleet, add_user, threads
):
    def counters(name: str) -> list[int]:
        return [host.counters.get(name, 0) for host in fleet.hosts()]

    flooder, modest = add_user("flooder"), add_user("modest", "--share=20")
    parents = [modest.create("minimal", "stepped", host=host) for host in ("h0", "h1")]
    cheap = flooder.create("minimal", "stepped", host="h0")
    # Resuming is not subject to admission, so these overfill the hosts.
    busy = cheap.fork(16, clock="live", paused=True, hosts=["h0", "h1"])
    busy.resume()
    threads.submit(busy.exec, SPIN, "m0")
    eventually(lambda: min(counters("claimed_millicores")) > 2000, "both hosts are full")
    waiting = threads.submit(cheap.fork, 1, clock="live", wait=LONG_S)
    eventually(lambda: counters("other_fork_queues")[1], "h1 has heard that it waits at h0")

    for parent in parents:
        [copy] = parent.fork(1, clock="live")
        assert copy["m1"].exec("hostname").stdout == "m1\n"
        copy.prune()
    with pytest.raises(Overloaded, match="1 earlier fork is waiting"):
        cheap.fork(1, clock="live")
    busy.prune()
    assert len(waiting.result()) == 1
