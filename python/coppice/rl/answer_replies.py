"""Finds the action in a model's reply, for a task that asks for an answer."""

import re
from collections.abc import Sequence
from contextlib import suppress

from . import replies
from .actions import DONE, LONGEST_ACTION, FormatError
from .answers import action_for, in_action

# A reply needs the colon, and no capital, since prose may begin "Done: " or "done with".
_HANDS_IN = re.compile(r"\b(?:done|DONE) ?:")
_ANOTHER = re.compile(rf"(?:^|[.!?:]\s)[ \t`*]{{0,20}}{_HANDS_IN.pattern}", re.MULTILINE)
_FENCE = "```"


def parse_reply(reply: str, machines: Sequence[str], *, looks: bool = False) -> str:
    """Like `replies.parse_reply`, for a task whose `done` takes an answer."""
    try:
        if (action := _find_action(reply, machines, looks)) == DONE:
            raise FormatError("your `done` has no answer, so nothing was done")
    except FormatError as error:
        advice = "To hand in your answer, end with the line `done: ANSWER`"
        raise FormatError(f"{error}. {advice}") from error
    return action


def _find_action(reply: str, machines: Sequence[str], looks: bool) -> str:
    text = reply.rpartition("</think>")[2].replace("\r\n", "\n").strip()
    if not (found := _split(text, machines, looks)):
        if in_action(action := replies.parse_reply(reply, machines, looks=looks)):
            raise FormatError("your command begins with `done`, so nothing was done")
        return action
    lead, answer = found
    label = rf"{'(?:look +)?' if looks else ''}(?:{'|'.join(map(re.escape, machines))}):\s"
    has_a_command = re.search(rf"(?:\n[ \t]{{0,20}}|[.!?]\s|`){label}", answer)
    if has_a_command or _ANOTHER.search(lead) or _ANOTHER.search(answer):
        raise FormatError("your reply has several actions, so nothing was done")
    return action_for(re.sub(r"^`([^`]+)`\.?$", r"\1", answer))


def _split(text: str, machines: Sequence[str], looks: bool) -> tuple[str, str] | None:
    """What leads up to an answer, and the answer. It counts only where a plain `done` would."""
    is_fenced = text.endswith(_FENCE)
    start = text.rfind(_FENCE, 0, -len(_FENCE)) if is_fenced else text.rfind("\n")
    if len(text) > 2 * LONGEST_ACTION or not (mark := _HANDS_IN.search(text, max(start, 0))):
        return None
    lead, answer, end = text[: mark.start()], text[mark.end() :], ""
    if is_fenced:
        answer, end = answer.removesuffix(_FENCE), _FENCE
    for quote in () if is_fenced else ("`", "**"):
        if lead.endswith(quote) and answer.removesuffix(".").endswith(quote):
            lead, answer = lead.removesuffix(quote), answer.removesuffix(".").removesuffix(quote)
    with suppress(FormatError):
        if replies.parse_reply(lead + DONE + end, machines, looks=looks) == DONE:
            return lead, answer.strip()
    return None
