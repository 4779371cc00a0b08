"""A host that cannot keep its clusters at pace moves some to one that can."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from outages import joined, log_of
from waiting import eventually

import coppice
from coppice.local import LocalFleet

# It computes for about a fifth of the time, until it is told to end.
BUSY = """echo >> /run/n; perl -e 'until (-e "/run/end") {
    $x += $_ for 1 .. 150000; select $u, $u, $u, .05 }'; wc -l < /run/n"""


def counter(fleet: coppice.Fleet, name: str) -> int:
    return sum(host.counters.get(name, 0) for host in fleet.hosts())


@contextmanager
def overloaded(
    bug: str,
) -> Iterator[tuple[LocalFleet, coppice.Fleet, list[coppice.Cluster], coppice.Cluster]]:
    """Clusters that were put on h0 by name, one that was not, and a new host that is empty."""
    env = {"COPPICE_PLANT": bug}
    with (
        LocalFleet("8GiB", threads=1, env=env, overcommit=100) as local,
        local.connect() as fleet,
        ThreadPoolExecutor(100) as threads,
    ):
        root = fleet.create("minimal", paused=True)
        commands = []

        def add(**placement) -> coppice.Cluster:
            [cluster] = root.fork(1, **placement)
            commands.append(threads.submit(cluster["m0"].exec, BUSY, timeout=3600))
            eventually(lambda: cluster.status().activity.account.cpu_seconds > 0.1, "it computes")
            return cluster

        # However fast this machine is, they come to need more than the host's one thread.
        named = [add(hosts=["h0"]) for _ in range(3)]
        while sum(cluster.status().activity.account.cores for cluster in named) < 1.2:
            named.append(add(hosts=["h0"]))
        free = add()
        with joined(local, "new", env=env):
            try:
                yield local, fleet, named, free
            finally:
                fleet.group([*named, free]).exec("touch /run/end", "m0")
            assert {command.result().stdout for command in commands} == {"1\n"}


def overload_and_add_a_host(bug: str = "") -> None:
    with overloaded(bug) as (_, fleet, named, free):
        eventually(
            lambda: counter(fleet, "moves_to_rebalance") > 0
            and counter(fleet, "clusters_moving") == 0,
            "it has moved what it would",
        )
        assert {fleet.get(cluster.id).host for cluster in named} == {"h0"}, "their host was named"
        assert fleet.get(free.id).host == "new"
        events = fleet.events(after_revision=1)
        moved = next(event for event in events if event.kind == "moved")
        assert (list(moved.clusters), moved.host, moved.detail) == ([free.id], "new", "from h0")


def test_it_moves_those_whose_host_was_not_named():
    overload_and_add_a_host()


def test_that_fails_if_it_moves_any():
    with pytest.raises(AssertionError, match="their host was named"):
        overload_and_add_a_host("rebalance.ignore_named_hosts")


def test_a_move_that_is_not_converging_is_given_up():
    with overloaded("move.slow_replay") as (local, fleet, _, free):
        eventually(
            lambda: counter(fleet, "moves_failed") + counter(fleet, "moves_out"), "it has tried"
        )
        assert counter(fleet, "moves_out") == 0, "the cluster was stopped for a long replay"
        eventually(lambda: "new does not gain on it" in log_of(local, "h0"), "it has said why")
        assert fleet.get(free.id).host == "h0"
