"""Finds the action in a model's reply, for a task that asks for an answer."""

import re
from collections.abc import Sequence

from . import replies
from .actions import DONE, LONGEST_ACTION, FormatError
from .answers import action_for, in_action

# A reply needs the colon, and no capital, since prose may begin "Done: " or "done with".
_HANDS_IN = r"(?:done|DONE) ?:"
# Each gives what leads up to the action, and the answer.
_FENCED = re.compile(rf"(.*```(?:\w*\n)?)\s*{_HANDS_IN}([^`]+)```", re.DOTALL)
_QUOTED = re.compile(rf"((?s:.*))(?:`|\*\*){_HANDS_IN}([^`*\n]+)(?:`|\*\*)\.?")
_BARE = re.compile(rf"((?s:.*\n)?(?:.*?[.!?:]\s+)??[ \t]*){_HANDS_IN}(.+)")
_ANOTHER = re.compile(rf"(?:^|[.!?:]\s)[\s`*]*{_HANDS_IN}", re.MULTILINE)


def parse_reply(reply: str, machines: Sequence[str]) -> str:
    """Like `replies.parse_reply`, for a task whose `done` takes an answer."""
    try:
        if (action := _find_action(reply, machines)) == DONE:
            raise FormatError("your `done` has no answer, so nothing was done")
    except FormatError as error:
        advice = "To hand in your answer, end with the line `done: ANSWER`"
        raise FormatError(f"{error}. {advice}") from error
    return action


def _find_action(reply: str, machines: Sequence[str]) -> str:
    """An answer counts only where a plain `done` would."""
    text = reply.rpartition("</think>")[2].replace("\r\n", "\n").strip()
    is_short = len(text) <= 2 * LONGEST_ACTION
    endings = (each.fullmatch(text) for each in (_FENCED, _QUOTED, _BARE) if is_short)
    if not (found := next(filter(None, endings), None)):
        if in_action(action := replies.parse_reply(reply, machines)):
            raise FormatError("your command begins with `done`, so nothing was done")
        return action
    lead, answer = found[1], found[2].strip()
    replies.parse_reply(f"{lead}{DONE}{'```' if found.re is _FENCED else ''}", machines)
    label = rf"(?:{'|'.join(map(re.escape, machines))}):\s"
    has_a_command = re.search(rf"(?:\n\s*|[.!?:]\s+`?|`){label}", answer)
    if has_a_command or _ANOTHER.search(lead) or _ANOTHER.search(answer):
        raise FormatError("your reply has several actions, so nothing was done")
    return action_for(re.sub(r"^`([^`]+)`\.?$", r"\1", answer))
