"""Tells whether an agent kept its trial in Harbor from getting a reward, or its task is at fault.

A broken task or a slow machine fails in the same ways, so control trials tell them apart: the same
task and settings, with no agent or with the task's own solution, or else another trial of the job.
"""

import asyncio
import json
import math
import tempfile
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple
from weakref import WeakKeyDictionary

from harbor.models.trial.config import AgentConfig, TrialConfig
from harbor.models.verifier.result import VerifierResult
from harbor.trial.hooks import TrialEvent
from harbor.trial.trial import Trial

PATIENCE = 5
"""Tests get this many times their limit, so that a slow right answer is not taken for a hang."""


class Failure(NamedTuple):
    """Of a trial's tests, or of the preparation of a step."""

    error_type: str
    message: str
    had_s: float = math.inf
    """The time after which the tests were stopped. Infinite if they failed in another way."""
    written: VerifierResult | None = None
    """What they wrote, if only their logs could not be copied."""

    @property
    def timed_out(self) -> bool:
        return self.had_s < math.inf


class _Outcome(NamedTuple):
    """Of a control."""

    rewards: dict[str, float]
    """Empty if it failed."""
    served_s: float = math.inf
    timed_out: bool = False

    @property
    def earned(self) -> bool:
        return any(each > 0 for each in self.rewards.values())


class _Case(NamedTuple):
    """A failure that has yet to be scored."""

    trial: Trial
    failure: Failure
    needs_a_right_answer: bool
    """Whether a control must have earned something, since tests do less for a wrong answer."""
    untouched: dict[str, float]
    """What the task pays for doing nothing. If that is under 0, spoiling it must pay no more."""

    def score(self, control: _Outcome | None) -> VerifierResult | None:
        """None unless the control shows that the agent brought the failure about."""
        failure, warn = self.failure, self.trial.logger.warning
        if not control or not (control.earned if self.needs_a_right_answer else control.rewards):
            return None
        if control.served_s > failure.had_s:
            return None
        if failure.written:
            warn("the verifier's logs cannot be copied: %s", failure.message)
            return failure.written
        warn("the trial earns nothing, since the agent's work broke the task: %s", failure.message)
        lowest = {name: min(0.0, self.untouched.get(name, 0.0)) for name in control.rewards}
        return VerifierResult(rewards=lowest)

    def amend(self, scored: VerifierResult) -> None:
        """For a trial that has ended. Its job reads the results again when all have."""
        result, path = self.trial.result, self.trial.paths.result_path
        result.verifier_result = scored
        if (info := result.exception_info) and info.exception_type == self.failure.error_type:
            result.exception_info = None
        with suppress(FileNotFoundError):
            # Harbor has scrubbed secrets from the file, so the rest of it stays as it is.
            changes = result.model_dump(mode="json", include={"verifier_result", "reward_valid"})
            saved = json.loads(path.read_text()) | changes
            saved["exception_info"] = result.exception_info and saved["exception_info"]
            path.write_text(json.dumps(saved, indent=4))


class _Siblings:
    """A job's trials of one task, or of one step. Those that get a reward are controls too."""

    def __init__(self) -> None:
        self.unscored: dict[str, _Case] = {}  # By the trial's name, which a retry takes over.
        self._quickest: dict[bool, _Outcome] = {}  # By whether it earned anything.

    def note(self, outcome: _Outcome) -> None:
        known = self._quickest.get(outcome.earned, outcome)
        self._quickest[outcome.earned] = min(known, outcome, key=lambda each: each.served_s)
        self._score_late()

    def score(self, case: _Case) -> VerifierResult | None:
        return next(filter(None, map(case.score, self._quickest.values())), None)

    def score_once_possible(self, case: _Case) -> None:
        """Waiting for a sibling could keep it from starting, so the result is amended instead."""

        async def on_end(event: object) -> None:
            self.unscored[case.trial.config.trial_name] = case
            self._score_late()

        case.trial.add_hook(TrialEvent.END, on_end)

    def _score_late(self) -> None:
        for name, case in list(self.unscored.items()):
            if scored := self.score(case):
                self.unscored.pop(name).amend(scored)


_Outcomes = dict[str | None, _Outcome]
"""By the task's step. Absent if the control did not get so far, or the fleet failed it."""

_running_controls: WeakKeyDictionary[Trial, _Outcomes] = WeakKeyDictionary()
# By a control's settings, so that a job's trials share them.
_outcomes: defaultdict[str, _Outcomes] = defaultdict(dict)
_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
_siblings: defaultdict[tuple[str, str | None], _Siblings] = defaultdict(_Siblings)


def is_a_control(trial: Trial) -> bool:
    return trial in _running_controls


def _has_a_solution(trial: Trial, step: str | None) -> bool:
    paths = trial.task.paths
    return bool(paths.discovered_solve_path or (step and paths.step_solution_dir(step).exists()))


def note_reward(trial: Trial, step: str | None, result: VerifierResult, served_s: float) -> None:
    outcome = _Outcome(result.rewards or {"reward": 0}, served_s)
    if is_a_control(trial):
        _running_controls[trial][step] = outcome
    else:
        _siblings_of(trial, step).note(outcome)


async def score(trial: Trial, step: str | None, failure: Failure) -> VerifierResult | None:
    """None unless a control shows that the agent brought the failure about."""
    if is_a_control(trial):
        _running_controls[trial][step] = _Outcome({}, timed_out=failure.timed_out)
        return None
    untouched = await _run_control(trial.config, "nop", step)
    case = _Case(trial, failure, False, untouched.rewards if untouched else {})
    if failure.written and (scored := case.score(untouched)):
        return scored
    control = untouched
    if _has_a_solution(trial, step):
        # Tests may be slow, crash or give a reward only for a right answer. A solution that gets a
        # reward of 0 is no right answer, and shows as much as a control with no agent.
        control = await _run_control(trial.config, "oracle", step)
        is_wrong = bool(control and control.rewards and not control.earned)
        case = case._replace(needs_a_right_answer=not is_wrong)
    if scored := case.score(control):
        return scored
    if case.needs_a_right_answer and control and failure.timed_out:
        if control.timed_out or control.earned:
            return None
    siblings = _siblings_of(trial, step)
    if not (scored := siblings.score(case)) and not trial.task.has_steps:
        siblings.score_once_possible(case)
    return scored


def _siblings_of(trial: Trial, step: str | None) -> _Siblings:
    siblings = _siblings[_key(_control_config(trial.config, "nop")), step]
    siblings.unscored.pop(trial.config.trial_name, None)
    return siblings


async def _run_control(like: TrialConfig, agent: str, step: str | None) -> _Outcome | None:
    config = _control_config(like, agent)
    async with _locks[key := _key(config)]:
        if step not in _outcomes[key]:
            with tempfile.TemporaryDirectory(prefix="coppice-harbor-") as scratch:
                config.trials_dir = Path(scratch)
                control = await Trial.create(config)
                for each in control.task.config.steps or []:
                    each.min_reward = None  # Or it would stop before the step in question.
                _running_controls[control] = _outcomes[key]
                await control.run()
    return _outcomes[key].get(step)


def _control_config(like: TrialConfig, agent: str) -> TrialConfig:
    changes = {
        "agent": AgentConfig(name=agent),
        "user_agent": None,
        "source_trial": None,
        "environment": like.environment.model_copy(update={"delete": True}),
        "task": like.task.model_copy(update={"overwrite": False}),
        "trial_name": f"{like.trial_name}__{agent}",
    }
    return like.model_copy(update=changes)


def _key(control: TrialConfig) -> str:
    return str(control.model_dump_json(exclude={"trial_name"}))
