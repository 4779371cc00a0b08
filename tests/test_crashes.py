"""Whenever a host dies, what its clients saw keeps every promise of history/checker.py."""

import json
import os
import random
import re
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import probe
import pytest
from history import checker, record
from history.client import Client
from history.load import Load, audit
from waiting import children_of, eventually, running

import coppice
from coppice.local import LocalFleet

FAULT_POINTS = sorted(
    {
        name
        for source in (Path(__file__).parents[1] / "src").rglob("*.cc")
        if not source.name.endswith("_test.cc")
        for name in re.findall(r'FaultPoint\("([^"]+)"\)', source.read_text())
        if not name.startswith("fleet.")  # These take several hosts: see test_fleet.py.
        if not name.startswith(("backup.", "restore.", "export."))  # See test_backup.py.
        if not name.startswith("cold.")  # These take an object store: see test_cold.py.
    }
)
SPILL_POINTS = [name for name in FAULT_POINTS if name.startswith("spill.")]


class Trial:
    """A fleet under load, and the ways to hurt it."""

    def __init__(self, local: LocalFleet, recorder: record.Recorder, client: Client, load: Load):
        self.local = local
        self.recorder = recorder
        self.client = client
        self.load = load

    def pids(self, *victims: str) -> list[int]:
        status = json.loads(self.local.run("status", "--json").stdout)  # It fails if one is down.
        daemons = [host["pid"] for host in status["hosts"] if host.get("pid")]
        pids = {
            "daemon": daemons,
            "engine": [engine for daemon in daemons for engine in children_of(daemon)],
            "etcd": [member["pid"] for member in status["etcd"] if member.get("pid")],
        }
        return [pid for victim in victims for pid in pids[victim]]

    def kill(self, pids: list[int]) -> None:
        self.recorder.note(f"kill {pids}")
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        eventually(lambda: not any(map(running, pids)), f"{pids} died")

    def crash_at_random(self, fault: str, rng: random.Random) -> None:
        # Some come so soon that they interrupt the recovery from the last.
        if rng.random() < 0.7:
            self.await_answers(rng.randint(1, 60))
        time.sleep(rng.uniform(0, 0.1))
        if fault == "unsaved":
            # All that the daemon sends to etcd meanwhile is lost, as in a power loss.
            doomed = self.pids("daemon", "etcd")
            for member in self.pids("etcd"):
                os.kill(member, signal.SIGSTOP)
            time.sleep(rng.uniform(0, 0.3))
            self.kill(doomed)
        else:
            self.kill(self.pids(*fault.split("+")))
        self.local.up()

    def await_answers(self, count: int) -> None:
        goal = self.load.answers + count
        eventually(lambda: self.load.answers >= goal, f"clients got {count} more answers")

    def crash_at(self, point: str, nth: int) -> None:
        """Restarts the host so that it dies on reaching the point, and then restarts it again."""
        with open(self.local.dir / "logs/h0.log", errors="replace") as log:
            self.kill(self.pids("daemon"))
            log.seek(0, os.SEEK_END)
            self.recorder.note(f"crash at {point}:{nth}")
            # It may die before it serves, and then `up` fails.
            self.local.run("up", env={"COPPICE_CRASH_AT": f"{point}:{nth}"})
            news = ""

            def crashed() -> bool:
                nonlocal news
                news += log.read()
                return f"crashing at fault point {point}" in news

            eventually(crashed, f"the host reached {point}")
        self.kill(self.pids("daemon"))
        self.local.up()


def assert_nothing_is_left(fleet: coppice.Fleet, before: coppice.Host) -> None:
    """An empty host holds no page in memory, and only its environment on disk."""
    assert fleet.check().problems == []

    def empty() -> bool:
        [host] = fleet.hosts()
        held = host.cluster_count, host.reserved_bytes, host.counters["pool_bytes"]
        return not any(held) and host.counters["store_blobs"] <= before.counters["store_blobs"]

    eventually(empty, "the host holds nothing but its environment")


@contextmanager
def trial(local: LocalFleet, history: Path, rng: random.Random) -> Iterator[Trial]:
    with local.connect() as fleet:
        fleet.create("minimal", paused=True).prune()
        [before] = fleet.hosts()
        recorder = record.Recorder(history)
        client = Client(fleet, recorder)
        try:
            with Load(client, "minimal", rng.getrandbits(32)) as load:
                trial = Trial(local, recorder, client, load)
                try:
                    trial.await_answers(30)
                    yield trial
                    trial.await_answers(30)
                finally:
                    local.up()
            audit(client, history)
        finally:
            calls = record.read(history)
            broken = checker.broken_promises(calls)
            print(checker.report(calls, broken))
            fleet.list().prune(force=True, missing_ok=True)
            assert not broken, f"promises were broken: see {history}"

        assert all(call.ok or call.error for call in calls), "a client gave up"
        assert_nothing_is_left(fleet, before)
        # The only crashes were ours.
        log = (local.dir / "logs/h0.log").read_text(errors="replace")
        assert not re.findall(".*(?:invariant broken|ended by SIG(?!KILL)).*", log)


@pytest.mark.parametrize("point", [name for name in FAULT_POINTS if name not in SPILL_POINTS])
def test_a_crash_at_a_named_point(local, point, rng, tmp_path, long):
    with trial(local, tmp_path / "history", rng) as fleet:
        for nth in (1, 2, 3) if long else (1,):
            fleet.crash_at(point, nth)


@pytest.mark.parametrize("point", SPILL_POINTS)
def test_a_crash_while_spilling(point, rng, tmp_path, long):
    with LocalFleet("1GiB") as local, local.connect() as connection:
        hog = connection.create("minimal")
        probe.install(hog)
        with trial(local, tmp_path / "history", rng) as fleet:
            hog["m0"].exec("probe memory 1200 &")
            for nth in (1, 2, 3) if long else (1,):
                fleet.crash_at(point, nth)
            hog.prune()


@pytest.mark.parametrize("fault", ["daemon", "engine", "etcd", "daemon+etcd", "unsaved"])
def test_crashes_at_random_moments(local, fault, rng, tmp_path, long):
    """With --long, this makes 1,000 in all."""
    for round in range(8 if long else 1):
        with trial(local, tmp_path / f"history-{round}", rng) as fleet:
            for _ in range(25 if long else 6):
                fleet.crash_at_random(fault, rng)


@pytest.mark.parametrize("bug", ["host.answer_before_journal", "host.forget_request_id"])
def test_that_check_fails_when_a_bug_is_planted(bug, rng, tmp_path):
    with LocalFleet("16GiB", env={"COPPICE_PLANT": bug}) as local:
        with pytest.raises(AssertionError, match="promises were broken"):
            for round in range(4):  # A crash has to strike while the bug matters.
                with trial(local, tmp_path / f"history-{round}", rng) as fleet:
                    for _ in range(6):
                        fleet.await_answers(30)
                        fleet.crash_at_random("unsaved", rng)
