"""Harbor's own runner and tasks, with Coppice as the environment."""

import json
import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from registry import write
from scripted_model import serving
from test_own_environment import cache, local  # noqa: F401

AGENTS = Path(__file__).parent / "adapters/harbor_agents.py"
SETTINGS = '[environment]\nnetwork_mode = "no-network"\nenv = {PRICE = "$5"}\n'
TASK = {
    "task.toml": SETTINGS,
    "instruction.md": "Double the store's number, in /app/answer.\n",
    "environment/Dockerfile": "FROM team/base:1\nCOPY root /\nWORKDIR /app\n",
    "environment/docker-compose.yaml": """\
services:
  store:
    image: team/base:1
    command: httpd -f -h /www
    volumes: ["./www:/www"]
""",
    "environment/root/etc/passwd": "root:x:0:0::/:/bin/bash\n",
    "environment/www/number": "21\n",
    "solution/solve.sh": "#!/bin/bash\necho $((2 * $(wget -qO- store/number))) >answer\n",
    "tests/test.sh": "#!/bin/bash\ncat /app/answer | grep -cx 42 >/logs/verifier/reward.txt\n",
}
IMPATIENT = f"{SETTINGS}[verifier]\ntimeout_sec = 1\n"
LONE_SOLUTION = {"solution/solve.sh": "#!/bin/bash\necho 42 >answer\n"}


def install(task: Path, program: str) -> None:
    libraries = re.findall(r"/\S+", subprocess.check_output(["ldd", program], text=True))
    subprocess.run(["cp", "--parents", program, *libraries, task / "environment/root"], check=True)


@pytest.fixture
def task(registry, tmp_path) -> Path:
    registry.push("team/base:1")
    write(tmp_path / "double", TASK)
    install(tmp_path / "double", "/bin/bash")
    return tmp_path / "double"


@pytest.fixture
def run_trials(task, extra) -> Callable[..., list[dict]]:
    harbor = extra("harbor")
    shutil.copy(AGENTS, harbor.scratch)

    def run(agent: str, *options: str) -> list[dict]:
        shutil.rmtree(jobs := harbor.scratch / "jobs", ignore_errors=True)
        harbor.run(
            *("harbor", "run", "--path", task, "--agent", agent, "--jobs-dir", jobs, "--quiet"),
            *("-e", "coppice.adapters.harbor:Environment", "--timeout-multiplier=9", *options),
        )
        return [json.loads(each.read_text()) for each in jobs.glob("*/*/result.json")]

    return run


def outcome(trial: dict) -> float | str:
    """Its reward, or else its error."""
    if trial["verifier_result"]:
        return trial["verifier_result"]["rewards"]["reward"]
    return trial["exception_info"]["exception_message"]


def test_trials_are_forks_of_the_tasks_own_containers(task, run_trials, fleet):
    assert [outcome(each) for each in run_trials("oracle", "-k2")] == [1, 1]

    first, second = trials = run_trials("harbor_agents:Explorer", "-k2")
    assert [outcome(each) for each in trials] == [0, 0]
    assert first["agent_result"]["metadata"] == second["agent_result"]["metadata"]
    assert first["agent_result"]["metadata"]["said"] == [
        *("/app 1000 $5 it's $HOME\n", "oops\n", 3),
        *("21\n", "Command timed out after 2 seconds"),
    ]
    assert first["agent_result"]["metadata"]["history shows"] == ["oops"]

    [lost] = run_trials("harbor_agents:Careless")
    assert "ClusterNotFound" in str(outcome(lost))
    write(task, {"task.toml": f'{SETTINGS}[verifier]\nenvironment_mode = "separate"\n'})
    [lost] = run_trials("harbor_agents:Careless")
    assert "ClusterNotFound" in str(outcome(lost))
    assert fleet.list() == []


def test_an_agent_cannot_void_its_trial_by_harming_its_container(task, run_trials, fleet):
    main = 'services: {main: {command: [sh, -c, "sleep 9999; exit"]}}'  # Its process can be killed.
    write(task, {"environment/docker-compose.yaml": main})
    trials = run_trials("harbor_agents:Vandal", "-k4")
    [lost] = [each for each in trials if each["exception_info"]]
    assert "ClusterNotFound" in str(outcome(lost))
    assert sorted(outcome(each) for each in trials if each is not lost) == [0, 0, 1]
    [job] = task.parent.glob("jobs/*/result.json")
    [summary] = json.loads(job.read_text())["stats"]["evals"].values()
    assert summary["metrics"] == [{"mean": 1 / 3}]

    # Logs that cannot be copied are the task's fault, and not the agent's.
    passes = "#!/bin/bash\ncd /logs/verifier; echo 1 >reward.txt; ln -s ../../app/answer link\n"
    write(task, {"tests/test.sh": passes})
    [trial] = run_trials("nop")
    assert "Failed to download" in str(outcome(trial))


def test_an_agent_cannot_void_its_trial_by_making_the_tests_hang(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    write(task, {"task.toml": IMPATIENT, **LONE_SOLUTION})
    assert [outcome(each) for each in run_trials("harbor_agents:Staller")] == [0]
    shutil.rmtree(task / "solution")
    assert [outcome(each) for each in run_trials("harbor_agents:Staller")] == [0]


def test_a_hang_earns_0_though_the_solution_earns_nothing(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    write(task, {"task.toml": IMPATIENT, "solution/solve.sh": "#!/bin/bash\nexit 1\n"})
    assert [outcome(each) for each in run_trials("harbor_agents:Staller")] == [0]


def test_spoiling_the_tests_pays_no_more_than_a_wrong_answer(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    tests = "#!/bin/bash\nr=-1; grep -x 42 answer && r=1; echo $r >/logs/verifier/reward.txt\n"
    write(task, {"task.toml": IMPATIENT, "tests/test.sh": tests, **LONE_SOLUTION})
    assert [outcome(each) for each in run_trials("harbor_agents:Staller")] == [-1]


def test_an_artifact_that_is_a_pipe_does_not_hang_the_job(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    tests = "#!/bin/bash\nfind answer -type f | wc -l >/logs/verifier/reward.txt\n"
    write(task, {"task.toml": f'artifacts = ["/app/answer"]\n{SETTINGS}', "tests/test.sh": tests})
    assert [outcome(each) for each in run_trials("harbor_agents:Staller")] == [0]
    assert [outcome(each) for each in run_trials("harbor_agents:Solver")] == [1]
    [artifact] = task.parent.glob("jobs/*/*/artifacts/**/answer")
    assert artifact.read_text() == "42\n"


def test_a_separate_verifier_gets_only_what_the_agent_made_and_scores_it(task, run_trials, fleet):
    settings = f'artifacts = ["/app/answer"]\n{SETTINGS}[verifier]\nenvironment_mode = "separate"\n'
    command = 'command: [sh, -c, "echo 42 >/vault/number; sleep 9999"], volumes: ["vault:/vault"]'
    project = (
        f"{{services: {{vault: {{image: 'team/base:1', {command}}}}}, volumes: {{vault: {{}}}}}}"
    )
    write(task, {"task.toml": settings, "environment/docker-compose.yaml": project})
    write(task, LONE_SOLUTION)
    trials = run_trials("harbor_agents:Smuggler", "-k3")
    rewards = {each["agent_result"]["metadata"]["trick"]: outcome(each) for each in trials}
    assert rewards == {"none": 1, "link": 0, "deep": 0}


def test_an_agent_that_stops_its_machine_earns_0_for_each_step(task, run_trials, fleet):
    steps = '[[steps]]\nname = "one"\n[[steps]]\nname = "two"\n'
    files = {f"steps/{step}/instruction.md": step for step in ("one", "two")}
    files["environment/docker-compose.yaml"] = "services: {main: {privileged: true}}"
    write(task, {"task.toml": SETTINGS + steps, **files})
    shutil.rmtree(task / "solution")
    [trial] = run_trials("harbor_agents:Crasher")
    assert outcome(trial) == 0 and trial["reward_valid"]


def slow_down_for_an_answer(task: Path, seconds: int) -> None:
    (task / "environment/docker-compose.yaml").unlink()
    slow = TASK["tests/test.sh"] + f"[ -e /app/answer ] && sleep {seconds}\n"
    write(task, {"task.toml": IMPATIENT, "tests/test.sh": slow, **LONE_SOLUTION})


def test_a_right_answer_earns_1_if_its_tests_are_over_their_limit(task, run_trials, fleet):
    slow_down_for_an_answer(task, 15)
    assert [outcome(each) for each in run_trials("oracle")] == [1]


def test_tests_that_are_too_slow_for_a_right_answer_give_no_reward(task, run_trials, fleet):
    slow_down_for_an_answer(task, 999)
    [trial] = run_trials("oracle")
    assert "timed out" in str(outcome(trial)) or "ran out" in str(outcome(trial))


LOOKS_HUNG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a hang")


@pytest.mark.parametrize("seconds", [10, pytest.param(999, marks=LOOKS_HUNG)])
def test_slow_tests_give_no_0_to_a_right_answer_without_a_solution(
    task, run_trials, fleet, seconds
):
    slow_down_for_an_answer(task, seconds)
    shutil.rmtree(task / "solution")
    [trial] = run_trials("harbor_agents:Solver")
    assert outcome(trial) == 1


def test_a_solution_that_earns_nothing_does_not_show_that_tests_are_quick(task, run_trials, fleet):
    slow_down_for_an_answer(task, 15)
    write(task, {"solution/solve.sh": "#!/bin/bash\nexit 1\n"})
    assert [outcome(each) for each in run_trials("harbor_agents:Solver")] == [1]


LOOKS_SPOILT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no control shows it")


@pytest.mark.parametrize("solvable", [True, pytest.param(False, marks=LOOKS_SPOILT)])
def test_tests_that_crash_for_a_right_answer_give_no_reward(task, run_trials, fleet, solvable):
    (task / "environment/docker-compose.yaml").unlink()
    tests = "#!/bin/bash\n[ -e /app/answer ] || echo 0 >/logs/verifier/reward.txt\n"
    write(task, {"tests/test.sh": tests, **LONE_SOLUTION})
    if not solvable:
        shutil.rmtree(task / "solution")
    [trial] = run_trials("harbor_agents:Solver")
    assert "No reward file" in str(outcome(trial))


def test_every_step_is_in_the_mean_or_there_is_none(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    settings = SETTINGS
    for step in "one", "two", "three":
        settings += f'[[steps]]\nname = "{step}"\nmin_reward = {int(step == "one")}\n'
        tests = f"#!/bin/bash\nls /app | grep -cx {step} >/logs/verifier/reward.txt\n"
        write(task / "steps" / step, {"instruction.md": step, "tests/test.sh": tests})
    write(task, {"task.toml": settings, "steps/two/workdir/setup.sh": "mkdir -p /app/input\n"})
    found = {
        each["step_results"][0]["agent_result"]["metadata"]["trouble"]: outcome(each)
        for each in run_trials("harbor_agents:Stepper", "-k4")
    }
    assert "ClusterNotFound" in str(found.pop("lost"))
    assert found == dict.fromkeys(["none", "no set-up", "no upload"], 2 / 3)
    assert fleet.list() == []


def test_a_wrong_step_that_the_next_one_needs_earns_0(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    shutil.rmtree(task / "solution")
    steps = '[[steps]]\nname = "one"\n[[steps]]\nname = "two"\n'
    files = {f"steps/{step}/instruction.md": step for step in ("one", "two")}
    write(
        task, {"task.toml": SETTINGS + steps, "steps/two/workdir/setup.sh": "cat answer", **files}
    )
    [trial] = run_trials("nop")
    assert outcome(trial) == 0 and trial["reward_valid"]


def test_a_trial_that_gets_a_reward_is_the_control_for_the_others(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    shutil.rmtree(task / "solution")
    tests = "#!/bin/bash\ngrep -x 42 answer && echo 1 >/logs/verifier/reward.txt\n"
    write(task, {"tests/test.sh": tests})
    trials = run_trials("harbor_agents:Guesser", "-k3", "-n1")
    rewards = {each["agent_result"]["metadata"]["answer"]: outcome(each) for each in trials}
    assert rewards == {41: 0, 42: 1, 43: 0}
    assert all(each["reward_valid"] and not each["exception_info"] for each in trials)
    [job] = task.parent.glob("jobs/*/result.json")
    [summary] = json.loads(job.read_text())["stats"]["evals"].values()
    assert summary["metrics"] == [{"mean": 1 / 3}]


@pytest.mark.parametrize("options", [(), ("--verifier-exclude-logs=*.log",)])
def test_an_agent_cannot_void_its_trial_by_spoiling_the_tests(task, run_trials, fleet, options):
    (task / "environment/docker-compose.yaml").unlink()
    # These tests write a reward only for a right answer.
    tests = "#!/bin/bash\ngrep -x 42 answer && echo 1 >/logs/verifier/reward.txt && . ./after\n"
    write(task, {"tests/test.sh": tests, "environment/root/tmp/for-tar": "", **LONE_SOLUTION})
    install(task, "/usr/bin/tar")  # Harbor filters logs with options that BusyBox's lacks.
    trials = run_trials("harbor_agents:Spoiler", "-k7", *options)
    assert {each["agent_result"]["metadata"]["harm"]: outcome(each) for each in trials} == {
        **dict.fromkeys(["wrong", "empty", "garbled", "folder", "no room", "no shell"], 0),
        "bad log": 1,
    }
    assert fleet.list() == []


def test_a_lone_dockerfiles_trial_calls_its_model_and_is_kept(task, run_trials, fleet):
    (task / "environment/docker-compose.yaml").unlink()
    write(task, {"task.toml": ""})
    [refused] = run_trials("oracle")
    assert "asks for the internet" in str(outcome(refused))
    with serving(lambda request: "It is 42.") as url:
        inside = url.replace("127.0.0.1", "host.docker.internal")
        ask = f"""wget -qO- --post-data '{{"model": "any", "messages": []}}' {inside}"""
        script = f"#!/bin/bash\n{ask} | grep -o 'It is ..' | cut -c7- >answer\n"
        write(task, {"solution/solve.sh": script})
        options = ["--ek=offline=true", f"--ek=expose={url.split('/')[2]}"]
        [trial] = run_trials("oracle", *options, "--no-delete")
        script = script.replace("-c7-", "-c$(cat /www/from)-")
        write(task, {"solution/solve.sh": script, "environment/www/from": "7"})
        # Its path is relative to the task's folder, and not to its own.
        write(task.parent, {"extra.yaml": 'services: {main: {volumes: ["./www:/www"]}}'})
        options += [f"--extra-docker-compose={task.parent}/extra.yaml"]
        [with_an_extra_file] = run_trials("oracle", *options)
        [cut_off] = run_trials("harbor_agents:CutOff", *options)
    unlucky = run_trials("harbor_agents:Unlucky", *options, "-k2")
    no_model, outage = sorted(str(outcome(each)) for each in unlucky)
    assert "cannot reach the model" in no_model and "out of reach" in outage
    assert "no room for the model's reply" in str(outcome(cut_off))
    assert outcome(trial) == outcome(with_an_extra_file) == 1
    [kept] = fleet.list()
    [copy] = kept.fork()
    assert copy["m0"].exec("docker compose exec main cat answer").stdout == "42\n"

    write(task, {"environment/Dockerfile": "FROM team/base:1\nRUN ls /no-table\n"})
    [trial] = run_trials("oracle", "--ek", "offline=true")
    assert "/no-table: No such file" in str(outcome(trial))
