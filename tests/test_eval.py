"""`coppice eval` against a scripted endpoint: its files, its page, and their replay."""

import email.utils
import json
import os
import shutil
import time
from pathlib import Path

import pytest
from browser import chromium
from lock_task import LOCK, dial
from scripted_model import CutErrorPage, Ended, Refusal, in_turn, is_a_control, serving

import coppice
from coppice import rl
from coppice.rl.refusals import STAND_IN

TASK = next(t for n in range(999) if (t := rl.draw(n, level="easy")).faults == ("link-down",))
[FIX] = TASK.fix
LOOK = "Let me look.\n`m0: echo '</script><img src=x>' $RANDOM`"
REPAIR = [LOOK, "I am not sure.", f"```\n{FIX}\n```", "done"]
WAIT = ("bash", {"machine": "m1", "command": "sleep 9", "timeout": 0.5})
GIVE_UP = [WAIT, ("reboot", {}), ("done", {})]


def evaluate(local, url: str, out: Path, *options: str):
    words = "--base-url", url, "--model", "scripted", "--out", str(out), "--task", TASK.name
    return local.run("eval", *words, *options)


def read(out: Path) -> list[dict]:
    return [json.loads(line) for line in (out / "trajectories.jsonl").read_text().splitlines()]


@pytest.fixture(scope="module")
def out(local, tmp_path_factory) -> Path:
    """Three siblings. The endpoint fails one, and a second run, after a crash, makes up for it."""
    out = tmp_path_factory.mktemp("eval")
    with serving(in_turn(REPAIR, GIVE_UP, ["m2: true", 400])) as url:
        first = evaluate(local, url, out, "--rollouts", "3", "--tools", "--json")
    assert first.returncode == 1 and "[3/3]" in first.stderr, first.stderr
    summary = json.loads(first.stdout)
    assert (summary["episodes"], summary["errors"], summary["mean_reward"]) == (2, 1, 0.5)
    with open(out / "trajectories.jsonl", "a") as file:
        file.write('{"task": "cut sh')
    with serving(in_turn([LOOK, "done"])) as url:
        second = evaluate(local, url, out, "--rollouts", "3", "--tools")
    assert second.returncode == 0 and "Mean reward 0.333 over 3" in second.stdout, second.stderr
    return out


def test_trajectories_outlive_their_clusters_and_replay(local, fleet, out, tmp_path):
    assert [each.labels["cached-start"] for each in fleet.list()] == ["base", "ready"]
    fleet.list().prune()
    [failed] = [each for each in read(out) if "error" in each]
    assert "400" in failed["error"] and "reward" not in failed
    scored = {len(each["steps"]): each for each in read(out) if "reward" in each}
    assert {steps: each["reward"] for steps, each in scored.items()} == {4: 1, 3: 0, 2: 0}
    assert [step["format_error"] for step in scored[4]["steps"]] == [False, True, False, False]
    assert scored[3]["steps"][0]["observation"] == "[killed after 0.5 s]"
    assert scored[4]["steps"][0] == scored[2]["steps"][0]
    assert len({each["seed"] for each in read(out)}) == 1

    replayed = local.run("eval", "--replay", str(out))
    assert (replayed.returncode, replayed.stdout[:6]) == (0, "3 of 3"), replayed.stderr
    (forged := tmp_path / "forged.jsonl").write_text(json.dumps({**scored[2], "reward": 1}))
    replayed = local.run("eval", "--replay", str(forged))
    assert replayed.returncode == 1 and "the reward 0.0, and not 1" in replayed.stderr


def test_looks_are_offered_and_replay(local, fleet, tmp_path):
    with serving(in_turn(["look m0: touch /a", "m0: test -e /a", "done"])) as url:
        assert evaluate(local, url, tmp_path, "--looks").returncode == 0
    [played] = read(tmp_path)
    assert played["looks"] and [step["exit_code"] for step in played["steps"]] == [0, 1, None]
    assert local.run("eval", "--replay", tmp_path).returncode == 0


def test_a_full_context_is_scored_and_other_tasks_are_not_counted(local, fleet, out, tmp_path):
    shutil.copy(out / "trajectories.jsonl", tmp_path)
    with serving(in_turn(["m0: true", 413])) as url:
        words = "--base-url", url, "--model", "scripted", "--out", str(tmp_path), "--tools"
        summary = json.loads(local.run("eval", *words, "--task=wrong-key", "--json").stdout)
    assert (summary["episodes"], summary["errors"], summary["mean_reward"]) == (1, 0, 0)
    assert read(tmp_path)[:-1] == read(out)


def test_a_providers_passing_failures_are_tried_again(local, fleet, tmp_path):
    replies = [CutErrorPage(), Ended("m0: reb", {"finish_reason": "abort"}), "done"]
    with serving(lambda request: replies.pop(0)) as url:
        assert evaluate(local, url, tmp_path).returncode == 0
    assert [step["action"] for step in read(tmp_path)[0]["steps"]] == ["done"]


def test_a_refusal_that_does_not_recur_is_not_the_policys(local, fleet, tmp_path):
    replies = ["m0: true", Refusal(400, "The context length is exceeded"), FIX, "done"]
    with serving(lambda request: "Hm" if is_a_control(request) else replies.pop(0)) as url:
        assert evaluate(local, url, tmp_path).returncode == 0
    [played] = read(tmp_path)
    assert (played["reward"], len(played["steps"])) == (1, 3)


def test_a_refusal_that_recurs_for_a_while_is_not_the_policys(local, fleet, tmp_path):
    replies = ["m0: true", *[Refusal(200, "The server is overloaded")] * 3, FIX, "done"]
    with serving(lambda request: "Hm" if is_a_control(request) else replies.pop(0)) as url:
        evaluate(local, url, tmp_path)
    [played] = read(tmp_path)
    assert played["reward"] == 1


def test_a_date_in_retry_after_is_obeyed(local, fleet, tmp_path):
    opens: list[int] = []

    def reply(request):
        opens.append(int(time.time()) + 10)
        date = email.utils.formatdate(opens[0] + 1, usegmt=True)
        return "done" if time.time() >= opens[0] else Refusal(429, "Later", retry_after=date)

    with serving(reply) as url:
        assert evaluate(local, url, tmp_path).returncode == 0
    assert len(opens) == 2


@pytest.mark.parametrize("limit", ["max_tokens", "max_completion_tokens"])
def test_the_limit_on_tokens_has_the_name_that_the_endpoint_takes(local, fleet, tmp_path, limit):
    served = []

    def reply(request):
        if limit == "max_completion_tokens" and "max_tokens" in request:
            return Refusal(400, "Nein")
        served.append({k: v for k, v in request.items() if k not in ("model", "messages")})
        return "m0: true" if len(served) == 1 else "done"

    with serving(reply) as url:
        fields = "--field=top_p=0.5", "--field=reasoning_effort=low"
        assert evaluate(local, url, tmp_path, "--max-tokens=99", *fields).returncode == 0
    key = (key := os.environ.get("OPENAI_API_KEY")) and f"Bearer {key}"
    assert (
        served == [{limit: 99, "top_p": 0.5, "reasoning_effort": "low", "authorization": key}] * 2
    )


def test_a_models_own_fields_are_sent_back_and_a_control_keeps_their_form(local, fleet, tmp_path):
    function = {"name": "wait", "arguments": '{"seconds": 1}'}
    call: dict = {
        "id": "c",
        "type": "function",
        "function": function,
        "extra_content": {"sign": "c2ln"},
    }
    said: dict = {
        "role": "assistant",
        "content": "Hm",
        "reasoning_content": "So",
        "tool_calls": [call],
    }
    sent_back = []

    def reply(request):
        if len(request["messages"]) == 1:
            return Ended("", {"message": {**said, "refusal": None, "unwanted": 1}})
        sent_back.append(request["messages"][1])
        return "done" if is_a_control(request) else Refusal(400, "Full")

    with serving(reply) as url:
        assert evaluate(local, url, tmp_path, "--tools", "--drop-field=unwanted").returncode == 0
    control: dict = {**said, "content": STAND_IN, "reasoning_content": STAND_IN}
    control["tool_calls"] = [{**call, "function": {**function, "arguments": "{}"}}]
    assert sent_back == [said, control, *[said] * 6]


def test_malformed_calls_are_not_sent_back(local, fleet, tmp_path):
    calls = [("bash", '{"machine": "m'), ("wait", '{"seconds": NaN}'), ("a b", "[]"), ("", "{}")]
    sent_back: list[dict] = []

    def reply(request):
        sent_back.extend(
            call for each in request["messages"] for call in each.get("tool_calls", [])
        )
        return "done" if sent_back else calls

    with serving(reply) as url:
        evaluate(local, url, tmp_path, "--tools")
    assert [step["format_error"] for step in read(tmp_path)[0]["steps"]] == [True] * 4 + [False]
    assert [each["function"] for each in sent_back] == [
        {"name": name, "arguments": "{}"} for name in ("bash", "wait", "unknown", "unknown")
    ]


def test_a_run_gets_past_a_task_that_is_always_refused(local, fleet, tmp_path):
    def reply(request):
        is_refused = request["messages"][0]["content"].startswith(TASK.prompt)
        return Refusal(400, "The prompt was filtered.") if is_refused else "done"

    with serving(reply) as url:
        done = evaluate(local, url, tmp_path, "--task=wrong-key", "--rollouts=3", "--concurrency=1")
    assert "over 3 episodes" in done.stdout and "3 raised an error" in done.stderr, done.stderr


def test_any_episode_replays(fleet):
    with rl.start(fleet, LOCK) as episode:
        episode.act("echo $RANDOM; sleep 2", timeout=1)
        episode.reply("x" * 100_000)
        episode.act(dial(31))
        recorded = json.loads(json.dumps(rl.trajectory(episode)))
    recorded["steps"][1]["timeout"] = 60  # As jq writes 60.0.
    assert rl.replay(fleet, recorded, LOCK).reward == 2 / 3
    recorded["steps"][2]["action"] += "; touch /unseen"
    with pytest.raises(rl.ReplayDiffers, match="ended with the digest"):
        rl.replay(fleet, recorded, LOCK)
    recorded["steps"][0]["timeout"] = 3
    with pytest.raises(rl.ReplayDiffers, match="step 1 of lock"):
        rl.replay(fleet, recorded, LOCK)
    with pytest.raises(coppice.InvalidRequest, match="not a scored trajectory"):
        rl.replay(fleet, {"format": 1})


def test_mistakes_are_explained_and_lose_nothing(local, fleet, out, tmp_path):
    before = (out / "trajectories.jsonl").read_bytes()
    assert "Choose another --out" in evaluate(local, "http://127.0.0.1:1", out).stderr
    assert (out / "trajectories.jsonl").read_bytes() == before
    assert "must begin with http" in evaluate(local, "localhost:8000", tmp_path).stderr
    assert "no task 'typo'" in evaluate(local, "http://127.0.0.1:1", tmp_path, "--task=typo").stderr
    assert "--replay" in local.run("eval", "--help").stdout
    with serving(lambda request: 401) as url:
        refused = evaluate(local, url, tmp_path, "--rollouts=50", "--concurrency=1")
    assert refused.returncode == 1 and "the rest were not tried" in refused.stderr
    assert [each["error"].count("401") > 0 for each in read(tmp_path)] == [True] * 3


def test_the_page_explains_rewards_and_where_siblings_part(out):
    with chromium() as page:
        page.driver.get((out / "report.html").as_uri())
        assert "3 episodes · mean reward 0.333" in page.text("header")
        assert page.each(".episode") == ["1", "0", "0"]
        colours = page.each(".episode", "e.style.background")
        assert colours[0] != colours[1] == colours[2]
        assert page.text(".met") == f"✓ Met: {next(iter(TASK.goals))}"
        assert page.each(".action")[2] == FIX
        assert page.each(".output")[0].startswith("</script><img src=x>")

        page.run("document.querySelectorAll('.episode')[1].click()")
        assert page.each("summary") == ["The prompt", "1 step in common"]
        assert page.each(".side .step:nth-child(2) .action") == ["I am not sure.", "done"]
        assert "Not met" in page.text(".side:last-child .unmet")
        assert page.each("img") == page.complaints() == []
