"""One of two processes of a TRL trainer. Their group is of siblings, or its task is refused."""

import sys
from pathlib import Path
from unittest import TestCase

from accelerate.utils import gather_object
from tiny_model import configure, model, tokenizer
from trl import GRPOTrainer

import coppice
from coppice.adapters.trl import Rollouts, dataset, reward

sys.path.append(str(Path(__file__).parents[1]))
from connector_tasks import FAULT  # noqa: E402

seen: list[str] = []


class Scripted(GRPOTrainer):
    def _generate_single_turn(self, prompt_ids, images, num_generations):
        seen[:] = (tokenizer.decode(each) for each in prompt_ids)
        return [tokenizer(f"m0: {FAULT}<end>")["input_ids"] for _ in prompt_ids], None, None


def train(task: str) -> None:
    config = configure(num_generations=2, per_device_train_batch_size=1, ddp_backend="gloo")
    config.max_steps, config.max_completion_length = 1, 64
    prompts = dataset(1, names=[f"connector_tasks:{task}"])
    with Rollouts(max_steps=2) as rollouts:
        options = {"processing_class": tokenizer, "rollout_func": rollouts}
        Scripted(model, reward, config, prompts, **options).train()


train("drawn")
first, second = gather_object(seen)
assert first == second and FAULT in first
with TestCase().assertRaisesRegex(coppice.InvalidRequest, "different starts"):
    train("per_process")
