"""A running cluster moves to another host, and its clients only wait, whatever fails meanwhile."""

import os
import random
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import pytest
from echo_server import SERVER, call, echoes
from outages import kill, log_of, pid_of
from test_fleet import Pinned, host_named
from waiting import eventually, is_stopped

import coppice
from coppice.local import LocalFleet

# On a busy machine, a sound host would now and then be passed over as one that hangs.
LENIENT = "placement.lenient"
# The cluster is given an input between the other host's last replay and the stop.
LATE = LENIENT + ",move.stop_late"
HOSTS = ["h0", "h1", "h2"]
WRONG_ANSWERS = (AssertionError, OSError, coppice.NotFound)
OWNERS_STEPS = ["reserved", "sent", "followed", "stopped", "recorded"]
RECEIVERS_STEPS = ["opened", "replayed", "arrived"]


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", hosts=len(HOSTS), threads=2, env={"COPPICE_PLANT": LENIENT}) as local:
        yield local


@contextmanager
def restarted(local: LocalFleet, host: str, **env: str) -> Iterator[None]:
    kill(local, host)
    local.up(env)
    try:
        yield
    finally:
        local.up()
        kill(local, host)
        local.up()


class Clients:
    """Commands, a stream, transfers and a connection, all at once, with every answer checked."""

    def __init__(self, cluster: coppice.Cluster, rng: random.Random) -> None:
        self._cluster, self._rng = cluster, rng
        self._done = threading.Event()
        self._rounds = [0] * 4

    @contextmanager
    def running(self) -> Iterator["Clients"]:
        self._cluster["m0"].exec(SERVER).check()
        self._process = self._cluster["m1"].start("cat")
        self._output = iter(self._process)
        steps = [self._count, self._stream, self._transfer, self._echo]
        with (
            self._cluster["m0"].forward(8000) as forward,
            call(forward.port) as self._peer,
            ThreadPoolExecutor() as threads,
        ):
            self._jobs = [threads.submit(self._repeat, *each) for each in enumerate(steps)]
            try:
                self.await_answers()
                yield self
                self.await_answers()
            finally:
                self._done.set()
            for job in self._jobs:
                job.result()

    def await_answers(self) -> None:
        """To requests that have yet to be sent."""
        wanted = [count + 2 for count in self._rounds]

        def have_come() -> bool:
            for job in filter(lambda job: job.done(), self._jobs):
                job.result()
            return all(count >= least for count, least in zip(self._rounds, wanted))

        eventually(have_come, "every client has been answered")

    def _repeat(self, index: int, step: Callable[[int], None]) -> None:
        while not self._done.wait(0.05):
            step(self._rounds[index] + 1)
            self._rounds[index] += 1

    def _count(self, count: int) -> None:
        assert self._cluster["m2"].exec("echo >> /run/n; wc -l < /run/n").stdout == f"{count}\n"

    def _stream(self, count: int) -> None:
        line, heard = b"%d\n" % count, b""
        self._process.write(line)
        while len(heard) < len(line):
            heard += next(self._output).stdout
        assert heard == line

    def _transfer(self, _: int) -> None:
        data = self._rng.randbytes(2000)
        self._cluster["m3"].write("/run/data", data)
        assert self._cluster["m3"].read("/run/data") == data

    def _echo(self, _: int) -> None:
        assert echoes(self._peer, self._rng.randbytes(2000))


def counter(fleet: coppice.Fleet, name: str) -> int:
    return sum(host.counters.get(name, 0) for host in fleet.hosts())


def refusals(local: LocalFleet) -> int:
    """How often a client has been told to ask again because of a move."""
    lines = [line for host in HOSTS for line in log_of(local, host).splitlines()]
    return sum("is moving between hosts" in line and '"forwarded":false' in line for line in lines)


def move_under_load(fleet: coppice.Fleet, rng: random.Random, *hosts: str) -> None:
    cluster = fleet.create("minimal", host="h0")
    with Clients(cluster, rng).running() as clients:
        for host in hosts:
            fleet.get(cluster.id).move(host)
            clients.await_answers()
            eventually(
                lambda: cluster.host == host, "a handle that did not ask for it has followed"
            )


def test_clients_only_wait(local, fleet, rng):
    arrived, refused = counter(fleet, "moves_in"), refusals(local)
    move_under_load(fleet, rng, "h1", "h2", "h0")
    assert (counter(fleet, "moves_in"), refusals(local)) == (arrived + 3, refused)


def test_that_fails_if_tasks_are_left_behind(local, fleet, rng):
    with restarted(local, "h1", COPPICE_PLANT=LENIENT + ",move.leave_tasks_behind"):
        with pytest.raises(WRONG_ANSWERS):
            move_under_load(fleet, rng, "h1")


def move_one_of_two(local: LocalFleet, fleet: coppice.Fleet) -> None:
    """A command that runs in both ends only after the move."""
    pair = fleet.create("minimal", host="h0").fork(2, hosts=["h0"])
    script = "echo >> /run/n; until [ -e /run/go ]; do sleep .05; done; wc -l < /run/n"
    refused = refusals(local)
    with ThreadPoolExecutor() as threads:
        running = threads.submit(pair.exec, script, "m0")
        pair.exec("until [ -e /run/n ]; do sleep .05; done", "m0")
        fleet.get(pair[0].id).move("h1")
        for cluster in pair:
            fleet.get(cluster.id)["m0"].exec("touch /run/go")
        assert [result.stdout for result in running.result()] == ["1\n"] * 2
    assert refusals(local) == refused, "the client had to ask again"


def test_a_request_follows_its_clusters_when_they_part(local, fleet):
    move_one_of_two(local, fleet)


def test_that_fails_if_the_client_must_ask_again(local, fleet):
    with restarted(local, "h0", COPPICE_PLANT=LENIENT + ",move.tell_the_client"):
        with pytest.raises(AssertionError, match="had to ask again"):
            move_one_of_two(local, fleet)


def test_it_ends_as_a_twin_that_stayed(fleet, rng):
    moved, twin = fleet.create("minimal", "stepped", host="h0").fork(2, hosts=["h0"])
    data = rng.randbytes(700_000)
    moves = [0]

    def work(cluster: coppice.Cluster, rounds: Callable[[int], bool]) -> list[object]:
        seen: list[object] = []
        cluster["m1"].start("ping -i 0.05 m2 > /run/pings")
        while rounds(len(seen)):
            cluster["m0"].write("/run/data", data)
            cluster.advance(1)
            seen.append(cluster["m0"].exec("md5sum - /run/data; date +%N", stdin="x").stdout)
        return seen

    with ThreadPoolExecutor() as threads:
        working = threads.submit(work, moved, lambda count: count < 2 or moves[0] < 3)
        while not working.done():
            fleet.get(moved.id).move(HOSTS[(moves[0] + 1) % 3])
            moves[0] += 1
    seen = working.result()
    assert work(twin, lambda count: count < len(seen)) == seen
    assert moved.digest() == twin.digest()


def test_a_check_goes_on_while_clusters_move(local, fleet):
    """It waits for those that are arriving at h1, and meanwhile others leave."""
    checked = threading.Event()

    def keep_moving(index: int, cluster: coppice.Cluster) -> None:
        while not checked.wait(0.2 * index):
            cluster.move("h0" if cluster.host == "h1" else "h1")

    with restarted(local, "h1", COPPICE_PLANT=LENIENT + ",recovery.slow_start"):
        group = fleet.create("minimal", "stepped", host="h0").fork(12, hosts=["h0"])
        with ThreadPoolExecutor(len(group)) as threads:
            moves = threads.map(keep_moving, range(len(group)), group)
            try:
                eventually(lambda: group[-1].host == "h1", "the last has begun to move")
                fleet.check()
            finally:
                checked.set()
            list(moves)
    lines = [line for host in HOSTS for line in log_of(local, host).splitlines()]
    failures = [line for line in lines if '"method":"Check"' in line and '"error"' in line]
    assert not [line for line in failures if "is moving" in line or "is on host" in line]


def test_what_cannot_be_moved_is_refused(local, fleet):
    cluster = fleet.create("minimal", paused=True, host="h0")
    digest = cluster.digest()
    with pytest.raises(coppice.NotFound, match="no host 'h9'"):
        cluster.move("h9")
    fleet.drain("h2")
    try:
        with pytest.raises(coppice.BudgetExceeded, match="drained"):
            cluster.move("h2")
    finally:
        fleet.drain("h2", undo=True)
    for _ in "once", "again":
        assert local.json("move", cluster.id[:6], "h1")["host"] == "h1"
    assert fleet.get(cluster.id).paused and cluster.digest() == digest


def test_a_move_may_take_longer_than_a_standby_may(local, fleet):
    with restarted(local, "h0", COPPICE_PLANT=LENIENT + ",standby.no_time"):
        cluster = fleet.create("minimal", "stepped", host="h0")
        cluster["m0"].exec("head -c 4M /dev/urandom > /run/noise").check()
        failed = counter(fleet, "moves_failed")
        cluster.move("h1")
        assert counter(fleet, "moves_failed") == failed


def test_a_drain_that_is_not_converging_stops_the_cluster_and_copies_it(rng):
    """Each replay on the other host takes three times as long as the cluster's own run did."""
    env = {"COPPICE_PLANT": f"{LENIENT},move.slow_replay"}
    with LocalFleet("2GiB", hosts=2, threads=2, env=env) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", host="h0")
        with Clients(cluster, rng).running():
            fleet.drain("h0")
        assert (fleet.get(cluster.id).host, counter(fleet, "moves_stopped_and_copied")) == ("h1", 1)


def test_asking_for_the_present_host_outlasts_a_move_that_is_under_way(local, fleet):
    with restarted(local, "h0", COPPICE_PLANT=LATE), ThreadPoolExecutor() as threads:
        cluster = fleet.create("minimal", "stepped", host="h0")
        away = threads.submit(fleet.get(cluster.id).move, "h1")
        eventually(lambda: counter(fleet, "clusters_moving"), "the first move has begun")
        back = threads.submit(fleet.get(cluster.id).move, "h0")
        wait([back], timeout=1)
        eventually(lambda: cluster["m0"].exec("true").ok and away.done(), "it has ended")
        back.result()
        assert fleet.get(cluster.id).host == "h0"


@contextmanager
def moving(
    local: LocalFleet, fleet: coppice.Fleet, rng: random.Random, host: str, **env: str
) -> Iterator[Clients]:
    """From h0 to h1, under load. The caller breaks something, and mends it."""

    def adoptions_from_h1() -> int:
        return sum(len(re.findall("h1 is lost. Gave [1-9]", log_of(local, h))) for h in HOSTS)

    adoptions = adoptions_from_h1()
    with restarted(local, host, **env), ThreadPoolExecutor() as threads:
        cluster = fleet.create("minimal", host="h0")
        with Clients(cluster, rng).running() as clients:
            moved = fleet.get(cluster.id)
            move = threads.submit(moved.move, "h1")
            yield clients
            move.result()
            assert moved.host == "h1", "by the move's own reply"
        # If h1 has died since, and was slow to start again, its heir has the cluster.
        owner = fleet.get(cluster.id).host
        assert owner == "h1" or adoptions_from_h1() > adoptions
        cluster.pause()
        digest = cluster.digest()
        kill(local, owner)
        local.up()
        assert cluster.digest() == digest, "the journal has the history that clients saw"


def die_at(local: LocalFleet, fleet: coppice.Fleet, rng: random.Random, step: str, bug="") -> None:
    host, point = "h0" if step in OWNERS_STEPS else "h1", f"fleet.move_{step}"
    deaths = log_of(local, host).count(point)
    with moving(local, fleet, rng, host, COPPICE_CRASH_AT=point, COPPICE_PLANT=f"{LATE},{bug}"):
        eventually(lambda: log_of(local, host).count(point) > deaths, "it has died")
        local.up()


@pytest.mark.parametrize("step", OWNERS_STEPS + RECEIVERS_STEPS)
def test_a_host_that_dies_at_any_step_loses_nothing(local, fleet, rng, step):
    die_at(local, fleet, rng, step)


def test_that_fails_if_the_cut_that_was_sent_lacks_something(local, fleet, rng):
    with pytest.raises(WRONG_ANSWERS):
        die_at(local, fleet, rng, "stopped", "host.checkpoint_without_tasks")


@contextmanager
def frozen(local: LocalFleet, host: str) -> Iterator[None]:
    """Waits until the host has frozen itself, and wakes it afterwards."""
    pid = pid_of(local, host)
    eventually(lambda: is_stopped(pid), f"{host} has frozen")
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("step", ["followed", "stopped"])
def test_an_owner_that_is_cut_off_cannot_hand_over_what_it_has_lost(local, fleet, rng, step):
    at = f"fleet.move_{step}"
    with moving(local, fleet, rng, "h0", COPPICE_FREEZE_AT=at, COPPICE_PLANT=LATE) as clients:
        with frozen(local, "h0"):
            clients.await_answers()


@pytest.mark.parametrize("lost", ["h1", "etcd"])
def test_the_others_may_die_while_the_cluster_is_stopped(local, fleet, rng, lost):
    at = "fleet.move_stopped"
    with moving(local, fleet, rng, "h0", COPPICE_FREEZE_AT=at, COPPICE_PLANT=LATE):
        with frozen(local, "h0"):
            kill(local, *(each.stem for each in local.dir.glob(f"run/{lost}*.pid")))
        local.up()


@pytest.mark.parametrize("arrival", ["the move ends", "a failover"])
def test_a_live_clock_does_not_make_up_for_a_pause_during_a_move(arrival):
    with (
        ThreadPoolExecutor() as threads,
        LocalFleet("2GiB", hosts=2, threads=1, env={"COPPICE_PLANT": LATE}) as local,
        local.connect() as fleet,
    ):
        cluster = fleet.create("minimal", host="h0")
        move = threads.submit(fleet.get(cluster.id).move, "h1")
        eventually(lambda: "holding the move" in log_of(local, "h0"), "h1 has followed it")
        cluster.pause()
        paused_at = cluster.status().moment.seconds
        time.sleep(2)
        resumed = time.monotonic()
        cluster.resume()
        if arrival == "a failover":
            kill(local, "h0")
        cluster["m0"].exec("sleep 1").check()
        move.result()
        cluster["m0"].exec("sleep 8").check()
        assert cluster.status().moment.seconds - paused_at < time.monotonic() - resumed + 0.1


def test_a_pause_that_the_last_owner_prepared_holds_on_the_next(local, fleet):
    # Or h1 would pause the cluster within a second in any case, and so hide that it had run.
    plants = f"{LENIENT},recovery.slow_start,host.no_settling_of_pauses"
    with (
        restarted(local, "h1", COPPICE_PLANT=plants),
        restarted(local, "h2", COPPICE_FREEZE_AT="fleet.pause_prepared"),
        coppice.Fleet(Pinned(local, host_named(fleet, "h2").address)) as through_h2,
        ThreadPoolExecutor() as threads,
    ):
        cluster = fleet.create("minimal", host="h0")
        pause = threads.submit(through_h2.get(cluster.id).pause)

        def wake_h2() -> bool:
            os.kill(pid_of(local, "h2"), signal.SIGCONT)
            return pause.done()

        with frozen(local, "h2"):
            cluster.move("h1")
            time.sleep(0.5)  # For h1 to be in the middle of its start.
        eventually(wake_h2, "the pause is recorded")  # If it lost its lease, it freezes again.
        pause.result()
        moment = cluster.status().moment
        time.sleep(1)
        assert cluster.status().moment == moment


def test_a_pause_that_is_recorded_during_a_recovery_holds():
    """Nobody settles it afterwards: the host that took the call is frozen before it can."""
    env = {
        "COPPICE_PLANT": f"{LENIENT},recovery.slow_start,host.no_settling_of_pauses",
        "COPPICE_FREEZE_AT": "fleet.pause_prepared,fleet.pause_recorded",
        "COPPICE_REBALANCE": "off",
    }
    with (
        LocalFleet("2GiB", hosts=2, threads=1, env=env) as local,
        local.connect() as fleet,
        coppice.Fleet(Pinned(local, host_named(fleet, "h0").address)) as through_h0,
        coppice.Fleet(Pinned(local, host_named(fleet, "h1").address)) as through_h1,
        ThreadPoolExecutor() as threads,
    ):
        cluster = through_h0.create("minimal", host="h0")
        cluster["m0"].exec("true").check()
        engine_pid = host_named(fleet, "h0").engine_pid
        pause = threads.submit(through_h1.get(cluster.id).pause)

        def wake_h1_unless(is_done: bool) -> bool:
            if not is_done:
                os.kill(pid_of(local, "h1"), signal.SIGCONT)
            return is_done

        try:
            with frozen(local, "h1"):
                os.kill(engine_pid, signal.SIGKILL)
                eventually(
                    lambda: f" s of {cluster.id} in " in log_of(local, "h0"), "it is replayed"
                )
            eventually(lambda: wake_h1_unless(through_h0.get(cluster.id).paused), "it is recorded")
            digest = cluster.digest()
            time.sleep(0.5)
            assert cluster.digest() == digest
        finally:
            eventually(lambda: wake_h1_unless(pause.done()), "the pause is answered")
        pause.result()
