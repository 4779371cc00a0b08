"""Harbor's tasks run under their own network policy, and agents in containers call their model."""

from collections.abc import Iterator

import pytest
from registry import write
from test_harbor import outcome, run_trials, task  # noqa: F401
from test_own_environment import cache  # noqa: F401
from web_server import Handler, WebServer

from coppice.local import LocalFleet

KEY = "sk-" + "9c41e7" * 6
FETCH = "$(wget -qO- http://{}.test/{} 2>/dev/null || echo refused)"


def echo(call: Handler) -> None:
    call.reply(call.path[1:].encode())


@pytest.fixture(scope="module")
def mirror() -> Iterator[WebServer]:
    with WebServer(echo) as server:
        yield server


@pytest.fixture(scope="module")
def local(cache, mirror) -> Iterator[LocalFleet]:  # noqa: F811
    reach, env = [f"*.test={mirror.address}"], {"COPPICE_CACHE": str(cache)}
    with LocalFleet("8GiB", outside=reach, env=env) as local:
        yield local


@pytest.fixture
def lone(task):  # noqa: F811
    (task / "environment/docker-compose.yaml").unlink()
    return task


def expect(task, solution: str, tests: str, expected: str) -> None:  # noqa: F811
    check = f'echo "$(cat /app/answer) {tests}" | tee /dev/stderr | grep -cx "{expected}"'
    write(task, {"solution/solve.sh": f'#!/bin/bash\necho "{solution}" >answer\n'})
    write(task, {"tests/test.sh": f"#!/bin/bash\n{check} >/logs/verifier/reward.txt\n"})


def test_each_phase_has_its_own_policy_and_a_recording_is_replayed(
    lone, run_trials, fleet, mirror  # noqa: F811
):
    write(lone, {"task.toml": '[agent]\nnetwork_mode = "allowlist"\nallowed_hosts = ["a.test"]\n'})
    both = FETCH.format("a", "one") + " " + FETCH.format("b", "two")
    expect(lone, both, both, "one refused one two")
    assert [outcome(each) for each in run_trials("oracle", "-k2")] == [1, 1]
    assert mirror.paths() == ["/one", "/two"]

    expect(lone, both, f"{both} {FETCH.format('a', 'new')}", "one refused one two refused")
    [trial] = run_trials("oracle", "--ek=offline=true", "--ek=recording=default")
    assert outcome(trial) == 1 and len(mirror.heard) == 2


def test_an_installed_agent_calls_its_model_and_never_has_the_key(
    lone, run_trials, fleet  # noqa: F811
):
    write(lone, {"task.toml": ""})
    expect(lone, "", "", "42 ")
    with WebServer(lambda call: call.reply(b"42")) as model:
        options = ["--model=openai/any", f"--ae=OPENAI_BASE_URL={model.address}/v1"]
        options.append(f"--ae=OPENAI_API_KEY={KEY}")
        [trial] = run_trials("harbor_agents:Installed", *options)
        assert outcome(trial) == 1
        assert trial["agent_result"]["metadata"] == {"key": "sk-coppice-has-the-real-key\n"}
        [heard] = model.heard
        assert (heard.path, heard.headers["authorization"]) == ("/v1/ask", f"Bearer {KEY}")
    assert fleet.list() == []
