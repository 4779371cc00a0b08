"""One of two processes of a TRL trainer, which share each group. It takes a task and its fix.

In the first step, the second's episodes end two turns before the first's. In the second step, three
of the four clusters are lost.
"""

import os
import sys

import torch
from accelerate.utils import gather_object
from datasets import Dataset
from tiny_model import configure, model, tokenizer
from trl import GRPOTrainer

import coppice
from coppice.adapters.trl import Rollouts, reward

TASK, FIX = sys.argv[1:]
LOOK, DOOMED = "m0: echo $SRANDOM", "m0: touch /doomed"
TURNS = [
    [[LOOK, "done"], [FIX], ["done"], [DOOMED, LOOK], ["done"] * 2],
    [["done"] * 2, ["unused"], ["unused"], [DOOMED] * 2, ["done"] * 2],
][int(os.environ["RANK"])]
parents = set()


class Scripted(GRPOTrainer):
    def _generate_single_turn(self, prompt_ids, images, num_generations):
        # As with vLLM, FSDP and ZeRO-3, each process must be here.
        assert gather_object([len(TURNS)]) == [len(TURNS)] * 2
        if self.accelerator.is_main_process:
            with coppice.connect() as fleet:
                for each in fleet.list():
                    if "lease" in each.labels:
                        parents.add(each.parent_id)
                    if any("doomed" in str(input) for input in each.history()):
                        each.prune()
        self.accelerator.wait_for_everyone()
        assert len(prompt_ids) == len(TURNS[0])
        return [tokenizer(f"{text}<end>")["input_ids"] for text in TURNS.pop(0)], None, None


with Rollouts() as rollouts:
    trainer = Scripted(
        model,
        reward,
        configure(num_generations=4, per_device_train_batch_size=2, ddp_backend="gloo"),
        Dataset.from_dict({"prompt": [TASK] * 2}),
        processing_class=tokenizer,
        rollout_func=rollouts,
    )
    before = model.lm_head.weight.detach().clone()
    try:
        trainer.train()
        sys.exit("it trained on a batch that had mostly failed")
    except coppice.ClusterNotFound:
        pass

assert TURNS == [] and len(set(gather_object(list(parents)))) == 1
assert trainer.state.log_history[0]["reward"] == 0.25
first, second = gather_object([model.lm_head.weight.detach()])
assert torch.equal(first, second) and not torch.equal(first, before)
