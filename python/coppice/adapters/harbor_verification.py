"""Gives 0 to a trial in Harbor whose agent has kept its tests from giving a reward.

Harbor would leave it out of the mean, so a policy could void a bad trial. A broken task or a slow
machine fails in the same ways, so control trials tell them apart: the same task and settings, with
no agent or with the task's own solution. Harbor has no hook for a verifier's failure, so `install`
wraps the method that runs one.
"""

import asyncio
import math
import tempfile
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

from harbor.models.trial.config import AgentConfig, TrialConfig
from harbor.models.trial.paths import EnvironmentPaths
from harbor.models.verifier.result import VerifierResult
from harbor.trial.errors import VerifierTimeoutError
from harbor.trial.trial import Trial
from harbor.verifier import verifier as harbors
from harbor.verifier.verifier import Verifier

from .. import errors
from ..rl.endings import FleetFailure, ModelFailed

# Tests that outlast this many times their limit are taken to hang, and not to be slow.
_PATIENCE = 5
# What the contents of a container can make Harbor's verifier raise.
_FAILURES = (
    VerifierTimeoutError,
    harbors.AddTestsDirError,
    harbors.DownloadVerifierDirError,
    harbors.RewardFileEmptyError,
    harbors.RewardFileNotFoundError,
    harbors.VerifierOutputParseError,
    errors.Error,
    IsADirectoryError,
    RuntimeError,
    ValueError,
)


class _Outcome(NamedTuple):
    """Of a control's tests that gave a reward."""

    reward_names: list[str]
    served_s: float


_Outcomes = dict[str | None, _Outcome | None]
"""By the task's step. None if its tests failed, and absent if they did not run."""

_running_controls: WeakKeyDictionary[Trial, _Outcomes] = WeakKeyDictionary()
# By a control's settings, so that a job's trials share it.
_outcomes: defaultdict[str, _Outcomes] = defaultdict(dict)
_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)


def install(environment_type: type) -> None:
    """Trials in other environments are left as they are."""
    original = Trial._verify_with_timeout

    async def verify(trial: Trial, verifier: Any, timeout_sec: float | None) -> VerifierResult:
        if isinstance(verifier, Verifier) and isinstance(verifier.environment, environment_type):
            return await _verify(trial, verifier, lambda: original(trial, verifier, timeout_sec))
        return await original(trial, verifier, timeout_sec)

    Trial._verify_with_timeout = verify


async def _verify(
    trial: Trial, verifier: Verifier, run_tests: Callable[[], Awaitable[VerifierResult]]
) -> VerifierResult:
    containers, step = verifier.environment._containers, verifier.step_name
    began_s = containers.attempt.served_s()
    try:
        with containers.phase():
            await containers.start_if_stopped()
            result = await run_tests()
    except (FleetFailure, ModelFailed):
        raise
    except _FAILURES as failure:
        had_s = containers.attempt.served_s() - began_s
        if trial in _running_controls:
            _running_controls[trial][step] = None
        elif scored := await _score_failure(trial, verifier, failure, had_s):
            return scored
        raise
    if trial in _running_controls:
        served_s = containers.attempt.served_s() - began_s
        _running_controls[trial][step] = _Outcome(list(result.rewards or ["reward"]), served_s)
    return result


async def _score_failure(
    trial: Trial, verifier: Verifier, failure: Exception, had_s: float
) -> VerifierResult | None:
    """None unless a control shows that the agent brought the failure about."""
    written = None
    if isinstance(failure, harbors.DownloadVerifierDirError):
        written = await _read_reward_alone(verifier)
    if not trial.task.has_steps:  # A full fleet has no other room for the controls.
        await verifier.environment.stop(trial.config.environment.delete)

    step, timed_out = verifier.step_name, isinstance(failure, VerifierTimeoutError)
    control = await _run_control(trial.config, "nop", step)
    if timed_out or not control:  # Tests may be slow, or give a reward, only for a right answer.
        solved = await _run_control(trial.config, "oracle", step, _PATIENCE if control else 1)
        control = solved or control
    if not control or control.served_s > (had_s if timed_out else math.inf):
        return None
    if written:
        trial.logger.warning("the verifier's logs cannot be copied: %s", failure.__cause__)
        return written
    trial.logger.warning("the reward is 0, since the agent's work broke the tests: %s", failure)
    return VerifierResult(rewards=dict.fromkeys(control.reward_names, 0.0))


async def _read_reward_alone(verifier: Verifier) -> VerifierResult | None:
    inside, outside = EnvironmentPaths(), verifier.trial_paths
    for source, target, parse in (
        (inside.reward_json_path, outside.reward_json_path, verifier._parse_reward_json),
        (inside.reward_text_path, outside.reward_text_path, verifier._parse_reward_text),
    ):
        with verifier.environment._containers.phase(), suppress(*_FAILURES):
            await verifier.environment.download_file(str(source), target)
            return VerifierResult(rewards=parse())
    return None


async def _run_control(
    like: TrialConfig, agent: str, step: str | None, patience: float = 1
) -> _Outcome | None:
    multiplier = like.verifier_timeout_multiplier or like.timeout_multiplier
    changes = {
        "agent": AgentConfig(name=agent),
        "user_agent": None,
        "source_trial": None,
        "environment": like.environment.model_copy(update={"delete": True}),
        "task": like.task.model_copy(update={"overwrite": False}),
        "trial_name": f"{like.trial_name}__{agent}",
        "verifier_timeout_multiplier": multiplier * patience,
    }
    config = like.model_copy(update=changes)
    key = config.model_dump_json(exclude={"trial_name"})
    async with _locks[key]:
        if step not in _outcomes[key]:
            with tempfile.TemporaryDirectory(prefix="coppice-harbor-") as scratch:
                config.trials_dir = Path(scratch)
                control = await Trial.create(config)
                _running_controls[control] = _outcomes[key]
                await control.run()
    return _outcomes[key].get(step)
