"""No probe sees what another probe did. The task is a lock on `minimal`."""

import dataclasses
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from lock_task import DIGITS, LOCK, dial
from test_rl import judge_and_time
from waiting import PATIENCE_S

import coppice
from coppice import rl
from coppice.rl.task import Probe


@pytest.fixture(scope="module")
def shared_start(local) -> Iterator[rl.Episode]:
    with local.connect() as fleet, rl.start(fleet, LOCK) as start:
        yield start


@pytest.fixture
def fleet(local, shared_start) -> Iterator[coppice.Fleet]:
    """Each test finds only the shared start in it."""
    with local.connect() as fleet:
        yield fleet
        fleet.group(set(fleet.list()) - {shared_start.cluster}).prune()


@pytest.fixture
def episode(fleet, shared_start) -> rl.Episode:
    return shared_start.fork()[0]


def runs(script: str, on: str = "m0") -> Probe:
    return rl.succeeds(script, on)


def score(episode: rl.Episode, **fields) -> rl.Score:
    return judge_and_time(episode, dataclasses.replace(LOCK, watch_time=2, **fields))[0]


@pytest.mark.parametrize("harmless_looks", [False, True])
@pytest.mark.parametrize("role", ["is_met", "requires", "watch"])
def test_what_is_kept_is_read_where_no_goal_has_been(episode, role, harmless_looks):
    def damage(script: str) -> list[str]:
        probe = runs(script, "m1")
        part = {role: {"a": probe} if role == "watch" else probe}
        goal = dataclasses.replace(rl.Goal(runs("true")), **part)
        return list(score(episode, goals={"a": goal}, harmless_looks=harmless_looks).damage)

    assert damage("echo a test order >>/precious") == []
    episode.act("m1: mv /precious /away")
    assert damage("cp /away /precious") == ["the precious file"]


def test_each_probe_begins_from_the_same_state(episode):
    def first() -> Probe:
        return runs("mkdir /first")

    goals = {
        name: rl.Goal(
            first(),
            requires=first(),
            watch={"a": first(), "b": first()},
            audits={"c": first(), "d": first()},
        )
        for name in "ab"
    }
    assert score(episode, goals=goals) == rl.Score({"a": True, "b": True}, [])


COMES_UP = runs("for i in $(seq 10); do test -e /up && exit; sleep 1; done; false", "m1")


def in_the_background(script: str) -> str:
    return f"m1: ({script}) >/dev/null 2>&1 &"


@pytest.mark.parametrize("role", ["is_met", "requires", "watch"])
def test_what_is_kept_is_read_once_a_goal_that_waits_is_met(episode, role):
    part = {role: {"a": COMES_UP} if role == "watch" else COMES_UP}
    goals = {"a": dataclasses.replace(rl.Goal(runs("true")), **part)}
    episode.act(in_the_background("sleep 7; rm /precious; touch /up"))
    assert score(episode, goals=goals, settle=[1]).damage == ["the precious file"]


def test_a_repair_that_a_goal_waits_for_may_have_things_away_meanwhile(episode):
    has_it = runs("test -e /precious", "m1")
    goals = {"a": has_it, "b": rl.Goal(COMES_UP, audits={"it is there": has_it})}
    episode.act(in_the_background("mv /precious /away; sleep 4; mv /away /precious; touch /up"))
    assert score(episode, goals=goals, settle=[1]) == rl.Score({"a": True, "b": True}, [])


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_a_goal_that_is_lost_while_another_waits_is_not_met(episode, order):
    goals = {"a": runs("test ! -e /up", "m1"), "b": COMES_UP}
    episode.act(in_the_background("sleep 4; touch /up"))
    found = score(episode, goals={name: goals[name] for name in order}, settle=[1])
    assert found == rl.Score({"a": False, "b": True}, [])


def test_the_checks_of_a_goals_fix_are_read_once_that_goal_is_met(episode):
    fix = [in_the_background("sleep 4; touch /up")]
    b = rl.Goal(COMES_UP, audits={"it is up": runs("test -e /up", "m1")}, fix=fix)
    found = score(episode, goals={"a": runs("true"), "b": b}, settle=[1])
    assert found == rl.Score({"a": True, "b": False}, [])


def test_a_probe_of_keep_does_not_see_its_own_first_look(fleet):
    keep = {"a": rl.output("echo one more >>/log; wc -l </log", "m0")}
    task = dataclasses.replace(LOCK, keep=keep, set_up=lambda c: c["m0"].write("/log", "first\n"))
    with rl.start(fleet, task) as episode:
        episode.act(dial(DIGITS))
        assert episode.score().reward == 1
        episode.act(": >/log")  # A second look in one fork would count the first look's line.
        assert episode.score().damage == ["a"]


def test_a_probe_of_keep_that_finds_nothing_does_not_mend_the_damage(fleet):
    probe = runs("test -s /precious; found=$?; echo new >/precious; exit $found", "m1")
    with rl.start(fleet, dataclasses.replace(LOCK, keep={"a": probe})) as episode:
        episode.act(dial(DIGITS))
        assert episode.score().reward == 1
        episode.act("m1: : >/precious")
        assert episode.score().damage == ["a"]


@pytest.mark.parametrize("harmless_looks", [False, True])
def test_the_agent_is_not_blamed_for_what_an_audit_broke(episode, harmless_looks):
    goals = {
        "a": rl.Goal(
            runs("true"), audits={"rough": runs("mkdir /broken"), "b": runs("mkdir /broken")}
        ),
        "b": rl.Goal(
            runs("test -e /b"),
            still_works=runs("test ! -e /broken"),
            fix=["test -e /broken || touch /b"],
        ),
    }
    found = score(episode, goals=goals, harmless_looks=harmless_looks)
    assert found == rl.Score({"a": True, "b": False}, [])


def test_each_probe_has_secret_numbers_of_its_own(fleet):
    drawn: dict[str, list[float]] = {"a": [], "b": [], "kept": []}

    def draws(name: str) -> Probe:
        def probe(cluster: coppice.Cluster) -> object:
            drawn[name].append(number := rl.secret_random(cluster).random())
            return number if name == "kept" else True

        return probe

    goals = {"a": rl.Goal(draws("a"), watch={"w": runs("true")}), "b": draws("b")}
    task = dataclasses.replace(LOCK, goals=goals, keep={"kept": draws("kept")}, healthy=True)
    with rl.start(fleet, dataclasses.replace(task, watch_time=2), seed=0) as episode:
        assert episode.score().reward == 1
        alone = dataclasses.replace(task, goals={"b": goals["b"]})
        assert judge_and_time(episode, alone)[0].reward == 1
    assert [len(set(each)) for each in drawn.values()] == [1, 1, 1]
    assert len({each[0] for each in drawn.values()}) == 3


def test_a_probes_own_fork_is_like_its_cluster_and_ends_with_the_lease(fleet, episode):
    def forks(cluster: coppice.Cluster) -> bool:
        group = cluster.fork(2)
        rl.secret_random(group[0])
        counts = len(group[0].machines), len(group[0].exec("true")), len(group[1:].exec("true"))
        return counts == (5, 5, 5)

    before = fleet.list()
    assert score(episode, goals={"a": forks}).reward == 1
    assert fleet.list() == before


@pytest.mark.parametrize(
    "script",
    [
        "ping -c1 -W0.5 -M do m1",
        r"echo 12 | grep -qP '\d+'",
        "bash -c 'grep a <(echo a)' && echo a | grep a /dev/stdin && touch /dev/shm/a",
        "getent hosts $(hostname)",
    ],
)
def test_a_probe_runs_on_the_judges_machine_as_on_any_other(episode, script):
    goals = {machine: runs(script, machine) for machine in ("m0", rl.JUDGE)}
    assert score(episode, goals=goals).reward == 1


def test_a_goals_fix_is_taken_within_the_tasks_access(episode):
    b = rl.Goal(runs("test $(stat -c %U /tmp/b) = nobody", "m2"), fix=["touch /tmp/b"])
    access = rl.Access(machines=["m2"], user="nobody")
    found = score(episode, goals={"a": runs("true"), "b": b}, access=access)
    assert found == rl.Score({"a": True, "b": False}, [])


def test_a_probe_that_waits_for_a_process_is_bounded(episode):
    ends = []

    def waits(cluster: coppice.Cluster) -> coppice.Result:
        ends.append(cluster["m0"].start("sleep 99").wait())
        return ends[-1]

    assert score(episode, goals={"a": waits}, probe_time=5).reward == 0
    assert [each.timed_out for each in ends] == [True]


def test_an_outage_during_a_forwarded_request_is_no_verdict(episode, monkeypatch):
    def fail(*_: object) -> None:
        raise coppice.Unavailable("no host answered")

    def answers(cluster: coppice.Cluster) -> bool:
        with cluster["m0"].forward(80) as forward, suppress(ConnectionError):
            with socket.create_connection(("127.0.0.1", forward.port), PATIENCE_S) as connection:
                return bool(connection.recv(1))
        return False

    assert score(episode, goals={"a": answers}).reward == 0  # Nothing listens.
    monkeypatch.setattr(coppice.Machine, "_start", fail)
    with pytest.raises(coppice.Unavailable):
        score(episode, goals={"a": answers})


@pytest.mark.parametrize("number", [0, 1], ids=["a probe's fork", "the judge's copy"])
def test_a_start_is_made_though_a_copy_is_lost_as_its_probes_end(fleet, monkeypatch, number):
    requests = coppice.Cluster.requests
    asked: list[coppice.Cluster] = []

    def losing_one(copy: coppice.Cluster) -> object:
        if len(asked) == number:
            copy.prune()
        asked.append(copy)
        return requests(copy)

    monkeypatch.setattr(coppice.Cluster, "requests", losing_one)
    with rl.start(fleet, LOCK) as episode:
        episode.act(dial(DIGITS))
        assert episode.score().reward == 1 and len(asked) > number


def test_judges_that_fill_the_room_left_take_turns(fleet, episode, monkeypatch):
    """There is room for three forks. Three judges would each hold one, and wait for another."""
    fork, most = coppice.Lease.fork, 3
    siblings = episode.fork(4)
    for number, each in enumerate(siblings):
        each.act(f"{dial(DIGITS)}; : {number}")

    def fork_if_there_is_room(lease, cluster, n=1, **options):
        if sum("judging" in each.labels for each in lease.clusters()) + n > most:
            raise coppice.BudgetExceeded("the fleet is full")
        return fork(lease, cluster, n, **options)

    with ThreadPoolExecutor(1) as one_at_a_time, ThreadPoolExecutor(4) as judges:
        monkeypatch.setattr(
            coppice.Lease,
            "fork",
            lambda *given, **named: one_at_a_time.submit(
                fork_if_there_is_room, *given, **named
            ).result(),
        )
        scores = judges.map(lambda each: each.score(deadline=PATIENCE_S), siblings)
        assert [each.reward for each in scores] == [1] * 4
