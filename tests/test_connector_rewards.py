"""Rewards through each connector, with its framework's own agents, limits and defaults."""

import json
import shutil
import socket
import threading
from pathlib import Path

import connector_tasks
import pytest
from connector_tasks import FAULT, REPAIR, forget_starts
from scripted_model import Refusal, Reply, Request, in_turn, serving
from waiting import PATIENCE_S

from coppice import rl

TESTS = Path(__file__).parent
PROGRAMS = TESTS / "adapters"


@pytest.mark.parametrize(
    "case", ["submitted_answers", "full_context", "responses_api", "epochs", "outages"]
)
def test_inspect(extra, local, fleet, case):
    inspect = extra("inspect", "openai", "pytest")
    inspect.run("python", PROGRAMS / "inspect_rewards.py", case, local.dir / "episodes")


def test_openenvs_connections_are_siblings_whatever_the_cache_keeps(extra, fleet):
    extra("openenv").run("python", PROGRAMS / "openenv_siblings.py")


def run_verifiers(extra, url: str, *options: object) -> list[dict]:
    verifiers = extra("verifiers")
    for module in "connector_tasks.py", "audit":
        (verifiers.scratch / module).symlink_to(TESTS / module)
    verifiers.run(
        *("vf-run", "coppice-verifiers", "-m", "scripted", "-o", "out"),
        *("--client.base-url", url, "--client.api-key-var", "OPENAI_API_KEY"),
        *("--env.taskset.names", "connector_tasks:drawn", *options),
        check=False,
    )
    [log] = verifiers.scratch.glob("out/**/traces.jsonl")
    return list(map(json.loads, log.read_text().splitlines()))


def rewards_of(episodes: list[dict]) -> list[float]:
    return [trace["rewards"]["repair"]["score"] for each in episodes for trace in each["traces"]]


def test_verifiers_rollouts_are_siblings_whatever_the_cache_keeps(extra, local, fleet):
    seen = []

    def reply(request: Request) -> Reply:
        if len(request["messages"]) == 1:
            forget_starts(fleet)
            return f"m0: {FAULT}; {REPAIR}"
        seen.append(request["messages"][-1]["content"])
        return "done"

    with serving(reply) as url:
        assert rewards_of(run_verifiers(extra, url, "-r", 2, "-c", 1)) == [1, 1]
    assert seen[0].isdecimal() and seen[0] == seen[1]
    saved = max(local.dir.glob("episodes/*.episode"), key=lambda path: path.stat().st_mtime)
    trajectory = json.loads(saved.read_text().splitlines()[1])
    assert rl.replay(fleet, trajectory, connector_tasks.drawn).reward == 1


def test_verifiers_scores_an_episode_whose_policy_used_up_its_time(extra, fleet):
    """The model is slow, so its second reply is not overdue when the limit passes."""
    is_over = threading.Event()

    def reply(request: Request) -> Reply:
        is_over.wait(8 if len(request["messages"]) == 1 else PATIENCE_S)
        return f"m0: {REPAIR}"

    with serving(reply) as url:
        episodes = run_verifiers(extra, url, "-r", 1, "--env.timeout.episode", 30)
        is_over.set()
    assert rewards_of(episodes) == [1] and episodes[0]["ok"], episodes[0]["errors"]


def test_trl_reads_the_reply_in_each_format(extra, long):
    if not long:
        pytest.skip("only with --long, since PyTorch takes gigabytes")
    extra("trl").run("python", PROGRAMS / "trl_formats.py")


def test_trls_processes_play_siblings_or_refuse_the_task(extra, fleet, long, monkeypatch):
    if not long:
        pytest.skip("only with --long, since PyTorch takes gigabytes")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    with socket.create_server(("127.0.0.1", 0)) as free:
        master = "--master-addr=127.0.0.1", f"--master-port={free.getsockname()[1]}"
    extra("trl").run("torchrun", "--nproc-per-node=2", *master, PROGRAMS / "trl_siblings.py")


def evaluate(local, url: str, out: Path, *options: str):
    return local.run("eval", "--base-url", url, "--model=scripted", f"--out={out}", *options)


@pytest.fixture
def in_tests(monkeypatch) -> None:
    monkeypatch.chdir(TESTS)


@pytest.mark.parametrize("refusals", [[1], [1, 0, 1]], ids=str)
def test_eval_keeps_its_limit_after_a_passing_refusal(local, fleet, tmp_path, in_tests, refusals):
    """The server ignores the limit's other name."""
    faults = iter(refusals)

    def reply(request: Request) -> Reply:
        if next(faults, 0):
            return Refusal(400, "Try again")
        return "done" if "max_tokens" in request else f"m0: {REPAIR}"

    with serving(reply) as url:
        options = "--task=connector_tasks:drawn", "--rollouts=2", "--concurrency=1", "--max-steps=1"
        ran = evaluate(local, url, tmp_path, *options, "--max-tokens=9", "--json")
    assert (ran.returncode, json.loads(ran.stdout)["mean_reward"]) == (0, 0), ran.stderr


def test_a_task_that_calls_exit_costs_eval_only_its_episode(local, fleet, tmp_path, in_tests):
    tasks = "--task=connector_tasks:exits", "--task=connector_tasks:drawn"
    with serving(in_turn([f"m0: {REPAIR}", "done"])) as url:
        ran = evaluate(local, url, tmp_path, *tasks, "--concurrency=1", "--json")
    assert ran.returncode == 1 and "SystemExit: 0" in ran.stderr
    summary = json.loads(ran.stdout)
    assert (summary["errors"], summary["episodes"], summary["mean_reward"]) == (1, 1, 1)


def test_eval_fails_aloud_if_a_tasks_module_calls_exit(local, fleet, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "script.py").write_text("import sys; sys.exit(0)")
    ran = evaluate(local, "http://127.0.0.1:1", tmp_path / "out", "--task=script:task")
    assert ran.returncode == 1 and "exit" in ran.stderr.lower()


@pytest.mark.parametrize(
    "file, old, new",
    [("connector_tasks.py", "test -e", "test -d"), ("audit/pair/environment.toml", "/log", "/l")],
    ids=["goal", "environment"],
)
def test_eval_adds_to_no_results_from_before_an_edit(
    local, fleet, tmp_path, monkeypatch, file, old, new
):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    shutil.copy(TESTS / "connector_tasks.py", tmp_path)
    shutil.copytree(TESTS / "audit/pair", tmp_path / "audit/pair")
    with serving(lambda request: "done") as url:
        words = local, url, tmp_path / "out", "--task=connector_tasks:drawn"
        assert evaluate(*words).returncode == evaluate(*words, "--rollouts=2").returncode == 0
        Path(file).write_text(Path(file).read_text().replace(old, new))
        refused = evaluate(*words)
    assert refused.returncode == 1 and "from before" in refused.stderr, refused.stderr
