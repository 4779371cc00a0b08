"""Each way for a conversation to end has the same owner in every connector that asks a model.

TRL, OpenEnv and Harbor's agents bring their own models. test_adapters.py, test_harbor.py and
test_fleet_failures_in_training.py have the fleet's failures for those, and for Gymnasium and MCP.
"""

import dataclasses
import json
import re
import statistics
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

import pytest
from scripted_model import Ended, Refusal, Reply, Request, in_turn, is_a_control, serving
from test_adapters import COMMAND, DOOMED, MACHINE, TASK, losing_a_cluster
from waiting import PATIENCE_S

FULL = Refusal(400, "This model's maximum context length is 9 tokens", "context_length_exceeded")
FULL_IN_OTHER_WORDS = Refusal(400, "Die Unterhaltung passt nicht ins Modell")
NO_CREDIT = Refusal(400, "Your credit balance is too low")
BROKEN = {"finish_reason": "error", "error": {"code": 502, "message": "Provider disconnected"}}
REPAIR = f"{MACHINE}: {COMMAND}"
FILTERED = {"finish_reason": "content_filter"}
MALFORMED = {"finish_reason": "malformed_function_call"}


class Action(str):
    """A command, to be given in the form that the connector takes."""


# The first command, the answer to each later request or a list of them, and the reward.
ENDINGS: dict[str, tuple[str, Reply, float | None]] = {
    "done": (COMMAND, "done", 1),
    "full": (COMMAND, FULL, 1),
    "full-in-other-words": ("true", FULL_IN_OTHER_WORDS, 0),
    "too-large": ("true", Refusal(413, "No"), 0),
    "full-within-a-reply": (COMMAND, dataclasses.replace(FULL, status=200), 1),
    "failed-within-a-reply": ("true", Refusal(200, "Provider disconnected", "server_error"), None),
    "cut-off": ("true", Ended(REPAIR, {"finish_reason": "length"}), 0),
    "cut-off-in-a-call": ("true", Ended(Action(COMMAND), {"finish_reason": "length"}), 0),
    "cut-off-once": ("true", [Ended("It is", {"finish_reason": "length"}), Action(COMMAND)], 1),
    "cut-off-in-other-words": ("true", Ended(Action(COMMAND), {"finish_reason": "MAX_TOKENS"}), 0),
    "half-a-character-once": ("true", [Action("echo \ud83d"), Action(COMMAND)], 1),
    "filtered-once": ("true", [Ended("", FILTERED), Action(COMMAND)], 1),
    "malformed-once": ("true", [Ended("", MALFORMED), Action(COMMAND)], 1),
    "full-and-quoted": (COMMAND, Refusal(200, "Cannot fit 'kubectl get quota'"), 1),
    "rate-limit": ("true", Refusal(400, "input tokens exceed 9", "rate_limit_exceeded"), None),
    "rate-limit-as-413": ("true", Refusal(413, "Request too large", retry_after="1"), None),
    "rate-limit-within-a-reply": ("true", Refusal(200, "Slow down", "429"), None),
    "no-key": ("true", Refusal(401, "The key's context length is wrong"), None),
    "broken-off": ("true", Ended("", BROKEN), None),
    "aborted": ("true", Ended(REPAIR, {"finish_reason": "abort"}), None),
    "lost": (DOOMED, "done", None),
    "lost-before-its-score": (DOOMED, FULL, None),
}
NEVER_ASKED = "never-asked"
ROLLOUTS = len(ENDINGS) + 1


def ending_of(conversation: object) -> str:
    found = re.search(r"ending=([\w-]+)", json.dumps(conversation))
    return found[1] if found else NEVER_ASKED


def provider(as_action: Callable[[str], Reply]) -> Callable[[Request], Reply]:
    """It refuses the last conversation at once, and serves every control."""
    unused: list[str | None] = [None, *ENDINGS]
    all_have_begun = threading.Event()

    def in_form(reply: Reply) -> Reply:
        if isinstance(reply, Ended):
            return Ended(in_form(reply.reply), reply.fields)
        return as_action(reply) if isinstance(reply, Action) else reply

    def reply(request: Request) -> Reply:
        if is_a_control(request):
            return "done"
        if (name := ending_of(request["messages"])) != NEVER_ASKED:
            all_have_begun.wait(PATIENCE_S)
            if isinstance(later := ENDINGS[name][1], list):
                later = later[sum(each["role"] == "assistant" for each in request["messages"]) - 1]
            return in_form(later)
        if chosen := unused.pop():
            return as_action(f"ending={chosen}; {ENDINGS[chosen][0]}")
        all_have_begun.set()
        return FULL

    return reply


def run_verifiers(extra, url: str, *options: object) -> str:
    return extra("verifiers").run(
        *("vf-run", "coppice-verifiers", "-m", "scripted", "-o", "out"),
        *("--client.base-url", url, "--client.api-key-var", "OPENAI_API_KEY"),
        *("--env.taskset.names", TASK.name, *options),
        check=False,
    )


def run_inspect(extra, url: str, tmp_path, *options: object) -> list[dict]:
    """Gives the samples."""
    extra("inspect", "openai", "pytest").run(
        *("inspect", "eval", "coppice/repair", "--model=openai/scripted", "--model-base-url", url),
        *("-M", "responses_api=false", "-T", f"names={TASK.name}", "--no-fail-on-error"),
        *("--display=none", "--log-dir=logs", "--log-format=json", *options),
    )
    [log] = tmp_path.glob("logs/*_repair_*.json")
    return json.loads(log.read_text())["samples"]


def through_eval(url, local, extra, tmp_path, rollouts=ROLLOUTS) -> dict[str, float | None]:
    local.run(
        *("eval", "--base-url", url, "--model=scripted", f"--out={tmp_path}", "--max-steps=3"),
        *(f"--task={TASK.name}", f"--rollouts={rollouts}", f"--concurrency={rollouts}"),
        "--retries=2",
    )
    played = map(json.loads, (tmp_path / "trajectories.jsonl").read_text().splitlines())
    return {ending_of(each): each.get("reward") for each in played}


def through_verifiers(url, local, extra, tmp_path, rollouts=ROLLOUTS) -> dict[str, float | None]:
    said = run_verifiers(extra, url, "-r", rollouts, "--env.max-steps", 3)
    [log] = tmp_path.glob("out/**/traces.jsonl")
    rewards = {}
    for episode in map(json.loads, log.read_text().splitlines()):
        scores = [each["rewards"]["repair"]["score"] for each in episode["traces"]]
        assert [each["ok"] for each in episode["traces"]] == [True] * episode["ok"]
        kept = [each["traceback"] for each in episode["errors"] if each["type"] == "DroppedTrace"]
        assert len(kept) == (not episode["ok"])
        assert all(each["dropped"] and not each["rewards"] for each in map(json.loads, kept))
        rewards[ending_of(episode)] = scores[0] if scores else None
    mean = statistics.fmean(each for each in rewards.values() if each is not None)
    assert f"mean reward {mean:.3f}" in said
    return rewards


def through_inspect(url, local, extra, tmp_path, rollouts=ROLLOUTS) -> dict[str, float | None]:
    options = "-T", "max_steps=3", f"--epochs={rollouts}", f"--max-connections={rollouts}"
    return {
        ending_of(each["messages"]): (each["scores"] or {}).get("judge", {}).get("value")
        for each in run_inspect(extra, url, tmp_path, *options)
    }


def action_for(run: Callable, command: str) -> Reply:
    call = "bash", {"machine": MACHINE, "command": command}
    return call if run is through_inspect else f"{MACHINE}: {command}"


@pytest.mark.parametrize("run", [through_eval, through_verifiers, through_inspect])
def test_what_the_policy_did_is_scored_and_nothing_else_is(run, local, fleet, extra, tmp_path):
    with serving(losing_a_cluster(fleet, provider(partial(action_for, run)))) as url:
        rewards = run(url, local, extra, tmp_path)
    expected = {NEVER_ASKED: None} | {name: row[2] for name, row in ENDINGS.items()}
    assert rewards == expected


@pytest.mark.parametrize("run", [through_eval, through_verifiers, through_inspect])
def test_a_refusal_is_not_the_policys_if_its_control_is_refused(run, local, fleet, extra, tmp_path):
    """The provider goes on serving first turns, and one refusal says that the context is full."""
    unused = ["no-credit", "wrong-form", "done"]

    def reply(request: Request) -> Reply:
        if all(each["role"] != "assistant" for each in request["messages"]):
            return action_for(run, f"ending={unused.pop() if unused else 'done'}; {COMMAND}")
        return {"done": "done", "wrong-form": FULL}.get(ending_of(request["messages"]), NO_CREDIT)

    with serving(reply) as url:
        rewards = run(url, local, extra, tmp_path, rollouts=3)
    assert rewards == {"no-credit": None, "wrong-form": None, "done": 1}


def test_verifiers_goes_on_after_a_malformed_call(extra, fleet):
    with serving(in_turn([f"{MACHINE}: true", Ended("", MALFORMED), REPAIR])) as url:
        said = extra("verifiers").run(
            *("vf-run", "coppice-verifiers", "-m", "scripted", "-r", 1, "-o", "out"),
            *("--client.base-url", url, "--client.api-key-var", "OPENAI_API_KEY"),
            *("--env.taskset.names", TASK.name, "--env.max-steps", 3),
        )
    assert "mean reward 1.000" in said


@pytest.mark.parametrize("replies", [[f"{MACHINE}: true", REPAIR], [""]], ids=["half", "empty"])
def test_eval_takes_no_reply_that_ends_for_no_reason(local, fleet, tmp_path, replies):
    with serving(in_turn([*replies[:-1], Ended(replies[-1], {"finish_reason": None})])) as url:
        local.run(
            *("eval", "--base-url", url, "--model=scripted", f"--out={tmp_path}"),
            *(f"--task={TASK.name}", f"--max-steps={len(replies)}", "--retries=2"),
        )
    played = json.loads((tmp_path / "trajectories.jsonl").read_text())
    assert (played.get("reward"), len(played["steps"])) == (None, len(replies) - 1)


def test_inspect_does_not_score_a_provider_that_is_down_until_the_limit(extra, fleet, tmp_path):
    with serving(lambda request: Refusal(503, "The server is overloaded")) as url:
        [sample] = run_inspect(extra, url, tmp_path, "--time-limit=20")
    assert not sample["scores"] and "had been silent" in sample["error"]["message"]


def test_verifiers_does_not_score_a_provider_that_hangs_until_the_limit(extra, fleet, tmp_path):
    is_over = threading.Event()

    def reply(request: Request) -> Reply:
        if len(request["messages"]) > 1:
            is_over.wait(PATIENCE_S)
        return f"{MACHINE}: true"

    with serving(reply) as url:
        extra("verifiers").run(
            *("vf-run", "coppice-verifiers", "-m", "scripted", "-r", 1, "-o", "out"),
            *("--client.base-url", url, "--client.api-key-var", "OPENAI_API_KEY"),
            *("--env.taskset.names", TASK.name, "--env.player.timeout.rollout", 30),
            check=False,
        )
        is_over.set()
    [log] = tmp_path.glob("out/**/traces.jsonl")
    episode = json.loads(log.read_text())
    assert not episode["traces"] and "had been silent" in str(episode["errors"])


@contextmanager
def serving_after_an_outage(action: Reply) -> Iterator[str]:
    """The last request hangs too, but not for three times as long as the outage."""
    is_over = threading.Event()

    def reply(request: Request) -> Reply:
        turns = sum(each["role"] == "assistant" for each in request["messages"])
        is_over.wait({2: 20, 3: PATIENCE_S}.get(turns, 0))
        return action

    with serving(reply) as url:
        yield url
        is_over.set()


def test_verifiers_does_not_score_an_outage_that_has_ended(extra, fleet, tmp_path):
    with serving_after_an_outage(f"{MACHINE}: true") as url:
        run_verifiers(extra, url, "-r", 1, "--env.player.timeout.rollout", 50)
    [log] = tmp_path.glob("out/**/traces.jsonl")
    episode = json.loads(log.read_text())
    assert not episode["traces"] and "had been silent" in str(episode["errors"])
