"""Reads what a probe gives as a verdict, and refuses what could be read in two ways.

Python calls `{"success": False}`, `(False, "why")`, "FAIL" and 0.05 true. To take them so would pay
for a failed repair.
"""

import enum
import re
import reprlib
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from fractions import Fraction
from typing import SupportsFloat

from .. import errors
from ..values import Result

_PLACES = 12
_LARGEST_DENOMINATOR = 10_000


class Printed(list[str]):
    """The output of commands that all succeeded."""

    def __init__(self, results: Iterable[Result]) -> None:
        self.results = list(results)
        super().__init__(each.stdout for each in self.results)


@dataclass(frozen=True)
class Grade:
    """What a probe from `graded` gives."""

    share: float


def grade(found: object, probe: object) -> Grade:
    """A grader that gives no grade has failed, which is never a reward of 0."""
    if isinstance(found, Grade):
        return found
    if not isinstance(found, SupportsFloat) or not 0 <= round(float(found), _PLACES) <= 1:
        raise errors.InvalidRequest(
            f"{_describe(probe)} is graded, and gave {reprlib.repr(found)}. Have it give a number "
            "from 0 to 1."
        )
    return Grade(without_rounding_error(float(found)))


def without_rounding_error(share: float) -> float:
    """Makes 0.1 + 0.2 equal to 0.3, and leaves a fraction such as 1 / 3 as it is."""
    fraction = float(Fraction(share).limit_denominator(_LARGEST_DENOMINATOR))
    return fraction if abs(fraction - share) < 10 ** -_PLACES else round(share, _PLACES)


def credit(found: object, probe: object) -> float:
    """A goal's share of its reward. It is True or False unless the goal is graded."""
    return found.share if isinstance(found, Grade) else is_true(found, probe)


def is_true(found: object, probe: object) -> bool:
    """Raises InvalidRequest, with what to write, for a value that may stand for a failure."""
    if isinstance(found, Grade):
        advice = "A fraction must be a whole goal, or a Goal's `is_met`, and no part of one."
    elif isinstance(found, enum.Enum):
        advice = "Compare it with the member that means success."
    elif isinstance(found, SupportsFloat):  # It may be one of NumPy's.
        if float(found) in (0, 1):
            return float(found) == 1
        advice = (
            "Compare it, as in `lambda cluster: rate(cluster) >= 0.99`. To pay a fraction from 0 "
            "to 1, make the goal `rl.graded(rate)`."
        )
    elif not found or isinstance(found, Printed | re.Match) or hasattr(found, "__bool__"):
        return bool(found)
    elif isinstance(found, Mapping):
        advice = 'Pick the verdict out, as in `lambda cluster: oracle(cluster)["success"]`.'
    else:
        advice = (
            'Give True or False, as in `lambda cluster: status(cluster) == "ok"`. Write '
            "`bool(...)` if anything but an empty value means success."
        )
    raise errors.InvalidRequest(
        f"{_describe(probe)} gave {reprlib.repr(found)}, which could mean a failure. {advice}"
    )


def _describe(probe: object) -> str:
    code = getattr(probe, "__code__", None)
    return f"the probe at {code.co_filename}:{code.co_firstlineno}" if code else f"{probe!r}"
