"""A reply is read without its thoughts and marks, under each chat template that TRL ships."""

import re
from pathlib import Path
from types import SimpleNamespace
from unittest import TestCase

import trl
from tiny_model import TEMPLATE, bytewise
from tokenizers import Tokenizer
from transformers import PreTrainedTokenizerFast

import coppice
from coppice import rl
from coppice.adapters.trl_chat import Chat

FOLDER = Path(trl.__file__).parent / "chat_templates"
ACTION, THOUGHT = "m0: echo '<b>' >f", "Perhaps m0: reboot. No."


def reader(template: str, end: str, marks: list[str]):
    tokens = Tokenizer.from_str(bytewise.to_str())
    tokens.add_special_tokens(marks)
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=tokens, bos_token="<s>", eos_token=end)
    tokenizer.chat_template = template
    settings: dict[str, object] = {"chat_template": None, "chat_template_kwargs": {}}
    ends = [tokenizer.eos_token_id]
    chat = Chat(SimpleNamespace(processing_class=tokenizer, eos_token_ids=ends, **settings))
    assert not getattr(tokenizer, "response_template", None)
    return lambda turn: chat.reply_in(tokenizer(turn + end)["input_ids"])


def marks_in(text: str) -> list[str]:
    return sorted(set(re.findall(r"<\|[^<>\s]+>|<[^<>\s]+\|>|</?think>|\[/?[A-Z_]+\]", text)))


GPT_OSS = "<|channel|>analysis<|message|>{}<|end|><|start|>assistant<|channel|>final<|message|>{}"
for name, end, form in (
    ("gptoss", "<|return|>", GPT_OSS),
    ("gemma4", "<turn|>", "<|channel>thought\n{}<channel|>{}"),
    ("qwen3", "<|im_end|>", "<think>{}</think>\n\n{}"),
    ("mistral_medium_3_5", "</s>", "[THINK]{}[/THINK]{}"),
    ("cohere2", "<|END_OF_TURN_TOKEN|>", "<|START_RESPONSE|>{1}<|END_RESPONSE|>"),
):
    template = (FOLDER / f"{name}.jinja").read_text()
    for known in template, f"{template}{{# A copy that TRL does not know. #}}":
        read = reader(known, end, marks_in(template + form))
        assert rl.parse_reply(read(form.format(THOUGHT, ACTION)), ["m0"]) == ACTION, name

read = reader((FOLDER / "gptoss.jinja").read_text(), "<|return|>", marks_in(GPT_OSS))
assert read("<|channel|>analysis<|message|>m0: reboot") == ""

wrapped = TEMPLATE.replace("{{ m.content }}", "<say>{{ m.content }}</say>")
with TestCase().assertRaisesRegex(coppice.InvalidRequest, "response_template"):
    reader(wrapped, "<end>", ["<begin>"])
