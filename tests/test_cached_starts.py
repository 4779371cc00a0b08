"""One process makes a cached start, whatever the hosts' clocks say."""

import dataclasses
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from lock_task import LOCK
from waiting import eventually

import coppice
from coppice import rl
from coppice.blocking.connection import Connection


@pytest.fixture
def later_looks_earlier(monkeypatch) -> None:
    """As if each cluster were made by a host whose clock is further behind."""
    list_clusters = coppice.Fleet.list

    def skewed(fleet: coppice.Fleet, labels=None) -> coppice.Group:
        found = list(list_clusters(fleet, labels))
        for each in found:
            each._record.created_us *= -1
        return fleet.group(reversed(found))

    monkeypatch.setattr(coppice.Fleet, "list", skewed)


def seed_of(fleet: coppice.Fleet, **options) -> int:
    with rl.start(fleet, "lock", cache=True, **options) as episode:
        return episode.seed


@pytest.mark.parametrize("attempt", range(3))  # Ids are random, and their order matters.
def test_latecomers_wait_for_a_start_that_is_being_made(
    fleet, later_looks_earlier, monkeypatch, attempt
):
    """All find nothing, but only the first has created its cluster when it begins to set up."""
    made: list[str] = []
    late: list[coppice.Cluster] = []
    create, found_nothing = coppice.Lease.create, threading.Barrier(3)

    def create_in_turn(*arguments, **options) -> coppice.Cluster:
        if found_nothing.wait(120) == 0:
            return create(*arguments, **options)
        eventually(lambda: made, "the first has begun")
        late.append(cluster := create(*arguments, **options))
        return cluster

    def set_up(cluster: coppice.Cluster) -> None:
        made.append(cluster.id)
        eventually(lambda: len(late) == 2, "the others have come")
        LOCK.set_up(cluster)

    monkeypatch.setattr(coppice.Lease, "create", create_in_turn)
    monkeypatch.setitem(rl.TASKS, "lock", dataclasses.replace(LOCK, set_up=set_up))
    with ThreadPoolExecutor(3) as threads:
        seeds = set(threads.map(seed_of, [fleet] * 3))
    assert len(made) == len(seeds) == 1
    assert [each.id for each in fleet.list()] == made


def test_a_start_with_a_seed_does_not_part_those_without(fleet, later_looks_earlier, monkeypatch):
    monkeypatch.setitem(rl.TASKS, "lock", LOCK)
    secret = seed_of(fleet)
    assert (seed_of(fleet, seed=7), seed_of(fleet), seed_of(fleet, seed=secret)) == (
        7,
        secret,
        secret,
    )
    assert len(fleet.list()) == 2


def test_a_local_folder_does_not_replace_a_bundled_tasks_environment(fleet, monkeypatch, tmp_path):
    monkeypatch.setitem(rl.TASKS, "lock", LOCK)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "minimal").mkdir()
    (tmp_path / "minimal/environment.toml").write_text("not even TOML")
    assert seed_of(fleet, seed=7) == 7


@pytest.mark.parametrize("first_unanswered", ["create", "Exec"])
def test_a_start_that_an_outage_left_half_made_holds_up_no_other(
    fleet, monkeypatch, first_unanswered
):
    monkeypatch.setitem(rl.TASKS, "lock", LOCK)
    monkeypatch.setattr(coppice.lease, "_RENEWALS_PER_TTL", 5000)
    with coppice.Lease(fleet, 1000) as lease:
        with outage_from(first_unanswered), pytest.raises(coppice.Unavailable):
            rl.Episode.begin(lease, "lock", cache=True)
        eventually(lambda: fleet.list() == [], "the half-made start has gone")
        episode = rl.Episode.begin(lease, "lock", cache=True)
        [kept] = episode.fork()
        with outage_from("Prune"), pytest.raises(coppice.Unavailable):
            episode.close()
        eventually(lambda: lease.clusters() == [kept.cluster], "the closed episode has gone")


@contextmanager
def outage_from(first_unanswered: str) -> Iterator[None]:
    """From the first call of that method on, each call fails. A create happens all the same."""
    call, create, has_begun = Connection.call, coppice.Fleet.create, threading.Event()

    def fail(method: str) -> None:
        if method == first_unanswered or has_begun.is_set():
            has_begun.set()
            raise coppice.Unavailable("no host answered")

    def refuse(connection, method, *rest):
        fail(method)
        return call(connection, method, *rest)

    def lose_the_answer(*arguments, **options):
        made = create(*arguments, **options)
        fail("create")
        return made

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Connection, "call", refuse)
        patch.setattr(coppice.Fleet, "create", lose_the_answer)
        yield
