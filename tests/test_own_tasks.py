"""A user's tasks: found by MODULE:NAME, with answers, and with limits on their agents."""

import dataclasses
import enum
import json
import re
from pathlib import Path

import own_tasks
import pytest
from lock_task import DIGITS, LOCK, dial
from scripted_model import in_turn, serving
from test_mcp import connect

import coppice
from coppice import rl
from coppice.rl.answer_replies import parse_reply
from coppice.rl.catalog import find_task
from coppice.rl.source import EpisodeSource, task_names

TESTS = Path(__file__).parent


def test_a_wrong_name_is_explained():
    for name, advice in [
        ("no_such_module:task", "no module no_such_module in"),
        ("own_tasks.py:lock", "without `.py`"),
        ("own_tasks:typo", "own_tasks:lock, own_tasks:diagnosis"),
        ("own_tasks:locks", "as in own_tasks:locks:7"),
        ("own_tasks:lock:7", "Give no seed"),
        ("lock_task:dial:7", "Have it give an rl.Task"),
        ("os:_exit:0", "a module of Python's"),
        ("own_tasks:dataclasses", "has no task"),
    ]:
        with pytest.raises(coppice.Error, match=advice):
            find_task(name)


def test_a_task_with_a_mistake_is_refused_before_any_episode(fleet):
    for fields, advice in [
        ({"goals": own_tasks.diagnosis.goals}, "asks for none"),
        ({"goals": {"a": rl.all_of(rl.answer(bool))}}, "asks for none"),
        ({"keep": {"a": lambda cluster: [object()]}}, "never equals another"),
        ({"keep": {"a": rl.output("cat /proc/uptime", "m0")}}, "with no fault and no action"),
        ({"goals": [rl.succeeds("true")]}, "`goals` of task lock names each probe"),
        ({"version": 3}, "`version` and `answer`"),
        ({"access": rl.Access(machines=["m9"])}, "`access.machines` names m9"),
        ({"access": rl.Access(machines=[rl.JUDGE])}, "`access.machines` names"),
        ({"access": rl.Access(user="sre")}, "`access.user` is sre, who is not on m0"),
    ]:
        with pytest.raises(coppice.InvalidRequest, match=advice):
            rl.start(fleet, dataclasses.replace(LOCK, **fields)).__enter__()  # type: ignore
    for machines in "m0", {"m0"}, []:
        with pytest.raises(coppice.InvalidRequest, match="a list"):
            rl.Access(machines=machines)  # type: ignore[arg-type]
    for probe in rl.succeeds, rl.output:
        with pytest.raises(coppice.InvalidRequest, match="names no machine"):
            probe("true", on=[])


def test_a_familys_tasks_are_cached_attached_and_replayed_by_name(local, fleet):
    assert task_names(2, seed=7, names=["own_tasks:locks", "own_tasks:lock"]) == [
        *("own_tasks:locks:7", "own_tasks:locks:8", "own_tasks:lock")
    ]
    with EpisodeSource(local.dir) as source:
        first, second, other = (source.open(f"own_tasks:locks:{seed}") for seed in (7, 7, 8))
        assert first.cluster.parent_id == second.cluster.parent_id != other.cluster.parent_id
        for each in first, other:
            each.act(dial(7))
        assert (first.score().reward, other.score().reward) == (1, 0)
        assert rl.attach(fleet, first.id, "own_tasks:locks:7").steps == first.steps
        recorded = rl.trajectory(first)
        alike = source.open("own_tasks:alike:0")
        edited = dataclasses.replace(alike.task, version="2")
        for other_task in find_task("own_tasks:alike:1"), edited:
            with pytest.raises(coppice.InvalidRequest, match="that episode is of"):
                rl.attach(fleet, alike.id, other_task)
    assert recorded["task"] == "own_tasks:locks:7" and rl.replay(fleet, recorded).reward == 1
    assert rl.replay(fleet, recorded, own_tasks.locks(7)).reward == 1
    with pytest.raises(rl.ReplayDiffers, match="at version 2"):
        rl.replay(fleet, {**recorded, "task_version": "2"})


def test_an_answer_is_handed_in_by_an_action_a_reply_or_a_call(fleet):
    with rl.start(fleet, "own_tasks:diagnosis") as start:
        assert "done: ANSWER" in start.prompt and own_tasks.diagnosis.answer in start.prompt
        assert start.tools[-1]["function"]["parameters"]["required"] == ["answer"]

        def after(method: str, *arguments: object) -> tuple[bool, str | None, float]:
            with start.fork()[0] as episode:
                getattr(episode, method)(*arguments)
                return episode.done, episode.answer, episode.score().reward

        right = True, "m2", 1
        assert after("call", "done", {"answer": " m2\n"}) == right
        assert after("act", "done m2") == after("act", "done: m2") == right
        for reply in "I see it.\ndone: m2", "So: `done: m2`.", "<think>?</think>```\ndone: m2\n```":
            assert after("reply", reply) == right, reply
        assert after("call", "done", {"answer": "m1\nor m2"}) == (True, "m1\nor m2", 0)
        assert after("act", "done") == (True, None, 0)
        unfinished = False, None, 0
        assert after("call", "done") == after("act", "done: m2\0") == unfinished
        for reply in "Done looking at m2", "m1: ls\ndone: m2", "<think>\ndone: m2":
            assert after("reply", reply) == unfinished, reply
        start.act("done: m2")
        assert rl.attach(fleet, start.id, "own_tasks:diagnosis").score().reward == 1
        assert rl.replay(fleet, rl.trajectory(start)).reward == 1


def test_prose_is_never_taken_for_an_answer():
    machines = ["m0", "m1", "m2"]
    for reply in (
        *("done : m2", "done: `m2`", "The broken one is m2. done: m2", "**done: m2**"),
        *("DONE: m2", "I see.\n\n```text\ndone: m2\n```", "Here it is: `done: m2`"),
    ):
        assert parse_reply(reply, machines) == "done: m2", reply
    assert parse_reply("done: m2: its disk is full", machines) == "done: m2: its disk is full"
    for command in 'm0: grep "status: done: yes" /log', "m0: echo hi. done: x":
        assert parse_reply(command, machines) == command
    for reply in "done with m0. m2: ls", "Done: m0 is fine. Next: `m2: ls`":
        assert parse_reply(reply, machines) == "m2: ls"
    for reply in (
        "```bash\ndone < /etc/hosts\n```",
        *("done", "done:", "done checking m0, next I will look at m2", "done: m0\ndone: m2"),
        *("When I know it I will say `done: ANSWER`.", "It is too early for `done: m2`."),
        *("```\ndone: m2\nm0: rm x\n```", "done: m0 is fine. Next: `m2: ls`"),
    ):
        with pytest.raises(rl.FormatError, match="`done: ANSWER`"):
            parse_reply(reply, machines)


def test_a_task_that_asks_for_no_answer_takes_none(fleet):
    with rl.start(fleet, LOCK) as episode:
        assert episode.tools == rl.TOOLS
        assert episode.call("done", {"answer": "m2"}).format_error
        assert episode.reply("done", cut_off=True).format_error and not episode.done
        assert episode.act("done m2").exit_code and not episode.done


def test_an_answer_is_graded_once_and_a_grader_that_fails_gives_no_reward(fleet):
    read = []

    def grade(text: str) -> float:
        read.append(text)
        if text == "raise":
            raise coppice.TaskFailed("the grading model is down")
        return float(text)

    goals = {"diagnosis": rl.answer(grade), "open": LOCK.goals[DIGITS]}
    task = dataclasses.replace(LOCK, answer="How sure?", goals=goals, settle=[1] * 5)
    with rl.start(fleet, task) as start:
        start.act(f"(sleep 3; {dial(DIGITS)}) >/dev/null 2>&1 &")
        half, raising, beyond = start.fork(3)
        half.act("done: 0.5")
        assert (half.score().reward, read) == (0.75, ["0.5"])
        for episode, text, why in (raising, "raise", "is down"), (beyond, "7", "from 0 to 1"):
            episode.call("done", {"answer": text})
            with pytest.raises(coppice.Error, match=why):
                episode.score()


def test_a_fraction_for_an_answer_is_never_taken_for_a_miss(fleet):
    partly = rl.answer(lambda text: 0.7)
    goals = {"in a goal": rl.Goal(partly), "graded": rl.graded(partly)}  # type: ignore[arg-type]
    with rl.start(fleet, dataclasses.replace(own_tasks.diagnosis, goals=goals)) as episode:
        episode.act("done: m2")
        assert episode.score().reward == 0.7
    task = dataclasses.replace(own_tasks.diagnosis, goals={"a": rl.all_of(partly)})
    with rl.start(fleet, task) as episode, pytest.raises(coppice.InvalidRequest, match="whole"):
        episode.act("done: m2")
        episode.score()


class State(str, enum.Enum):
    UP = "up"


def test_what_is_kept_is_compared_by_its_content(fleet):
    keep = {
        "a match": lambda c: re.search("do .*", c["m1"].read("/precious").decode()),
        "results": lambda c: {"m1": c["m1"].exec("cat /precious")},
        "a member": lambda c: State.UP,
    }
    with rl.start(fleet, dataclasses.replace(LOCK, keep=keep), cache=True) as episode:
        episode.act(dial(DIGITS))
        assert episode.score().reward == 1
        episode.act("m1: echo do it >/precious")
        assert episode.score().damage == ["a match", "results"]


def test_an_agent_acts_only_within_its_access(fleet):
    with rl.start(fleet, "own_tasks:limited") as episode:
        assert "only on m1, m2" in episode.prompt and "power-cycle" not in episode.prompt
        assert [each["function"]["name"] for each in episode.tools] == ["bash", "wait", "done"]
        assert episode.act("hostname; whoami; cd /etc; A=1").observation == "m1\nnobody"
        assert episode.reply("```bash\necho $PWD $A\n```").observation == "/etc 1"
        assert "Permission denied" in episode.act("m2: rm -f /fault").observation
        refused = [
            episode.act("m0: touch /tmp/made"),
            episode.reply("m0: touch /tmp/made"),
            episode.call("bash", {"machine": "m0", "command": "touch /tmp/made"}),
            episode.act("power-cycle m1"),
            episode.reply("power-cycle m1"),
            episode.call("power_cycle", {"machine": "m1"}),
        ]
        assert all(step.format_error for step in refused), refused
        assert "only on m1, m2" in refused[1].observation
        assert not episode.cluster["m0"].exec("test -e /tmp/made").ok
    task = dataclasses.replace(LOCK, access=rl.Access(machines=["m1"]))
    with rl.start(fleet, task) as episode:
        assert [episode.act(f"power-cycle {m}").format_error for m in ("m0", "m1")] == [True, False]


def test_eval_runs_and_replays_them_from_the_working_folder(local, fleet, tmp_path, monkeypatch):
    monkeypatch.chdir(TESTS)
    offered = []
    script = in_turn([("bash", {"machine": "m2", "command": "ls /"}), ("done", {"answer": "m2"})])

    def model(request):
        offered.append([each["function"]["name"] for each in request["tools"]])
        return script(request)

    with serving(model) as url:
        words = "--base-url", url, "--model", "m", "--out", str(tmp_path), "--tools", "--json"
        for _ in range(2):  # The second finds nothing left to do.
            ran = local.run("eval", *words, "--task", "own_tasks:limited")
            assert json.loads(ran.stdout)["mean_reward"] == 1, ran.stderr
    assert offered == [["bash", "wait", "done"]] * 2
    replayed = local.run("eval", "--replay", str(tmp_path))
    assert replayed.stdout.startswith("1 of 1"), replayed.stderr


def test_eval_counts_each_task_of_a_family_and_one_version(local, fleet, tmp_path, monkeypatch):
    monkeypatch.chdir(TESTS)
    with serving(lambda request: "done: m2") as url:
        words = "eval", "--base-url", url, "--model", "m", "--out", str(tmp_path), "-n", "3"
        ran = local.run(*words, "--task", "own_tasks:alike")
        assert "1.000 over 2 episodes" in ran.stdout and "1 raised an error" in ran.stderr
        kept = tmp_path / "trajectories.jsonl"
        kept.write_text(kept.read_text().replace('"task_version": "1"', '"task_version": "0"'))
        assert "another --out" in local.run(*words, "--task", "own_tasks:alike").stderr


def test_mcp_serves_them(local, fleet, monkeypatch):
    monkeypatch.chdir(TESTS)
    with connect(local, "--task=own_tasks:limited", "--patience=120") as client:
        assert own_tasks.limited.answer in client.call("incident")
        assert "only on m1, m2" in client.call("act", action="m0: true")
        assert "give an answer" in client.fail("submit")
        assert client.call("submit", answer="m2")["reward"] == 1
    with connect(local, "--task=own_tasks:alike:0", "--patience=120") as client:
        client.call("act", action="done")
        assert client.call("submit", answer="m2")["reward"] == 1
    with connect(local, "--tasks=own_tasks", "--patience=120") as client:
        assert "own_tasks:diagnosis" in client.call("list_tasks")
        assert "--tasks lock_task" in client.fail("start_task", task="lock_task:LOCK")
        assert "limits what its agent" in client.fail("start_task", task="own_tasks:limited")
        cluster = client.call("start_task", task="own_tasks:diagnosis")["cluster"]
        rewards = [client.call("score", cluster=cluster, answer=m)["reward"] for m in ("m1", "m2")]
        assert rewards == [0, 1]
