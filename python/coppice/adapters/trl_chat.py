"""Turns an episode's text into a model's tokens and back, by a TRL trainer's chat template."""

import copy
import os
from contextlib import suppress
from itertools import groupby
from typing import Any

from trl.chat_template_utils import add_response_schema, parse_response

from .. import errors

_REPLY, _OBSERVATION = "@the reply@", "@the observation@"


class Chat:
    """Raises InvalidRequest if the template's replies cannot be read."""

    def __init__(self, trainer: Any) -> None:
        self._trainer = trainer
        self._tokenizer = trainer.processing_class
        self._parser = _with_a_parser(self._tokenizer, trainer.chat_template)
        turns = self._render("prompt", _REPLY, _OBSERVATION)
        self._before, _, self._after = turns.partition(_REPLY)[2].partition(_OBSERVATION)
        self._require_readable_replies()

    def begin(self, prompt: str) -> list[int]:
        return self._encode(self._render(prompt))

    def answer(self, last_token: int, observation: str) -> list[int]:
        """What ends the model's turn, unless it has done so, and leads up to its next.

        A guest's output cannot forge a turn, since a special token's text in it stays text.
        """
        before = self._encode(self._before)
        if last_token in before and last_token in self._trainer.eos_token_ids:
            before = before[before.index(last_token) + 1 :]
        return (
            before
            + self._encode(observation, split_special_tokens=True)
            + self._encode(self._after)
        )

    def is_cut_off(self, turn: list[int]) -> bool:
        is_longest = len(turn) >= self._trainer.args.max_completion_length
        return is_longest and turn[-1] not in self._trainer.eos_token_ids

    def reply_in(self, turn: list[int]) -> str:
        """What the model says in a turn, without its thoughts or its format's marks."""
        return self._reply_in(turn, self.begin("prompt"))

    def _reply_in(self, turn: list[int], context: list[int]) -> str:
        """Without a parser, the reply is the last text that no special token divides."""
        if self._parser is not None:
            content = parse_response(self._parser, turn, prefix=context)["content"]
            turn = self._encode(content)  # It may keep a mark of the turn's end.
        marks = {n for n, token in self._tokenizer.added_tokens_decoder.items() if token.special}
        texts = [
            str(self._tokenizer.decode(list(tokens)))
            for is_mark, tokens in groupby(turn, marks.__contains__)
            if not is_mark
        ]
        return next((text for text in reversed(texts) if text.strip()), "")

    def _require_readable_replies(self) -> None:
        """Or else every step would be a format error, and a run would train on rewards of 0."""
        whole = self._render("prompt", _REPLY, asks=False)
        context = os.path.commonprefix([whole, self._render("prompt")])
        lead, _, end = whole.removeprefix(context).partition(_REPLY)
        turn = self._encode(lead + _REPLY + end)
        stops = [n for n, token in enumerate(turn) if token in self._trainer.eos_token_ids]
        read = self._reply_in(turn[: stops[0] + 1] if stops else turn, self._encode(context))
        if (found := read.rpartition("</think>")[2].strip()) != _REPLY:
            raise errors.InvalidRequest(
                f"under this chat template the reply {_REPLY!r} is read as {found!r}. Give the "
                "tokenizer a `response_template`, which says where a reply's content is."
            )

    def _encode(self, text: str, **options: bool) -> list[int]:
        return list(self._tokenizer(text, add_special_tokens=False, **options)["input_ids"])

    def _render(self, *turns: str, asks: bool = True) -> str:
        roles = ("user", "assistant")
        return str(
            self._tokenizer.apply_chat_template(
                [{"role": roles[index % 2], "content": text} for index, text in enumerate(turns)],
                tokenize=False,
                add_generation_prompt=asks,
                chat_template=self._trainer.chat_template,
                **self._trainer.chat_template_kwargs,
            )
        )


def _with_a_parser(tokenizer: Any, chat_template: str | None) -> Any:
    """None if neither the tokenizer nor TRL knows the format of its replies."""
    if any(getattr(tokenizer, name, None) for name in ("response_template", "response_schema")):
        return tokenizer
    own = copy.copy(tokenizer)  # The trainer saves its tokenizer with each checkpoint.
    own.chat_template = chat_template or tokenizer.chat_template
    with suppress(ValueError):
        return add_response_schema(own)
    return None
