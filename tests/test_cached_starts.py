"""One process makes a cached start, whatever the hosts' clocks say, and it is its task's own."""

import dataclasses
import os
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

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


def test_a_task_never_gets_a_base_that_another_prepared(fleet):
    def preparing(word: str, fault: str) -> rl.Task:
        return with_fault(fault, prepare=lambda cluster: cluster["m0"].write("/word", word))

    for word, fault in ("a", "x"), ("b", "x"), ("b", "y"):
        assert start_of(fleet, preparing(word, fault), "/word")[1] == word
    assert len(fleet.list({"cached-start": "base"})) == 2


def test_what_a_task_reads_as_it_runs_goes_by_its_version(fleet, tmp_path):
    def reading(version: str, fault: str) -> str:
        (tmp_path / "fault").write_text(fault)
        inject = lambda c: c["m0"].write("/dial", (tmp_path / "fault").read_text())  # noqa: E731
        return start_of(fleet, dataclasses.replace(LOCK, version=version, inject=inject))[1]

    assert [reading("1", "a"), reading("1", "b"), reading("2", "c")] == ["a", "a", "c"]
    assert [reading("", "d"), reading("", "e")] == ["d", "e"]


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


OWN_TASK = """
import configparser, enum, functools, logging, operator, pathlib, re, threading
import helpers
from coppice import rl

PORTS = {"web": [80, 443]}
NAMES = {"a", "b", "c", "d"}
LOG, LOCK = logging.getLogger("mine"), threading.Lock()
Kind = enum.Enum("Kind", "SLOW FULL LOST")
SETTINGS = configparser.ConfigParser()
SETTINGS.read_string("[a]\\nb = setting")
OTHERS = [{Kind.SLOW, Kind.FULL}, SETTINGS, operator.methodcaller("called"), {"key": 0}.keys()]
OTHERS.append(re.compile("x" * 300 + "tail"))

UNRELATED = __import__("os").getpid()

def later(cluster):
    cluster.exec("ls")
    from inner import COMMAND
    return COMMAND, getattr(helpers, "by" + "_name"), OTHERS

class Problem:
    @functools.cached_property
    def place(self):
        return "here", later
    delay = 5
    def __init__(self, service):
        self.service = service
    def inject(self, cluster, path=pathlib.Path("/one")):
        LOG.info(LOCK, NAMES, PORTS, self.service, self.delay, helpers.spoil(cluster), "text")

goal = rl.Goal(rl.succeeds("true"), watch={"w": functools.partial(print, "partly")})
task = rl.Task(name="own", version="1", prompt="", inject=Problem("cart").inject, goals={"g": goal})
print(rl.start_keys.of_start(task))
"""
HELPERS = "import functools\n@functools.cache\ndef spoil(cluster): return 'deep'"
HELPERS += "\ndef by_name(): return 'looked up'"
EDITS = {
    "443": "444",
    "9999": "9998",
    "looked up": "found",
    "Kind.FULL": "Kind.LOST",
    "b = setting": "b = changed",
    '"called"': '"other"',
    '"key"': '"lock"',
    '"tail"': '"end"',
    '"here"': '"there"',
    '"d"': '"e"',
    "delay = 5": "delay = 6",
    '"cart"': '"shop"',
    "/one": "/two",
    '"text"': '"other"',
    "LOG.info": "LOG.error",
    '"true"': '"false"',
    '"partly"': '"wholly"',
    'version="1"': 'version="2"',
    "'deep'": "'deeper'",
}


def test_a_key_is_the_same_in_every_process_until_the_task_is_edited(tmp_path):
    def key(number: int, old: str, new: str) -> str:
        (folder := Path(tmp_path, str(number))).mkdir()
        for name, text in (
            ("own.py", OWN_TASK),
            ("helpers.py", HELPERS),
            ("inner.py", "COMMAND = 9999"),
        ):
            (folder / name).write_text(text.replace(old, new))
        variables = {**os.environ, "PYTHONHASHSEED": str(number)}
        return subprocess.check_output(
            [sys.executable, folder / "own.py"], env=variables, text=True
        )

    edits = [("", ""), ("", ""), ("class Problem", "# A remark.\nclass Problem"), *EDITS.items()]
    with ThreadPoolExecutor(4) as threads:
        keys = list(threads.map(key, range(len(edits)), *zip(*edits)))
    assert keys[0] == keys[1] == keys[2]
    assert len(set(keys)) == 1 + len(EDITS)


def test_a_task_that_cannot_be_read_shares_no_start():
    def task() -> rl.Task:
        faults = (word for word in "ab")
        return dataclasses.replace(LOCK, inject=lambda cluster: next(faults))

    assert rl.start_keys.of_start(task()) != rl.start_keys.of_start(task())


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
