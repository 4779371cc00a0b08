"""The Gymnasium environments, with Gymnasium's own checker and wrappers."""

import dataclasses
import importlib
import importlib.util
import subprocess
import sys
import warnings
from contextlib import closing
from pathlib import Path

import pytest
from lock_task import DIGITS, LOCK, dial

import coppice
from coppice import rl

ID = "coppice.rl.gym:coppice/Repair-v0"


@pytest.fixture(scope="module")
def gymnasium():
    """The one that is installed, or else the pinned one."""
    if not importlib.util.find_spec("gymnasium"):
        script = Path(__file__).parents[1] / "scripts/fetch-gymnasium"
        fetched = subprocess.run([script], capture_output=True, text=True)
        if fetched.returncode != 0:
            pytest.skip(f"cannot install Gymnasium: {fetched.stderr}")
        sys.path.append(fetched.stdout.strip())
    try:
        return importlib.import_module("gymnasium")
    except (ImportError, SyntaxError) as error:
        pytest.skip(f"this Gymnasium is too new for this Python: {error}")


def test_the_checker_has_no_complaint(gymnasium, local, fleet):
    from gymnasium.utils.env_checker import check_env

    with gymnasium.make(ID, task=[LOCK, "firewall"], dir=local.dir) as env:
        with warnings.catch_warnings():
            warnings.simplefilter("error", UserWarning)
            check_env(env.unwrapped)
        assert {env.reset(seed=seed)[1]["task"] for seed in range(8)} == {"lock", "firewall"}
        assert len(fleet.list()) == 3  # Two starts, and the episode in play.

        assert "firewall" in env.reset(options={"task": "firewall"})[0]
        assert env.step("printf 'caf\\303\\251'")[:4] == ("caf?", 0, False, False)
        for action in env.unwrapped.episode.task.fix:
            env.step(action)
        _, reward, terminated, truncated, info = env.step("done")
        assert (reward, terminated, truncated, info["is_success"]) == (1, True, False, True)
    assert fleet.list() == []


@pytest.mark.parametrize("dense, rewards", [(False, [0, 0, 1]), (True, [1 / 3] * 3)])
def test_rewards_add_up_to_the_last_score(gymnasium, local, fleet, dense, rewards):
    with gymnasium.make(ID, task=LOCK, dir=local.dir, dense=dense, max_steps=3) as env:
        for _ in range(2):
            env.reset()
            outcomes = [env.step(dial(digit)) for digit in DIGITS]
            assert [outcome[1] for outcome in outcomes] == pytest.approx(rewards)
            assert [outcome[3] for outcome in outcomes] == [False, False, True]


def test_a_vector_shares_its_looks(gymnasium, local, fleet):
    envs = gymnasium.make_vec(ID, num_envs=2, task=LOCK, dir=local.dir, looks=True)
    try:
        envs.reset()
        assert envs.step(["look m1: mv /precious /gone; echo moved"] * 2)[0] == ("moved",) * 2
        assert sum(each.shared.looks_shared for each in envs.episodes) == 1
        envs.step([dial(DIGITS)] * 2)
        assert list(envs.step(["done"] * 2)[1]) == [1, 1]
    finally:
        envs.close()


def test_gymnasiums_own_step_limit_is_scored(gymnasium, local, fleet):
    options = {"task": LOCK, "dir": local.dir}
    for env in (
        gymnasium.make(ID, max_episode_steps=2, **options),
        gymnasium.wrappers.TimeLimit(gymnasium.make(ID, **options), 2),
    ):
        with env:
            env.reset()
            outcomes = [env.step(action)[1:4] for action in (dial(DIGITS), "true")]
            assert outcomes == [(0, False, False), (1, False, True)]
    with closing(gymnasium.make_vec(ID, 2, max_episode_steps=1, **options)) as envs:
        envs.reset()
        assert list(envs.step([dial(DIGITS), "true"])[1]) == [1, 0]
    with closing(gymnasium.make_vec(ID, 1, max_episode_steps=-1, **options)) as envs:
        envs.reset()
        assert list(envs.step(["true"])[3]) == [False]


def test_another_wrapper_cannot_end_an_episode_without_a_score(gymnasium, local, fleet):
    def impatient(base: type) -> type:
        def step(self, action):
            seen, reward, terminated, truncated, info = self.env.step(action)
            return seen, reward, terminated, truncated | True, info

        return type("Impatient", (base,), {"step": step})

    options = {"task": LOCK, "dir": local.dir}
    of_one, of_many = impatient(gymnasium.Wrapper), impatient(gymnasium.vector.VectorWrapper)
    for env, action in (
        (of_one(gymnasium.make(ID, **options)), dial(DIGITS)),
        (of_many(gymnasium.make_vec(ID, 1, **options)), [dial(DIGITS)]),
        (of_many(gymnasium.make_vec(ID, 1, "sync", **options)), [dial(DIGITS)]),
    ):
        with closing(env), pytest.raises(coppice.InvalidRequest, match="Impatient ended an epi"):
            env.reset()
            env.step(action)
    with of_one(gymnasium.make(ID, dense=True, **options)) as env:
        env.reset()
        assert env.step(dial(DIGITS))[1:4] == (1, False, True)


def test_a_vector_is_one_fork_and_restarts_those_that_end(gymnasium, local, fleet):
    vector = gymnasium.make_vec(ID, num_envs=3, task=LOCK, dir=local.dir, max_steps=4)
    with closing(gymnasium.wrappers.vector.RecordEpisodeStatistics(vector)) as envs:
        prompts, _ = envs.reset(seed=1)
        assert prompts in envs.observation_space
        assert len({episode.cluster.group_id for episode in vector.episodes}) == 1

        envs.step((dial(312), dial(3), "true"))
        _, rewards, terminated, _, info = envs.step(("done", "done", "false"))
        assert (list(rewards), list(terminated)) == ([1, 1 / 3, 0], [True, True, False])
        assert list(info["episode"]["r"][:2]) == [1, 1 / 3]
        assert (list(info["_exit_code"]), info["exit_code"][2]) == ([False, False, True], 1)

        assert envs.step((dial(9), dial(9), dial(31)))[0] == (*prompts[:2], "")
        seen, rewards, terminated, truncated, _ = envs.step(["cat /dial"] * 3)
        assert (seen, list(rewards)) == (("", "", "31"), [0, 0, 2 / 3])
        assert (any(terminated), list(truncated)) == (False, [False, False, True])
        assert envs.step(envs.action_space.sample())[0] in envs.observation_space
        assert len(fleet.list()) == 4
    assert fleet.list() == []


def test_two_tasks_with_one_name_are_told_apart(gymnasium, local, fleet):
    other = dataclasses.replace(LOCK, prompt="Open the other lock.")
    with gymnasium.make(ID, task=LOCK, dir=local.dir) as env:
        for task in LOCK, other, LOCK, other:
            assert task.prompt in env.reset(options={"task": task})[0]
        assert len(fleet.list()) == 3  # Two starts, and the episode in play.


def test_a_vector_of_processes_is_refused(gymnasium, local):
    """In a process of its own, since Gymnasium forks."""
    script = f"""if True:
        import sys; sys.path = {sys.path!r}
        import gymnasium
        from lock_task import LOCK
        gymnasium.make_vec({ID!r}, 1, "async", task=LOCK, dir={str(local.dir)!r}).reset()"""
    done = subprocess.run([sys.executable, "-B", "-c", script], capture_output=True, text=True)
    assert "InvalidRequest: Gymnasium's AsyncVectorEnv" in done.stderr


def test_only_the_latest_starts_are_kept_and_the_others_come_back_the_same(gymnasium, local, fleet):
    tasks = [dataclasses.replace(LOCK, name=f"lock-{number}") for number in range(10)]
    with gymnasium.make(ID, task=tasks, dir=local.dir) as env:
        digests = []
        for task in *tasks, tasks[0]:
            env.reset(options={"task": task.name})
            digests.append(env.unwrapped.episode.cluster.digest())
        assert len(fleet.list()) == 9 and digests[0] == digests[-1]


def test_a_seed_decides_the_episode_even_once_its_start_has_expired(gymnasium, local, fleet):
    def digest(seed: int | None) -> str:
        env.reset(seed=seed)
        return env.unwrapped.episode.cluster.digest()

    with gymnasium.make(ID, task=LOCK, dir=local.dir) as env:
        assert (first := digest(1)) == digest(None) != digest(2)
        assert digest(1) == first
        fleet.list().prune()
        assert digest(None) == first


@pytest.mark.parametrize("mode", ["vector_entry_point", "sync"])
def test_a_vector_reports_each_members_own_grade(gymnasium, local, fleet, mode):
    goals = {"diagnosis": rl.answer(lambda text: text.count("m") / 4)}
    task = dataclasses.replace(LOCK, answer="Name the machines.", goals=goals)
    options = {"vectorization_mode": mode, "task": task, "dir": local.dir}
    with closing(gymnasium.make_vec(ID, num_envs=3, **options)) as envs:
        envs.reset(seed=1)
        _, rewards, _, _, infos = envs.step(("done: none", "done: m0", "done: m0 m1"))
    assert list(infos["goals"]["diagnosis"]) == list(rewards) == [0, 0.25, 0.5]
