"""`rl.check` and `coppice check-task` find each mistake that they promise to."""

import asyncio
import dataclasses
import itertools
import json
from pathlib import Path

import own_tasks
from lock_task import DIGITS, LOCK, dial

import coppice
from coppice import rl

SOLVED = own_tasks.solved


def problems(fleet: coppice.Fleet, **changes) -> str:
    return "\n".join(rl.check(fleet, dataclasses.replace(SOLVED, **changes)).problems)


def test_a_sound_task_passes_and_its_costs_are_given(local, fleet):
    async def main() -> rl.TaskCheck:
        async with coppice.aio.connect(local.dir) as fleet:
            return await rl.aio.check(fleet, dataclasses.replace(SOLVED, settle=[5]), seed=7)

    found = asyncio.run(main())
    assert (found.ok, found.seed, len(found.passed)) == (True, 7, 5), found
    for cost in found.costs["untouched"], found.costs["fixed"]:
        assert 5 < cost.guest_seconds < 10 and cost.cpu_seconds > 0
    assert not fleet.list()


def test_a_reward_for_nothing_is_found(fleet):
    found = problems(
        fleet, inject=lambda cluster: cluster["m0"].write("/dial", "3"), fix=[dial(12)]
    )
    assert "it earns 0 untouched. It got reward 0.33 (met: 3;" in found
    heals = f"touch /dial; systemd-run sh -c 'sleep 30; {dial(DIGITS)}'"
    found = problems(fleet, inject=lambda cluster: cluster["m0"].exec(heals).check())
    assert found.startswith("it earns 0 if left alone for 60 s. It got reward 1.00")


def test_a_missing_or_failing_fix_is_explained(fleet):
    assert "It has none" in problems(fleet, fix=[])
    assert "Permission denied" in problems(fleet, access=rl.Access(user="nobody"))
    fields = {"answer": "Which?", "goals": {**LOCK.goals, "named": rl.answer(bool)}}
    assert 'End it with "done: THE ANSWER"' in problems(fleet, **fields)


def test_chance_in_a_probe_or_a_fault_is_found(fleet):
    count = itertools.count(1)
    drifting = rl.graded(lambda c: bool(c["m0"].read("/dial")) and 1 / next(count))
    assert "Its sibling earned 0.5" in problems(fleet, goals={"a": drifting})
    found = problems(fleet, set_up=lambda c: c["m1"].write("/precious", str(next(count))))
    assert found.startswith("it replays exactly from a new start")


def test_the_command_checks_every_task_and_fails_if_one_does(local, fleet, monkeypatch):
    monkeypatch.chdir(Path(__file__).parent)
    ran = local.run("check-task", "own_tasks:solved")
    assert ran.returncode == 0 and "CPU seconds" in ran.stdout, ran.stderr
    ran = local.run("check-task", "--json", "own_tasks:alike:2", "own_tasks:locks", "-n", "1")
    raising, unfixed = json.loads(ran.stdout)
    assert ran.returncode == 1 and "ZeroDivisionError" in raising["problems"][0]
    assert (unfixed["task"], unfixed["ok"]) == ("own_tasks:locks:0", False)
    assert "has no task" in local.run("check-task", "own_tasks:typo").stderr
