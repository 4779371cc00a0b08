"""Episodes, rollouts, the beam search and leases."""

import dataclasses
import itertools
import logging
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress

import pytest
from lock_task import DIGITS, LOCK, dial
from waiting import PATIENCE_S, eventually

import coppice
from coppice import deadlines, rl
from coppice.local import LocalFleet


@pytest.fixture
def start(fleet) -> Iterator[rl.Episode]:
    with rl.start(fleet, LOCK) as start:
        yield start
    assert all(cluster.protected for cluster in fleet.list())


def test_scoring_leaves_no_trace(fleet, start):
    judged, left_alone = start.fork(2)
    for digit, reward in zip(DIGITS, (1 / 3, 2 / 3, 1)):
        assert judged.act(dial(digit)) == left_alone.act(dial(digit))
        assert judged.score().reward == reward
    assert judged.cluster.digest() == left_alone.cluster.digest()
    assert len(fleet.list()) == 3
    judged.act("m1: rm /precious")
    assert (judged.score().reward, judged.score().damage) == (0, ["the precious file"])


def test_whatever_an_agent_gets_wrong_is_an_observation_that_siblings_share(start):
    expected = {
        "m2: hostname; echo no >&2; exit 3": "m2\nno\n[exit 3]",
        "hostname": "m0",
        "m9: true": "[there is no m9, only m0, m1, m2, m3, m4]",
        "power-cycle m9": "there is no m9",
        "echo \0": "an action is text",
        "echo \ud800": "an action is text",
        "x" * 20_000: "an action is text",
        "": "",
        "seq 20000": "characters left out",
        "yes": "killed for writing",
        "echo so far; sleep 100": "so far\n[killed after 60 s]",
        "m4: poweroff -f": "[m4 is down]",
        "m4: true": "[m4 is down]",
        "power-cycle m4": "[m4 is booting]",
        "m4: hostname": "m4",
    }
    one, other = start.fork(2)
    for action, observation in expected.items():
        step = one.act(action)
        assert observation in step.observation and len(step.observation) <= 16_384
        assert other.act(action) == step
    assert one.cluster.digest() == other.cluster.digest()


def test_a_group_rollout(fleet, start, rng):
    plans = iter(["", "3", "31", "312", "312", "2222222"])
    chosen: dict[rl.Episode, str] = {}

    def policy(episode: rl.Episode) -> str:
        time.sleep(rng.uniform(0, 0.05))
        plan = chosen[episode] = chosen[episode] if episode.steps else next(plans)
        return dial(plan[len(episode.steps)]) if len(episode.steps) < len(plan) else rl.DONE

    before = start.cluster.digest()
    group = rl.rollout(start, policy, n=6, max_steps=5)
    for episode, reward, advantage in zip(group, group.rewards, group.advantages()):
        plan = chosen[episode]
        assert reward == (len(plan) / 3 if DIGITS.startswith(plan) else 0)
        assert (advantage > 0) == (reward > 0.5)
        assert (len(episode.steps), episode.done) == (min(len(plan) + 1, 5), len(plan) < 5)
    best = group.keep(2)
    assert [chosen[episode] for episode in best] == [DIGITS, DIGITS]
    assert best[0].cluster.digest() == best[1].cluster.digest()
    assert set(fleet.list()) == {start.cluster, best[0].cluster, best[1].cluster}
    assert start.cluster.digest() == before


def test_a_rollout_closes_the_beaten_while_the_slowest_still_plays(fleet, start):
    plans = iter(["3", "31", "", "312"])
    chosen: dict[rl.Episode, str] = {}

    def policy(episode: rl.Episode) -> str:
        plan = chosen[episode] = chosen[episode] if episode.steps else next(plans)
        if plan == DIGITS and not episode.steps:
            eventually(lambda: len(fleet.list()) == 3, "only the start, a leader and this are left")
        return dial(plan[len(episode.steps)]) if len(episode.steps) < len(plan) else rl.DONE

    group = rl.rollout(start, policy, n=4, keep=1)
    assert sorted(group.rewards) == [0, 1 / 3, 2 / 3, 1]
    with pytest.raises(coppice.InvalidRequest, match="keep=1"):
        group.keep(2)
    [winner] = group.keep(1)
    assert chosen[winner] == DIGITS and fleet.list() == [start.cluster, winner.cluster]
    assert not any(cluster.protected for cluster in fleet.list())


def test_the_winners_are_kept_though_they_have_acted_since(fleet, start):
    group = rl.rollout(start, lambda episode: rl.DONE, n=4, keep=2)
    for winner in group[:2]:
        winner.act("hostname")
    assert group.keep(2) == group[:2]
    assert fleet.list() == [each.cluster for each in (start, *group[:2])]
    group[0].close()
    assert group.keep(1) == [group[1]] and group[1].cluster in fleet.list()
    with pytest.raises(coppice.InvalidRequest, match="keep=1"):
        group.keep(2)


def test_a_finished_live_episode_stops_its_clock(start):
    [episode] = rl.rollout(start, lambda episode: rl.DONE, n=1, clock="live", idle=0.2)
    eventually(lambda: episode.cluster.status().activity.idle, "its clock stops")
    assert episode.act("hostname").observation == "m0"


def test_a_crash_of_the_host_changes_no_reward(rng):
    actions = [*map(dial, DIGITS), "m2: date +%N; head -c8 /dev/urandom | od", rl.DONE]
    calls, fatal_call = itertools.count(), rng.randrange(8 * len(actions))
    with LocalFleet(memory="4GiB") as local, local.connect(PATIENCE_S) as fleet:

        def policy(episode: rl.Episode) -> str:
            if next(calls) == fatal_call:
                os.kill(fleet.hosts()[0].pid, signal.SIGKILL)
                eventually(lambda: local.run("up").returncode == 0 and is_back(), "it is back")
            return actions[len(episode.steps)]

        def is_back() -> bool:
            return local.run("status", "--patience=1").returncode == 0

        with rl.start(fleet, LOCK) as start:
            crashed, calm = (rl.rollout(start, policy, n=8) for _ in range(2))
            assert crashed.rewards == calm.rewards == [1] * 8
            assert len({(e.transcript(), e.cluster.digest()) for e in (*crashed, *calm)}) == 1
        assert fleet.list() == []


def test_a_policy_that_raises_leaves_nothing_behind(fleet, start):
    calls = itertools.count()

    def policy(episode: rl.Episode) -> str:
        if next(calls) == 5:
            raise ZeroDivisionError
        return "true"

    with pytest.raises(ZeroDivisionError):
        rl.rollout(start, policy, n=4, max_steps=10**9, max_failures=0)
    with pytest.raises(ZeroDivisionError):
        rl.rollout(start, lambda episode: str(1 / 0), n=4)
    with pytest.raises(ZeroDivisionError):
        rl.beam_search(start, lambda episode: ["true", "false"], value=lambda *_: 1 / 0)
    assert fleet.list() == [start.cluster]


def test_ctrl_c_ends_a_rollout(fleet, start):
    far_along = itertools.count(1)

    def policy(episode: rl.Episode) -> str:
        if len(episode.steps) == 10 and next(far_along) == 3:
            signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)
        return "true"

    # A shell has its background jobs ignore the signal.
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        rl.rollout(start, policy, n=3, max_steps=10**9)
    signal.signal(signal.SIGINT, before)
    assert fleet.list() == [start.cluster]


def test_a_beam_search_finds_the_combination(fleet, start):
    expanded = []

    def propose(episode: rl.Episode) -> list[str]:
        expanded.append(episode)
        return [dial(1), dial(2), dial(3), dial(3)]

    best, score = rl.beam_search(start, propose, width=2, depth=9)
    assert [step.action for step in best.steps] == [dial(digit) for digit in DIGITS]
    assert score.reward == 1 and len(expanded) == 1 + 2 + 2
    assert set(fleet.list()) == {start.cluster, best.cluster}
    assert best.cluster["m0"].read("/dial") == DIGITS.encode()

    best, score = rl.beam_search(start, lambda e: [dial(3)], depth=3)
    assert (len(best.steps), score.reward) == (1, 1 / 3)  # It got no better after that.


def judge_and_time(episode: rl.Episode, task: rl.Task) -> tuple[rl.Score, float]:
    """Also gives the guest seconds that the judge let pass, without those of its probes' forks."""
    with episode.cluster.fork()[0] as copy:
        began = copy.status().moment.seconds
        return (
            task.judge(copy, episode._family.start.baseline),
            copy.status().moment.seconds - began,
        )


def test_a_fork_bomb_scores_0_before_any_probe_waits_for_it(start):
    start.act(dial(DIGITS))
    start.act("perl -e 'fork and exit; close STDOUT; close STDERR; fork while 1'")
    start.cluster.advance(0.5)
    never = {"never run": lambda cluster: 1 / 0}
    task = dataclasses.replace(LOCK, goals=never, settle=[0.1, 1])
    score, _ = judge_and_time(start, task)
    assert (score.reward, score.damage) == (0, ["m0, with over 500 runnable threads"])


def test_a_guest_agent_that_the_policy_stopped_is_an_observation_and_scores_0(start):
    start.act(dial(DIGITS))
    start.act("m2: systemd-run sh -c 'sleep 1; systemctl freeze coppice-agent'")
    start.cluster.advance(2)
    score, guest_s = judge_and_time(start, dataclasses.replace(LOCK, settle=[100]))
    assert (score.reward, score.damage) == (0, ["m2, which does not respond"])
    assert guest_s < 100 + 2 * 16  # It asks before and after the wait, and runs no probe.
    assert start.act("m2: true").observation == "[m2 does not answer]"
    assert start.score().reward == 0
    start.act("power-cycle m2")
    assert start.score().reward == 1


def test_a_machine_that_is_booting_is_waited_for(start):
    start.act(dial(DIGITS))
    start.act("power-cycle m2")
    assert start.score().reward == 1


def test_probes_share_one_limit_in_guest_time(start):
    runs = []

    def is_slow(cluster: coppice.Cluster) -> coppice.Result:
        runs.append(cluster.id)
        return cluster["m0"].exec("sleep 4")

    task = dataclasses.replace(LOCK, goals={f"goal {n}": is_slow for n in range(5)}, settle=[100])
    assert judge_and_time(start, dataclasses.replace(task, probe_time=21))[0].reward == 1
    runs.clear()
    score, guest_s = judge_and_time(start, dataclasses.replace(task, probe_time=6))
    assert score.reward == 0 and "over 6 s to probe" in score.damage[0]
    assert (len(runs), guest_s) == (2, pytest.approx(100, abs=0.5))


def test_the_judge_stops_waiting_for_a_task_that_is_stuck(start):
    task = dataclasses.replace(LOCK, settle=[1, 100], stuck=rl.succeeds("grep -q ^2 /dial", "m0"))
    assert judge_and_time(start, task)[1] > 100
    start.act(dial(2))
    assert judge_and_time(start, task)[1] < 2


def test_a_judge_waits_for_room(caplog):
    caplog.set_level(logging.INFO)
    with LocalFleet(memory="1GiB") as local, local.connect() as fleet:
        with rl.start(fleet, LOCK) as start, ThreadPoolExecutor(1) as thread:
            start.act(dial(3))
            fillers = fleet.group([])

            def fill_and_score() -> Future[rl.Score] | None:
                """Room can come free in the background, and then the judge need not wait."""
                nonlocal fillers
                for count in 64, 8, 1:
                    with suppress(coppice.BudgetExceeded):
                        while True:
                            fillers += start.cluster.fork(count)
                score = thread.submit(start.score)
                eventually(lambda: score.done() or "room" in caplog.text, "it is refused, or not")
                return score if "room" in caplog.text else None

            score = eventually(fill_and_score, "a judge finds the fleet full")
            fillers.prune()
            assert score and score.result().reward == 1 / 3


def test_bad_tasks_say_what_is_wrong(fleet):
    with pytest.raises(coppice.NotFound, match="no task 'typo'. Choose from bad-deploy"):
        rl.start(fleet, "typo").__enter__()
    with pytest.raises(coppice.TaskFailed, match="to keep.*nothing.*set-up made none"):
        task = dataclasses.replace(LOCK, keep={"nothing": rl.succeeds("false")})
        rl.start(fleet, task).__enter__()
    assert fleet.list() == []


def test_a_derived_task_may_drop_what_its_original_trusted(start):
    start.act(dial(DIGITS))
    start.act("m1: rm /precious")
    task = dataclasses.replace(LOCK, trusted=list(LOCK.keep))
    assert judge_and_time(start, task)[0].reward == 0
    assert judge_and_time(start, dataclasses.replace(task, keep={}))[0].reward == 1


def test_a_goal_is_watched_for_its_whole_time_and_then_audited(start):
    is_open = LOCK.goals[DIGITS]

    def damage(script: str, audit: str = "true", settle_s: int = 1) -> list[str]:
        goal = rl.Goal(is_open, {"the lock": is_open}, {"audited": rl.succeeds(audit, "m0")})
        task = dataclasses.replace(LOCK, goals={"open": goal}, settle=[1] * settle_s)
        with start.fork()[0] as episode:
            episode.act(f"{dial(DIGITS)}; ({script}) &")
            return list(judge_and_time(episode, task)[0].damage)

    lapse = ["the lock, after its goal was met"]
    assert damage("sleep 25.5; : >/dial") == lapse
    assert damage("sleep 27; : >/dial") == []
    hiccup = f"sleep 2; : >/dial; sleep 6; {dial(DIGITS)}"
    assert (damage(hiccup), damage(hiccup, settle_s=10)) == (lapse, [])
    assert damage("true", audit="false") == ["audited"]


def test_what_goals_require_is_looked_at_once_and_decides_them_all(start):
    def judge(script: str) -> tuple[float, int]:
        looks = []

        def is_safe(cluster: coppice.Cluster) -> bool:
            looks.append(cluster["m0"].exec("test ! -e /alarm").ok)
            return looks[-1]

        goals = {name: rl.Goal(probe, requires=is_safe) for name, probe in LOCK.goals.items()}
        task = dataclasses.replace(LOCK, goals=goals, settle=[1] * 5, harmless_looks=True)
        with start.fork()[0] as episode:
            episode.act(f"{dial(DIGITS[:2])}; ({script}) &")
            return judge_and_time(episode, task)[0].reward, len(looks)

    last = dial(DIGITS[2])
    assert judge(f"sleep 2.5; {last}") == (1, 1)
    assert judge("true") == (2 / 3, 1)
    assert judge("touch /alarm") == (0, 1)
    assert judge(f"touch /alarm; {last}") == (0, 5)
    assert judge(f"touch /alarm; {last}; sleep 2.5; rm /alarm") == (1, 3)


def test_a_with_block_prunes_what_is_not_protected(fleet):
    with fleet.create("minimal", clock="stepped") as base, base.fork(3) as group:
        group[1].protect()
    assert fleet.list() == [group[1]]


def test_a_lease_is_renewed_though_its_clusters_are_being_pruned(fleet):
    with coppice.Lease(fleet, ttl=1000) as lease:
        group = lease.fork(lease.create("minimal", clock="stepped"), 7)
        lease.clusters().expire(500)
        (group[:1] + group[4:5]).prune()
        renewed_until_us = (time.time() + 999) * 1e6
        lease._renew(group)
        expiries_us = [each._record.expires_us for each in lease.clusters() if each in group]
        assert len(expiries_us) == 5 and min(expiries_us) > renewed_until_us


def test_a_lease_shortens_no_life(fleet):
    with coppice.Lease(fleet, ttl=1000) as lease:
        for_ever, for_a_day = lease.fork(lease.create("minimal", clock="stepped"), 2)
        listed = lease.clusters()  # The lease's thread may be this far with a renewal.
        for_ever.expire(None)
        for_a_day.expire(86400)
        for_a_day.protect()
        lease._renew(listed)
    expiries = {each: each._record.expires_us for each in fleet.list()}
    assert expiries == {for_ever: 0, for_a_day: for_a_day._record.expires_us}


def test_a_slow_renewal_holds_up_no_other_lease(fleet, monkeypatch):
    def renew_slowly(_: coppice.Group) -> None:
        threads.submit(other._renew_all).result(PATIENCE_S)

    with coppice.Lease(fleet, 10_000) as slow, coppice.Lease(fleet, 10_000) as other:
        monkeypatch.setattr(slow, "_renew", renew_slowly)
        with ThreadPoolExecutor() as threads:
            slow._renew_all()


def test_a_slow_renewal_holds_up_no_expiry_in_another_lease(fleet, monkeypatch):
    with coppice.Lease(fleet, 10_000) as slow, coppice.Lease(fleet, 10_000) as other:
        cluster = other.create("minimal", paused=True)
        monkeypatch.setattr(slow, "_renew", lambda _: cluster.expire(None))
        with deadlines.limit(PATIENCE_S):
            slow._renew_all()
        assert not cluster._record.expires_us


def test_a_renewal_leaves_a_later_expiry_in_force(fleet):
    base = fleet.create("minimal", clock="stepped")
    [saved] = base.fork(ttl=86400)
    with coppice.Lease(fleet, ttl=0.5) as lease:
        lease._renew(fleet.group([saved]))
    [witness] = base.fork(ttl=1)
    eventually(lambda: witness not in fleet.list(), "a younger fork's time runs out")
    assert saved in fleet.list()


TTL_S = 20
TRAINER = f"""
import sys, coppice
from coppice import rl
from lock_task import LOCK
with coppice.connect(sys.argv[1]) as fleet, rl.start(fleet, LOCK, ttl={TTL_S}) as start:
    [winner] = rl.rollout(start, lambda episode: "done", n=3).keep(1)
    winner.cluster.protect()
    winner.fork(2)
    print(winner.cluster.id, flush=True)
    sys.stdin.read()
"""


def test_clusters_live_as_long_as_their_trainer(local, fleet, pytestconfig):
    command = [sys.executable, "-c", TRAINER, local.dir]
    tests, pipe = pytestconfig.rootpath / "tests", subprocess.PIPE
    with subprocess.Popen(command, cwd=tests, text=True, stdin=pipe, stdout=pipe) as trainer:
        assert trainer.stdout
        winner = fleet.get(trainer.stdout.readline().strip())
        clusters = fleet.list()
        assert len(clusters) == 4
        [witness] = winner.fork(ttl=TTL_S)
        eventually(lambda: witness not in fleet.list(), "a younger fork's time runs out")
        assert fleet.list() == clusters
        trainer.kill()
    eventually(lambda: fleet.list() == [winner], "only the protected cluster is left")
