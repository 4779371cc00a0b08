"""What the judge finds."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from .verdicts import without_rounding_error


@dataclass(frozen=True)
class Score:
    """How well a task was done."""

    goals: Mapping[str, float]
    """Whether each goal is met. A `graded` one has a number from 0 to 1."""
    damage: Sequence[str]
    """What was to be kept as it was, and is not."""

    @property
    def reward(self) -> float:
        """The mean of the goals, or 0 if there is any damage."""
        mean = sum(self.goals.values()) / len(self.goals)
        return 0.0 if self.damage else without_rounding_error(mean)

    def __str__(self) -> str:
        lines = [f"{_how_far(met)}: {goal}" for goal, met in self.goals.items()]
        lines += [f"damaged: {what}" for what in self.damage]
        return "\n".join([f"reward {_two_places(self.reward):.2f}", *lines])


def _how_far(credit: float) -> str:
    return "met" if credit == 1 else f"{_two_places(credit):.0%} met" if credit else "not met"


def _two_places(share: float) -> float:
    """What is not 0 or 1 is never shown as that."""
    return min(max(share, 0.01), 0.99) if 0 < share < 1 else share
