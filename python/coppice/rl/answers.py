"""An agent's answer, such as a diagnosis: how it is handed in, and how it is graded."""

import re
from collections.abc import Callable
from typing import SupportsFloat

from .. import errors
from . import verdicts

Grader = Callable[[str], object]

_ACTION = re.compile(r"done(?:\s*:|\s)\s*(\S.*)", re.DOTALL)


def action_for(text: str) -> str:
    return f"done: {text.strip()}" if text.strip() else "done"


def in_action(action: str) -> str | None:
    found = _ACTION.fullmatch(action.strip())
    return found[1] if found and found[1] != ":" else None


class Answer:
    """What was handed in. Each grader reads it once, since a grader may be a model."""

    def __init__(self, text: str | None, is_asked_for: bool = True) -> None:
        self._is_asked_for = is_asked_for
        self._text = text
        self._grades: dict[int, tuple[Grader, object]] = {}  # It holds each, so no id is reused.
        self.times_read = 0

    def graded_by(self, grader: Grader) -> object:
        if not self._is_asked_for:
            raise errors.InvalidRequest(
                "a goal grades an answer, and its task asks for none. Give the task a question, "
                'such as `answer="Name the faulty service."`'
            )
        self.times_read += 1
        if self._text is None:
            return False
        if id(grader) not in self._grades:
            self._grades[id(grader)] = grader, _grade(grader, self._text)
        return self._grades[id(grader)][1]


def _grade(grader: Grader, text: str) -> object:
    try:
        found = grader(text)
    except Exception as error:  # It costs this episode its reward, and never passes for a 0.
        raise errors.Error(f"the grader of an answer failed: {error!r}") from error
    if isinstance(found, SupportsFloat) and float(found) not in (0, 1):
        return verdicts.grade(found, grader)
    return verdicts.is_true(found, grader)
