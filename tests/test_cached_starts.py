"""One process makes a cached start, whatever the hosts' clocks say, and it is its task's own."""

import dataclasses
import json
import os
import shutil
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from lock_task import DIGITS, LOCK, dial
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
    monkeypatch.setitem(rl.catalog._FIXED, "lock", LOCK)
    monkeypatch.chdir(tmp_path)
    (tmp_path / "minimal").mkdir()
    (tmp_path / "minimal/environment.toml").write_text("not even TOML")
    assert seed_of(fleet, seed=7) == 7


def with_fault(fault: str, **fields) -> rl.Task:
    return dataclasses.replace(LOCK, inject=lambda c: c["m0"].write("/dial", fault), **fields)


def start_of(fleet: coppice.Fleet, task: rl.Task | str, path: str = "/dial") -> tuple[str, str]:
    """The cached cluster's id, and what it has in a file."""
    with rl.start(fleet, task, cache=True) as episode:
        return episode.cluster.parent_id or "", episode.cluster["m0"].read(path).decode()


@pytest.mark.parametrize("version", ["", "1"])
def test_a_task_never_gets_the_start_of_another_with_its_name(fleet, monkeypatch, version):
    for fault in "first", "second":
        monkeypatch.setitem(rl.TASKS, "lock", with_fault(fault, version=version))
        cached, found = start_of(fleet, "lock")
        assert (found, start_of(fleet, "lock")[0]) == (fault, cached)


def test_a_base_is_shared_only_by_a_tasks_seeds_and_by_a_family(fleet):
    prepared = []

    def prepare(cluster: coppice.Cluster) -> None:
        prepared.append(word)
        cluster["m0"].write("/word", word)

    for word in "ab":  # The function is the same, and what it reads is not.
        task = with_fault("x", prepare=prepare)
        assert start_of(fleet, task, "/word")[1] == word
        with rl.start(fleet, task, seed=7, cache=True):
            pass
    for seed, fault in enumerate("xy"):
        member = rl.catalog.as_named(with_fault(fault, prepare=prepare), f"mine:family:{seed}")
        assert start_of(fleet, member)[1] == fault
    assert prepared == ["a", "b", "b"]


@pytest.mark.parametrize("version", ["", "1"])
def test_a_goal_has_what_inject_noted_for_it(fleet, version):
    def made_anew() -> rl.Task:
        """As another process would make it."""
        waiting: list[str] = []

        def inject(cluster: coppice.Cluster) -> None:
            waiting.extend(cluster["m0"].exec("mkdir /sent; echo a b").stdout.split())

        def all_are_sent(cluster: coppice.Cluster) -> bool:
            return set(waiting) <= set(cluster["m0"].exec("ls /sent").stdout.split())

        return dataclasses.replace(LOCK, version=version, inject=inject, goals={"a": all_are_sent})

    with rl.start(fleet, made_anew(), seed=1, cache=True) as first:
        with rl.start(fleet, made_anew(), seed=1, cache=True) as second:
            assert first.cluster.digest() == second.cluster.digest()
            assert first.score().reward == second.score().reward == 0
        attached = rl.attach(fleet, first.id, made_anew())
        assert attached.score().reward == 0
        attached.act("touch /sent/a /sent/b")
        assert attached.score().reward == 1


def test_episodes_with_no_seed_stay_siblings_when_their_start_is_pruned(fleet):
    task, digests = with_fault("x"), set()
    for _ in range(2):
        with rl.start(fleet, task, cache=True) as episode:
            digests.add(episode.cluster.digest())
        fleet.list().prune()
    assert len(digests) == 1


def test_an_attached_episode_is_not_judged_by_the_baseline_of_an_edited_probe(fleet):
    def keeping(program: str, name: str = "the precious file") -> rl.Task:
        return dataclasses.replace(LOCK, keep={name: rl.output(f"{program} /precious", "m1")})

    with rl.start(fleet, keeping("wc -c")) as winner:
        winner.act(dial(DIGITS))
        with pytest.raises(coppice.InvalidRequest, match="precious file.*as it was then"):
            rl.attach(fleet, winner.id, keeping("md5sum")).score()
        with pytest.raises(coppice.InvalidRequest, match="more.*as it was then"):
            rl.attach(fleet, winner.id, keeping("wc -c", "more"))
        winner.act("m1: echo >/precious")
        assert rl.attach(fleet, winner.id, keeping("wc -c")).score().damage == ["the precious file"]


def test_an_edit_to_the_environment_makes_a_new_start(fleet, tmp_path):
    (folder := tmp_path / "own").mkdir()
    (folder / "environment.toml").write_text(
        """base = "minimal"
           files = [{from = "inside", to = "/inside"}, {pack = "../outside", to = "/outside"}]"""
    )
    task = dataclasses.replace(LOCK, environment=str(folder))
    paths = {"/inside": folder / "inside", "/outside": tmp_path / "outside"}
    for path in paths.values():
        path.write_text("old")
    cached, _ = start_of(fleet, task)
    (folder / "training.log").write_text("The environment does not name this.")
    assert start_of(fleet, task)[0] == cached
    for inside, path in paths.items():
        path.write_text("new")
        assert start_of(fleet, task, inside)[1] == "new"


def test_a_folder_that_is_built_again_makes_a_new_start(local, fleet, tmp_path):
    (folder := tmp_path / "own").mkdir()
    (folder / "environment.toml").write_text(
        'base = "minimal"\nfiles = [{pack = "inside", to = "/inside"}]'
    )
    task = dataclasses.replace(LOCK, environment=str(tmp_path / "built"))
    for text in "old", "new":
        (folder / "inside").write_text(text)
        shutil.rmtree(tmp_path / "built", ignore_errors=True)
        assert local.run("build", folder, tmp_path / "built").returncode == 0
        assert start_of(fleet, task, "/inside")[1] == text


NOTICES_EDITS = """
import json, sys, mine
from coppice.rl import task_sources
if sys.argv[1:]:
    print(*task_sources.edited(json.loads(sys.argv[1])))
else:
    mine.later()
    print(json.dumps(task_sources.snapshot(["mine:task"])))
"""


def test_an_edit_to_any_module_of_the_users_is_noticed_in_any_locale(tmp_path):
    def run(*arguments: str) -> str:
        ascii_only = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
        command = [sys.executable, "-B", "-c", NOTICES_EDITS, *arguments]
        return subprocess.check_output(
            command, cwd=tmp_path, env=os.environ | ascii_only, text=True
        )

    (tmp_path / "mine.py").write_text("import json, grpc\ndef later(): import settings")
    (tmp_path / "settings.py").write_text("PORT = 80")
    recorded = run()
    assert set(json.loads(recorded)) == {"coppice", "mine", "settings"}
    assert run(recorded).split() == []
    (tmp_path / "settings.py").write_text("PORT = 81")
    assert run(recorded).split() == ["settings"]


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
