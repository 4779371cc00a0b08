"""Rollouts of several turns for TRL's GRPOTrainer.

    with coppice.adapters.trl.Rollouts() as rollouts:
        GRPOTrainer(model, reward, train_dataset=dataset(1000), rollout_func=rollouts).train()

Each prompt of the dataset is a task's name. The model sees that task's real prompt.
"""

from __future__ import annotations

import logging
import math
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from accelerate.utils import gather_object
from datasets import Dataset

from .. import errors, rl
from ..rl import episode_log
from ..rl.actions import NO_OUTPUT, shorten
from ..rl.source import DEFAULT_MAX_STEPS, EpisodeSource, task_names
from . import seeds
from .trl_chat import Chat

_FILLER = "Say nothing."


def dataset(
    n: int,
    split: str = "train",
    seed: int = 0,
    level: str | None = None,
    environment: str = "swarm",
    names: Sequence[str] = (),
) -> Any:
    return Dataset.from_dict({"prompt": task_names(n, split, seed, level, names, environment)})


def reward(repair: list[float | None], **_: Any) -> list[float | None]:
    """For `reward_funcs`. An episode that raised has None, which TRL leaves out of its group."""
    return repair


class _Rollout:
    """One episode, and its tokens. A turn's tokens are kept as they were sampled."""

    def __init__(self, task: str) -> None:
        self.task = task
        self.episode: rl.Episode | None = None
        self.start_digest: str | None = None
        self.error: errors.Error | None = None
        self.prompt: list[int] = []
        self.completion: list[int] = []
        self.is_sampled: list[int] = []
        self.logprobs: list[float] = []
        self.reply = ""
        self.is_cut_off = False
        self.is_over = False
        self.reward: float | None = None

    def extend(self, tokens: list[int], is_sampled: bool, logprobs: list[float] | None) -> None:
        self.completion += tokens
        self.is_sampled += [int(is_sampled)] * len(tokens)
        self.logprobs += logprobs or [0.0] * len(tokens)


class Rollouts:
    """A `rollout_func`. All of a batch's episodes act at once, and are sampled together.

    Args:
        max_tokens: An episode is scored as it stands once its next turn could take it beyond so
            many tokens, with its prompt. A turn has at most the trainer's `max_completion_length`.
        longest_observation: In characters. The middle of a longer one is left out.
        looks: Offers "look MACHINE: COMMAND", as in `rl.start`.
    """

    def __init__(
        self,
        dir: str | os.PathLike[str] | None = None,
        *,
        max_steps: int = DEFAULT_MAX_STEPS,
        max_tokens: int = 16_384,
        longest_observation: int = 2000,
        looks: bool = False,
    ) -> None:
        self._source = EpisodeSource(dir, looks=looks)
        self._max_steps = max_steps
        self._max_tokens = max_tokens
        self._longest_observation = longest_observation
        self._run_seed = seeds.draw_for_run()

    def __call__(self, prompts: Sequence[str], trainer: Any) -> dict[str, Any]:
        _leave_out_of_every_reward(trainer)
        chat = Chat(trainer)
        self._run_seed = gather_object([self._run_seed])[0]  # A group may span processes.
        rollouts = [_Rollout(name) for name in task_names(1, names=prompts)]
        try:
            _each(self._open, rollouts)
            _require_siblings(rollouts)
            has_logprobs = self._play(rollouts, chat, trainer)
            _each(_score, rollouts)
        finally:
            _each(_close, rollouts, even_failed=True)
        _require_most_scored(rollouts)
        for each in rollouts:
            if each.reward is None:
                each.prompt = each.completion = [trainer.processing_class.eos_token_id]
                each.is_sampled, each.logprobs = [0], [0.0]
        return {
            "prompt_ids": [each.prompt for each in rollouts],
            "completion_ids": [each.completion for each in rollouts],
            "logprobs": [each.logprobs for each in rollouts] if has_logprobs else None,
            "env_mask": [each.is_sampled for each in rollouts],
            "repair": [each.reward for each in rollouts],
        }

    def _open(self, rollout: _Rollout) -> None:
        rollout.episode = self._source.open(
            rollout.task, seeds.of_task(rollout.task, self._run_seed)
        )
        rollout.start_digest = rollout.episode.cluster.digest()

    def _play(self, rollouts: Sequence[_Rollout], chat: Chat, trainer: Any) -> bool:
        """Returns whether the sampler gives log probabilities."""
        logprobs = None
        for each in rollouts:
            each.prompt = chat.begin(each.episode.prompt) if each.episode else []
        while True:
            playing = [each for each in rollouts if not each.is_over and not each.error]
            if not any(gather_object([bool(playing)])):
                return logprobs is not None
            # Sampling is collective, so a process whose episodes are over must still take part.
            contexts = [each.prompt + each.completion for each in playing] or [chat.begin(_FILLER)]
            sampled, logprobs, _ = trainer._generate_single_turn(contexts, None, 1)
            for index, each in enumerate(playing):
                each.extend(sampled[index], True, logprobs and logprobs[index])
                each.reply = chat.reply_in(sampled[index])
                each.is_cut_off = chat.is_cut_off(sampled[index])
            _each(_reply, playing)
            for each in playing:
                self._observe(each, chat, trainer.args.max_completion_length)

    def _observe(self, rollout: _Rollout, chat: Chat, turn_tokens: int) -> None:
        if rollout.error or not (episode := rollout.episode):
            return
        seen = shorten(episode.steps[-1].observation, self._longest_observation) or NO_OUTPUT
        tokens = chat.answer(rollout.completion[-1], seen)
        needed = len(rollout.prompt) + len(rollout.completion) + len(tokens) + turn_tokens
        if episode.done or len(episode.steps) >= self._max_steps or needed > self._max_tokens:
            rollout.is_over = True
        else:
            rollout.extend(tokens, False, None)

    def close(self) -> None:
        self._source.close()

    def __enter__(self) -> Rollouts:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def _leave_out_of_every_reward(trainer: Any) -> None:
    """TRL leaves an episode out of its group only if none of the reward functions has scored it."""

    def calculate_rewards(inputs: Sequence[dict[str, Any]], *rest: Any) -> Any:
        rewards = type(trainer)._calculate_rewards(trainer, inputs, *rest)  # Of all processes.
        rewards[gather_object([each["repair"] is None for each in inputs])] = math.nan
        return rewards

    trainer._calculate_rewards = calculate_rewards


def _require_siblings(rollouts: Sequence[_Rollout]) -> None:
    """Of the whole batch, so every process raises."""
    firsts: dict[str, str] = {}
    for task, digest in gather_object([(each.task, each.start_digest) for each in rollouts]):
        if digest and firsts.setdefault(task, digest) != digest:
            raise errors.InvalidRequest(
                f"the trainer's processes made different starts of {task} from one seed, so its "
                "rewards cannot be compared. Have the task draw only from `rl.secret_random`, and "
                "put nothing in the cluster that depends on the process or the time."
            )


def _require_most_scored(rollouts: Sequence[_Rollout]) -> None:
    """Of the whole batch. Every process raises, or else some would wait for ever."""
    own = [each.error if each.reward is None else None for each in rollouts]
    batch = gather_object([error and repr(error) for error in own])
    failures = [each for each in batch if each]
    if len(failures) > len(batch) // 2:
        elsewhere = errors.Error(
            f"over half of the batch failed, in other processes: {failures[0]}"
        )
        raise next(filter(None, own), elsewhere)


def _reply(rollout: _Rollout) -> None:
    if rollout.episode:
        rollout.episode.reply(rollout.reply, cut_off=rollout.is_cut_off)


def _close(rollout: _Rollout) -> None:
    if rollout.episode:
        rollout.episode.close()


def _score(rollout: _Rollout) -> None:
    rollout.reward = rollout.episode.score().reward if rollout.episode else None


def _each(
    function: Callable[[_Rollout], object], rollouts: Sequence[_Rollout], even_failed: bool = False
) -> None:
    """Does it for all at once. One's error is kept, and does not stop the others."""

    def attempt(rollout: _Rollout) -> None:
        try:
            function(rollout)
        except errors.Error as error:
            logging.getLogger(__name__).warning("an episode of %s raised %r", rollout.task, error)
            rollout.error = rollout.error or error
            if rollout.episode and rollout.reward is None:
                episode_log.record_failure(rollout.episode, rollout.error)

    with ThreadPoolExecutor(len(rollouts) or 1) as threads:
        list(threads.map(attempt, [each for each in rollouts if even_failed or not each.error]))
