"""Each adapter with the real package, through that package's own runner, and a scripted model.

The programs in adapters/ run in the packages' virtual environments.
"""

import http.client
import json
import os
import signal
import socket
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import pytest
from scripted_model import Reply, Request, in_turn, serving
from waiting import eventually

from coppice import rl
from coppice.local import PROGRAM

ROOT = Path(__file__).parents[1]
PROGRAMS = ROOT / "tests/adapters"
TASK = next(t for n in range(999) if (t := rl.draw(n, level="easy")).faults == ("link-down",))
[FIX] = TASK.fix
MACHINE, _, COMMAND = FIX.partition(": ")
DOOMED = "touch /doomed"
UPGRADE = {
    "Connection": "Upgrade",
    "Upgrade": "websocket",
    "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
    "Sec-WebSocket-Version": "13",
}


def losing_a_cluster(fleet, choose: Callable[[Request], Reply]) -> Callable[[Request], Reply]:
    """Prunes the cluster of the episode that has just run DOOMED."""

    def reply(request: Request) -> Reply:
        if DOOMED in json.dumps(request["messages"][-2:]):
            for each in fleet.list({"task": TASK.name}):
                if any(DOOMED in str(input) for input in history(each)):
                    each.prune()
        return choose(request)

    def history(cluster) -> list:
        try:
            return list(cluster.history())
        except LookupError:  # A sibling has ended.
            return []

    return reply


def only_the_cached_start_is_left(fleet) -> bool:
    return [each.labels.get("cached-start") for each in fleet.list()] == ["base", "ready"]


def test_inspect_scores_epochs_and_fails_a_lost_one(extra, fleet):
    inspect = extra("inspect", "openai", "pytest")
    repair = [("bash", {"machine": MACHINE, "command": COMMAND}), "Mended."]
    dawdle = [("wait", {"seconds": 0.1})]
    doomed = [("bash", {"machine": "m0", "command": DOOMED}), ("wait", {"seconds": 1}), "Lost."]
    with serving(losing_a_cluster(fleet, in_turn(repair, dawdle, doomed))) as url:
        inspect.run(
            *("inspect", "eval", "coppice/repair", "--model", "openai/scripted"),
            *("--model-base-url", url, "-M", "responses_api=false", "--display=none"),
            *("-T", f"names={TASK.name}", "-T", "max_steps=3", "--epochs=3", "--no-fail-on-error"),
            *("--log-dir=logs", "--log-format=json"),
        )
    [log] = inspect.scratch.glob("logs/*_repair_*.json")
    samples = json.loads(log.read_text())["samples"]
    [failed] = [each for each in samples if each.get("error")]
    assert "ClusterNotFound" in failed["error"]["message"] and not failed["scores"]
    assert sorted(each["scores"]["judge"]["value"] for each in samples if each["scores"]) == [0, 1]
    assert only_the_cached_start_is_left(fleet)


def test_inspects_epochs_may_look_and_share_a_wait(extra, fleet):
    inspect = extra("inspect", "openai", "pytest")
    repair = {"machine": MACHINE, "command": COMMAND}
    scripts = (
        [("look", {"machine": on, "command": "true"}), ("wait", {"seconds": 1}), mend, "Mended."]
        for on, mend in [("m0", ("look", repair)), ("m1", ("bash", repair))]
    )
    with serving(in_turn(*scripts)) as url:
        inspect.run(
            *("inspect", "eval", "coppice/repair", "--model", "openai/scripted"),
            *("--model-base-url", url, "-M", "responses_api=false", "--display=none"),
            *("-T", f"names={TASK.name}", "-T", "looks=true", "--epochs=2"),
            *("--log-dir=logs", "--log-format=json"),
        )
    [log] = inspect.scratch.glob("logs/*_repair_*.json")
    samples = json.loads(log.read_text())["samples"]
    assert sorted(each["scores"]["judge"]["value"] for each in samples) == [0, 1]
    assert not any(said.get("error") for each in samples for said in each["messages"])
    assert only_the_cached_start_is_left(fleet)


def test_inspect_counts_steps_and_tells_an_agents_faults_from_the_fleets(extra, fleet):
    extra("inspect", "openai", "pytest").run("python", PROGRAMS / "inspect_attempts.py")


def test_the_sandbox_passes_inspects_self_check(extra, fleet):
    inspect = extra("inspect", "openai", "pytest")
    said = inspect.run(
        "python",
        "-m",
        "pytest",
        "-q",
        PROGRAMS / "inspect_self_check.py",
        "-c",
        os.devnull,
        "-p",
        "no:cacheprovider",
        "--noconftest",
    )
    assert " passed, 3 xfailed" in said
    assert fleet.list() == []


def test_verifiers_scores_rollouts_and_fails_a_lost_one(extra, fleet):
    verifiers = extra("verifiers")
    scripts = [FIX, "done"], ["Hmm."], [f"m0: {DOOMED}", "done"], ["m1: true", 400]
    with serving(losing_a_cluster(fleet, in_turn(*scripts))) as url:
        verifiers.run(
            *("vf-run", "coppice-verifiers", "-m", "scripted", "-r", 4, "-o", "out"),
            *("--client.base-url", url, "--client.api-key-var", "OPENAI_API_KEY"),
            *("--env.taskset.names", TASK.name, "--env.max-steps", 3),
            check=False,
        )
    [log] = verifiers.scratch.glob("out/**/traces.jsonl")
    episodes = list(map(json.loads, log.read_text().splitlines()))
    outcomes = [
        (
            each["ok"],
            [trace["rewards"]["repair"]["score"] for trace in each["traces"] if trace["rewards"]],
        )
        for each in episodes
    ]
    assert sorted(outcomes) == [(False, []), (False, []), (True, [0]), (True, [1])]
    assert only_the_cached_start_is_left(fleet)


@pytest.fixture
def port() -> Iterator[int]:
    """A server can listen on it, and Linux gives it to no other socket meanwhile."""
    with socket.socket() as held:
        held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        held.bind(("127.0.0.1", 0))
        yield held.getsockname()[1]


def test_openenv_serves_siblings_and_passes_its_validator(extra, fleet, port):
    openenv = extra("openenv")

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    def status_for(origin: str, host: str, path: str = "/ws") -> int:
        headers = {"Origin": origin, "Host": host, **(UPGRADE if path == "/ws" else {})}
        with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            connection.request("GET", path, headers=headers)
            return connection.getresponse().status

    own, rebound = f"127.0.0.1:{port}", f"site.example:{port}"
    url = f"http://{own}"
    with openenv.start("python", "-m", "coppice.adapters.openenv", f"--port={port}") as server:
        try:
            eventually(listens, "the server listens")
            assert json.loads(openenv.run("openenv", "validate", "--json", "--url", url))["passed"]
            assert (status_for(url, own), status_for(url, own, "/health")) == (101, 200)
            for origin in "https://site.example", "http://127.0.0.1:1", "null":
                assert status_for(origin, own) == status_for(origin, own, "/health") == 403
            assert status_for(f"http://{rebound}", rebound) == 403
            openenv.run("python", PROGRAMS / "openenv_client.py", url, TASK.name.split("-")[2], FIX)
        finally:
            server.send_signal(signal.SIGTERM)
    assert only_the_cached_start_is_left(fleet)


def test_openenv_tries_a_score_again(extra, fleet):
    extra("openenv").run("python", PROGRAMS / "openenv_retry.py")


def test_mcps_current_revision_is_served(extra, local, fleet):
    extra("mcp", "mcp>=2.4,<3").run("python", PROGRAMS / "mcp_client.py", PROGRAM, local.dir)


@pytest.mark.parametrize("rewards", [["reward"], ["reward", "tidy"]], ids=" and ".join)
def test_trl_trains_on_groups(extra, fleet, long, rewards):
    if not long:
        pytest.skip("only with --long, since PyTorch takes gigabytes")
    extra("trl").run("python", PROGRAMS / "trl_training.py", TASK.name, FIX, *rewards)
    assert only_the_cached_start_is_left(fleet)


def test_trl_shares_a_group_between_processes(extra, fleet, long, monkeypatch):
    if not long:
        pytest.skip("only with --long, since PyTorch takes gigabytes")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    with socket.create_server(("127.0.0.1", 0)) as free:
        master = "--master-addr=127.0.0.1", f"--master-port={free.getsockname()[1]}"
    program = PROGRAMS / "trl_processes.py"
    extra("trl").run("torchrun", "--nproc-per-node=2", *master, program, TASK.name, FIX)
    assert only_the_cached_start_is_left(fleet)
