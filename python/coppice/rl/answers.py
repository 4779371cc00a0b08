"""An agent's answer, such as a diagnosis: how it is handed in, and how it is graded."""

import re
from collections.abc import Callable
from typing import SupportsFloat

from .. import errors
from . import verdicts

Grader = Callable[[str], object]

_ACTION = re.compile(r"done(?::|\s)\s*(\S.*)", re.DOTALL)
# Prose may begin with "Done checking", so in a reply a capital needs the colon.
_IN_A_REPLY = r"(?:[Dd]one:|DONE:|done )"
_ENDINGS = [
    re.compile(rf"(.*?)```(?:\w*\n)?\s*{_IN_A_REPLY}([^`]+)```", re.DOTALL),
    re.compile(rf"((?s:.*))`{_IN_A_REPLY}([^`]+)`\.?"),
    re.compile(rf"((?s:.*\n)?)[ \t]*{_IN_A_REPLY}(.+)"),
]


def action_for(text: str) -> str:
    return f"done: {text.strip()}" if text.strip() else "done"


def in_action(action: str) -> str | None:
    found = _ACTION.fullmatch(action.strip())
    return found[1] if found else None


def split_reply(reply: str) -> tuple[str, str] | None:
    """What leads up to the answer that a model's reply ends with, and that answer."""
    thoughts, end, text = reply.rpartition("</think>")
    for ending in _ENDINGS:
        if found := ending.fullmatch(text.replace("\r\n", "\n").strip()):
            return thoughts + end + found[1], found[2].strip()
    return None


class Answer:
    """What was handed in. Each grader reads it once, since a grader may be a model."""

    def __init__(self, text: str | None) -> None:
        self._text = text
        self._grades: dict[int, object] = {}

    def graded_by(self, grader: Grader) -> object:
        if self._text is None:
            return False
        if id(grader) not in self._grades:
            self._grades[id(grader)] = _grade(grader, self._text)
        return self._grades[id(grader)]


def _grade(grader: Grader, text: str) -> object:
    try:
        found = grader(text)
    except Exception as error:  # It costs this episode its reward, and never passes for a 0.
        raise errors.Error(f"the grader of an answer failed: {error!r}") from error
    if isinstance(found, SupportsFloat) and float(found) not in (0, 1):
        return verdicts.grade(found, grader)
    return verdicts.is_true(found, grader)
