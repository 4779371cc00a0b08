"""An agent's answer, such as a diagnosis: how it is handed in, and how it is graded."""

import logging
import re
from collections.abc import Callable, Sequence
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


def in_fix(fix: Sequence[str]) -> str | None:
    """The right answer, if these actions end with one."""
    return in_action(fix[-1]) if fix else None


class Answer:
    """What was handed in. Each grader reads it once, since a grader may be a model."""

    def __init__(
        self, text: str | None, is_asked_for: bool = True, right: str | None = None
    ) -> None:
        """`right` is an answer that every sound grader can read."""
        self._right = right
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
            self._grades[id(grader)] = grader, _grade(grader, self._text, self._right)
        return self._grades[id(grader)][1]


def _grade(grader: Grader, text: str, right: str | None) -> object:
    """An answer that makes its grader raise, twice, while the right one does not, is wrong."""
    found, error = _try(grader, text)
    if error and right is not None and not _try(grader, right)[1]:
        found, again = _try(grader, text)
        if again:
            logging.getLogger("coppice.rl").warning("an answer made its grader raise %.300r", again)
            return False
    elif error:  # It costs this episode its reward, and never passes for a 0.
        raise errors.Error(f"the grader of an answer failed: {error!r}") from error
    if isinstance(found, SupportsFloat) and float(found) not in (0, 1):
        return verdicts.grade(found, grader)
    return verdicts.is_true(found, grader)


def _try(grader: Grader, text: str) -> tuple[object, Exception | None]:
    try:
        return grader(text), None
    except Exception as error:
        return None, error
