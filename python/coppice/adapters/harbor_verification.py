"""Gives 0 to a trial in Harbor, or a step, whose agent has kept it from getting a reward.

Harbor would leave it out of the mean, so a policy could void a bad trial. It has no hook for these
failures, so `install` wraps the methods that prepare and run a verifier, and that run a step.
"""

import errno
import math
import tarfile
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any
from weakref import WeakKeyDictionary

from harbor.environments.base import HealthcheckError
from harbor.models.trial.paths import EnvironmentPaths
from harbor.models.trial.result import ExceptionInfo, StepResult
from harbor.models.verifier.result import VerifierResult
from harbor.trial.artifact_handler import ArtifactHandler
from harbor.trial.errors import VerifierTimeoutError
from harbor.trial.multi_step import MultiStepTrial
from harbor.trial.trial import Trial
from harbor.verifier import verifier as harbors
from harbor.verifier.verifier import Verifier

from .. import errors
from ..rl.endings import FleetFailure, ModelFailed
from . import harbor_controls as controls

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
    tarfile.TarError,
)
# What the names and shapes of its files can. A full disk here is no doing of the agent's.
_PATH_ERRORS = errno.EEXIST, errno.ELOOP, errno.ENAMETOOLONG, errno.ENOTDIR

# Why a container is not ready for its tests, by its environment.
_unprepared: WeakKeyDictionary[object, Exception] = WeakKeyDictionary()


def install(environment_type: type) -> None:
    """Trials in other environments are left as they are."""
    harbors_verify, harbors_step = Trial._verify_with_timeout, MultiStepTrial._run_step
    harbors_upload = ArtifactHandler.upload_artifacts
    harbors_reset = MultiStepTrial._reset_shared_step_verifier_dirs

    async def upload(handler: Any, target_env: Any, *rest: Any, **options: Any) -> None:
        with _preparing_tests(target_env, isinstance(target_env, environment_type)):
            await harbors_upload(handler, target_env, *rest, **options)

    async def reset(trial: Trial) -> None:
        environment = trial.agent_environment
        is_for_tests = bool(trial.result.step_results[-1].verifier)  # Or else for the next agent.
        with _preparing_tests(
            environment, isinstance(environment, environment_type) and is_for_tests
        ):
            await harbors_reset(trial)

    async def verify(trial: Trial, verifier: Any, limit_s: float | None) -> VerifierResult:
        if isinstance(verifier, Verifier) and isinstance(verifier.environment, environment_type):
            limit_s = limit_s and limit_s * controls.PATIENCE
            return await _verify(trial, verifier, lambda: harbors_verify(trial, verifier, limit_s))
        _require_prepared(verifier.environment)
        return await harbors_verify(trial, verifier, limit_s)

    async def run_step(trial: Trial, step: Any, result: StepResult, **place: int) -> None:
        if isinstance(trial.agent_environment, environment_type):
            if not trial.config.verifier.disable:
                return await _step(
                    trial, result, lambda: harbors_step(trial, step, result, **place)
                )
        await harbors_step(trial, step, result, **place)

    Trial._verify_with_timeout, MultiStepTrial._run_step = verify, run_step
    ArtifactHandler.upload_artifacts = upload
    MultiStepTrial._reset_shared_step_verifier_dirs = reset


def _may_be_the_agents(error: Exception) -> bool:
    if isinstance(error, FleetFailure | ModelFailed):
        return False
    return isinstance(error, _FAILURES) or getattr(error, "errno", None) in _PATH_ERRORS


@contextmanager
def _preparing_tests(environment: object, defers_failure: bool) -> Iterator[None]:
    """A deferred failure is raised in place of running the tests, and so is scored as theirs is."""
    try:
        yield
    except Exception as error:
        if not (defers_failure and _may_be_the_agents(error)):
            raise
        _unprepared[environment] = error


def _require_prepared(environment: object) -> None:
    if error := _unprepared.pop(environment, None):
        raise error


async def _verify(
    trial: Trial, verifier: Verifier, run_tests: Callable[[], Awaitable[VerifierResult]]
) -> VerifierResult:
    containers, step = verifier.environment._containers, verifier.step_name
    began_s = containers.attempt.served_s()
    try:
        with containers.phase():
            _require_prepared(verifier.environment)
            await containers.start_if_stopped()
            result = await run_tests()
    except Exception as error:
        if not _may_be_the_agents(error):
            raise
        timed_out = isinstance(error, VerifierTimeoutError)
        had_s = containers.attempt.served_s() - began_s if timed_out else math.inf
        failure = controls.Failure(type(error).__name__, str(error), had_s)
        if isinstance(error, harbors.DownloadVerifierDirError):
            written = await _read_reward_alone(verifier)
            failure = failure._replace(message=str(error.__cause__), written=written)
        if not trial.task.has_steps:  # A full fleet has no other room for the controls.
            await verifier.environment.stop(trial.config.environment.delete)
        if scored := await controls.score(trial, step, failure):
            return scored
        raise
    controls.note_reward(trial, step, result, containers.attempt.served_s() - began_s)
    return result


async def _step(trial: Trial, result: StepResult, run: Callable[[], Awaitable[None]]) -> None:
    """Harbor would stop at a step that has no reward, and give the mean of those before it."""
    attempt = trial.agent_environment._containers.attempt
    began, lost_before = time.monotonic(), attempt.lost_time()
    follows_the_agent = len(trial.result.step_results) > 1
    try:
        await run()
    except Exception as error:
        if not _may_be_the_agents(error) or not (result.verifier_result or follows_the_agent):
            raise
        if result.verifier_result:  # Harbor could not put the step's files away.
            failure = controls.Failure(type(error).__name__, str(error))
            if not (scored := await controls.score(trial, result.step_name, failure)):
                raise
            result.verifier_result = scored
        elif result.agent_execution:
            raise
        else:
            result.exception_info = ExceptionInfo.from_exception(error)
    if result.verifier_result or not (info := result.exception_info):
        return
    attempt.check()
    if follows_the_agent and not result.agent_execution:  # The step could not be prepared.
        if info.exception_type == HealthcheckError.__name__:
            attempt.check_timeout(time.monotonic() - began, lost_before)
        failure = controls.Failure(info.exception_type, info.exception_message)
        scored = await controls.score(trial, result.step_name, failure)
        if scored := scored or (not controls.is_a_control(trial) and _earlier_zero(trial)):
            result.verifier_result, result.exception_info = scored, None
            return
    if info.policy.has_valid_reward:
        raise RuntimeError(f"the step {result.step_name} has no reward: {info.exception_message}")


def _earlier_zero(trial: Trial) -> VerifierResult | None:
    """A step's preparation may need the answer to an earlier one, which the agent got wrong."""
    for each in trial.result.step_results[:-1]:
        if (rewards := each.verifier_result.rewards) and max(rewards.values()) <= 0:
            return VerifierResult(rewards=dict(rewards))
    return None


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
