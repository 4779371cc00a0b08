"""Gives 0 to a trial in Harbor whose agent has kept its tests from giving a reward.

Harbor would leave it out of the mean, so a policy could void a bad trial. A broken task or a slow
machine fails in the same ways, so control trials tell them apart: the same task and settings, with
no agent or with the task's own solution, or else another trial of the job. Harbor has no hook for a
verifier's failure, so `install` wraps the method that runs one.
"""

import asyncio
import json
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
from harbor.trial.hooks import TrialEvent
from harbor.trial.trial import Trial
from harbor.verifier import verifier as harbors
from harbor.verifier.verifier import Verifier

from .. import errors
from ..rl.endings import FleetFailure, ModelFailed

# Tests get this many times their limit where it is not known how long a right answer takes.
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
    """Of a control's tests, or of any that gave a reward."""

    reward_names: list[str]
    """Empty if they failed."""
    served_s: float
    timed_out: bool = False


class _Failure(NamedTuple):
    """Of a trial's tests."""

    error: Exception
    had_s: float
    """The time after which they were stopped. Infinite if they failed in another way."""
    written: VerifierResult | None
    """What they wrote, if only their logs could not be copied."""

    def score(self, trial: Trial, control: _Outcome) -> VerifierResult | None:
        """None unless the control shows that the agent brought the failure about."""
        if not control.reward_names or control.served_s > self.had_s:
            return None
        if self.written:
            trial.logger.warning("the verifier's logs cannot be copied: %s", self.error.__cause__)
            return self.written
        trial.logger.warning("the reward is 0, since the agent broke the tests: %s", self.error)
        return VerifierResult(rewards=dict.fromkeys(control.reward_names, 0.0))


class _Siblings:
    """A job's trials of one task, or of one step. One that gets a reward is a control too."""

    def __init__(self) -> None:
        self.quickest: _Outcome | None = None
        self.unscored: dict[str, tuple[Trial, _Failure]] = {}

    def note(self, outcome: _Outcome) -> None:
        self.quickest = min(self.quickest or outcome, outcome, key=lambda each: each.served_s)
        self._score_late()

    def score_once_possible(self, trial: Trial, failure: _Failure) -> None:
        """Waiting for a sibling could keep it from starting, so the result is amended instead."""

        async def on_end(event: object) -> None:
            self.unscored[trial.config.trial_name] = trial, failure
            self._score_late()

        trial.add_hook(TrialEvent.END, on_end)

    def _score_late(self) -> None:
        for name, (trial, failure) in list(self.unscored.items()):
            if self.quickest and (scored := failure.score(trial, self.quickest)):
                del self.unscored[name]
                _amend(trial, scored, failure.error)


_Outcomes = dict[str | None, _Outcome]
"""By the task's step. Absent if its tests did not run."""

_running_controls: WeakKeyDictionary[Trial, _Outcomes] = WeakKeyDictionary()
# By a control's settings, so that a job's trials share them.
_outcomes: defaultdict[str, _Outcomes] = defaultdict(dict)
_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
_siblings: defaultdict[tuple[str, str | None], _Siblings] = defaultdict(_Siblings)


def install(environment_type: type) -> None:
    """Trials in other environments are left as they are."""
    original = Trial._verify_with_timeout

    async def verify(trial: Trial, verifier: Any, timeout_sec: float | None) -> VerifierResult:
        if isinstance(verifier, Verifier) and isinstance(verifier.environment, environment_type):
            # No control can show how long the tests take for a right answer.
            if timeout_sec and not _has_a_solution(trial, verifier.step_name):
                timeout_sec *= _PATIENCE
            return await _verify(trial, verifier, lambda: original(trial, verifier, timeout_sec))
        return await original(trial, verifier, timeout_sec)

    Trial._verify_with_timeout = verify


def _has_a_solution(trial: Trial, step: str | None) -> bool:
    paths = trial.task.paths
    return bool(paths.discovered_solve_path or (step and paths.step_solution_dir(step).exists()))


async def _verify(
    trial: Trial, verifier: Verifier, run_tests: Callable[[], Awaitable[VerifierResult]]
) -> VerifierResult:
    containers, step = verifier.environment._containers, verifier.step_name
    siblings = _siblings[_key(_control_config(trial.config, "nop")), step]
    siblings.unscored.pop(trial.config.trial_name, None)  # A retry takes its name and folder.
    began_s = containers.attempt.served_s()
    try:
        with containers.phase():
            await containers.start_if_stopped()
            result = await run_tests()
    except (FleetFailure, ModelFailed):
        raise
    except _FAILURES as error:
        had_s = containers.attempt.served_s() - began_s
        if trial in _running_controls:
            _running_controls[trial][step] = _Outcome([], had_s, _is_a_timeout(error))
        elif scored := await _score_failure(trial, verifier, error, had_s, siblings):
            return scored
        raise
    outcome = _Outcome(list(result.rewards or ["reward"]), containers.attempt.served_s() - began_s)
    if trial in _running_controls:
        _running_controls[trial][step] = outcome
    else:
        siblings.note(outcome)
    return result


def _is_a_timeout(error: Exception) -> bool:
    return isinstance(error, VerifierTimeoutError)


async def _score_failure(
    trial: Trial, verifier: Verifier, error: Exception, had_s: float, siblings: _Siblings
) -> VerifierResult | None:
    written = None
    if isinstance(error, harbors.DownloadVerifierDirError):
        written = await _read_reward_alone(verifier)
    if not trial.task.has_steps:  # A full fleet has no other room for the controls.
        await verifier.environment.stop(trial.config.environment.delete)

    step, timed_out = verifier.step_name, _is_a_timeout(error)
    failure = _Failure(error, had_s if timed_out else math.inf, written)
    control = await _run_control(trial.config, "nop", step)
    is_sound = bool(control and control.reward_names)
    # Tests may be slow, or give a reward, only for a right answer.
    if (timed_out or not is_sound) and _has_a_solution(trial, step):
        solved = await _run_control(trial.config, "oracle", step, _PATIENCE if is_sound else 1)
        if timed_out and (not solved or solved.timed_out):
            return None
        if solved and solved.reward_names:
            control = solved
    if control and control.reward_names:
        return failure.score(trial, control)
    if siblings.quickest:
        return failure.score(trial, siblings.quickest)
    if not trial.task.has_steps:
        siblings.score_once_possible(trial, failure)
    return None


def _amend(trial: Trial, scored: VerifierResult, error: Exception) -> None:
    """For a trial that has ended. Its job reads the results again when all have."""
    result, path = trial.result, trial.paths.result_path
    result.verifier_result = scored
    if result.exception_info and result.exception_info.exception_type == type(error).__name__:
        result.exception_info = None
    with suppress(FileNotFoundError):
        # Harbor has scrubbed secrets from the file, so the rest of it stays as it is.
        changes = result.model_dump(mode="json", include={"verifier_result", "reward_valid"})
        saved = json.loads(path.read_text()) | changes
        saved["exception_info"] = result.exception_info and saved["exception_info"]
        path.write_text(json.dumps(saved, indent=4))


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
    """None if its tests did not run, as when the fleet failed."""
    config = _control_config(like, agent, patience)
    async with _locks[key := _key(config)]:
        if step not in _outcomes[key]:
            with tempfile.TemporaryDirectory(prefix="coppice-harbor-") as scratch:
                config.trials_dir = Path(scratch)
                control = await Trial.create(config)
                _running_controls[control] = _outcomes[key]
                await control.run()
    return _outcomes[key].get(step)


def _control_config(like: TrialConfig, agent: str, patience: float = 1) -> TrialConfig:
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
    return like.model_copy(update=changes)


def _key(control: TrialConfig) -> str:
    return str(control.model_dump_json(exclude={"trial_name"}))
