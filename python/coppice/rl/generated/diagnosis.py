"""The level "diagnosis", where the agent must also say which part had the fault."""

import dataclasses
import re
from collections.abc import Sequence

from ..task import Task, answer
from .family import Family
from .parts import Draws

LEVEL = "diagnosis"

_QUESTION = "In which part did the fault lie? Begin with its number, as in `part 9`."
_NUMBER = re.compile(r"^\W*([0-9]{1,9})\b|\bpart\W{0,3}([0-9]{1,9})\b", re.IGNORECASE)


def choose_parts(family: Family, draws: Draws, split: str) -> tuple[dict[str, str], set[str]]:
    """The kind of fault by its area, and the areas of all the parts.

    The prompt must not give the answer away. So the parts have to be those that would have been
    drawn with no fault, and the areas are equally likely however many kinds they have.
    """
    kinds = family.kinds(split)
    while True:
        area = draws.choice(family.areas)
        (twin := Draws("", family.machines)).setstate(draws.getstate())
        wanted = family.choose_areas(draws, {area.name}, "medium")
        own = [kind for kind in kinds if kind in area.kinds]
        if own and area.name in wanted and wanted == family.choose_areas(twin, set(), "medium"):
            return {area.name: draws.choice(own)}, wanted


def numbered(contracts: Sequence[str]) -> list[str]:
    return [f"Part {number}. {each}" for number, each in enumerate(contracts, 1)]


def asking_for(task: Task, number: int) -> Task:
    def is_right(text: str) -> bool:
        """Only the first part that it names counts, so naming them all gains nothing."""
        found = _NUMBER.search(text)
        return found is not None and int(found[1] or found[2]) == number

    return dataclasses.replace(
        task,
        answer=_QUESTION,
        goals={**task.goals, "the faulty part is named": answer(is_right)},
        fix=[*task.fix, f"done: part {number}"],
    )
