"""Who owns each way in which an episode can be cut short. Every connector asks here.

What the policy brought about is scored, or else a model would learn to void its bad episodes. What
the fleet or the model's provider brought about leaves the episode with no reward. refusals.py
decides whose a refused request is.
"""

import re
import statistics
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

from .. import errors

# A policy that manages clusters itself can bring these about too.
_OF_A_FLEETS_USER = (
    errors.BadEnvironment,
    errors.BudgetExceeded,
    errors.DeadlineExceeded,
    errors.NotFound,
    errors.Overloaded,
    errors.Paused,
    errors.PermissionDenied,
    errors.Protected,
    errors.QuotaExceeded,
)
_NAMES_A_BREAKDOWN = re.compile("error|abort|cancel|fail|timeout|resource", re.I)
_NAMES_A_LIMIT = re.compile(
    "length|max|limit|exceed|truncat|incomplete|"
    "filter|safety|recit|block|prohibit|refus|sensitive|spii|guardrail",
    re.I,
)
# A request is overdue once it has taken this many times as long as the others, and so long.
_OVERDUE_FACTOR = 3
_OVERDUE_S = 5


class FleetFailure(RuntimeError):
    """It is no `coppice.Error`, since a framework would show some of those to the model."""


class ModelFailed(errors.Error):
    """The model's provider gave no answer. That is no fault of the model's."""


class LostTime(NamedTuple):
    """Wall seconds that the fleet has cost an episode. No guest can add to its own."""

    out_of_reach_s: float
    starved_s: float

    def since(self, earlier: "LostTime") -> "LostTime":
        return LostTime(*(now - then for now, then in zip(self, earlier)))


def is_policys_doing(error: BaseException, manages_clusters: bool = False) -> bool:
    """Whether an action raised this because of what the policy asked for, or did to a guest."""
    return (
        isinstance(error, errors.InvalidRequest)
        or errors.is_guests_doing(error)
        or (manages_clusters and isinstance(error, _OF_A_FLEETS_USER))
    )


@contextmanager
def marking_fleet_failures(manages_clusters: bool = False) -> Iterator[None]:
    """Raises FleetFailure in place of each `coppice.Error` that is not the policy's doing."""
    try:
        yield
    except errors.Error as error:
        if is_policys_doing(error, manages_clusters):
            raise
        raise FleetFailure(f"{type(error).__name__}: {error}") from error


def finish_reason_in(response: Mapping[str, Any]) -> str | None:
    """The provider's own word, for a framework that keeps only the words that it knows."""
    [choice, *_] = response.get("choices") or response.get("candidates") or [{}]
    return choice.get("finish_reason") or choice.get("finishReason") or None


def is_broken_off(finish_reason: object) -> bool:
    """Whether the provider failed in the middle of a reply."""
    return bool(_NAMES_A_BREAKDOWN.search(str(finish_reason)))


def require_a_whole_reply(is_empty: bool, finish_reasons: Sequence[str | None]) -> None:
    """`finish_reasons` has the provider's own word for each reply, and this one's is last.

    Some providers never give one, so a reply that lacks one is taken if it is not empty, and no
    earlier one had a reason.
    """
    last = finish_reasons[-1]
    if is_broken_off(last) or (not last and (any(finish_reasons) or is_empty)):
        raise ModelFailed("the model's endpoint broke off its reply")


def is_cut_off(finish_reason: object) -> bool:
    """Whether a reply was stopped for what the model wrote. That is a format error."""
    return bool(_NAMES_A_LIMIT.search(str(finish_reason)))


def is_a_failed_call(finish_reason: object) -> bool:
    """For a reply that has no tool call. Whether the model meant to make one."""
    return bool(re.search("call|tool|function|malformed", str(finish_reason), re.I))


def require_a_turn(turns: int) -> None:
    """For a conversation that the provider ended. Doing nothing earns 1 at a healthy task."""
    if not turns:
        raise ModelFailed("the model's endpoint refused the first request, so it never had a turn")


class ReplyTimes:
    """How long a conversation, which begins now, has waited for each of the model's replies."""

    def __init__(self) -> None:
        self._began = time.monotonic()
        self._waits_s: list[float] = []
        self._tokens: list[int] = []  # Of each reply that has come.

    @contextmanager
    def timing(self) -> Iterator[None]:
        began = time.monotonic()
        try:
            yield
        finally:
            self._waits_s.append(time.monotonic() - began)

    def note_reply(self, tokens: int | None) -> None:
        """For the last request. `tokens` are those that the model wrote, its reasoning included."""
        self._tokens.append(tokens or 1)

    def require_no_overdue_reply(self) -> None:
        """For an episode that a limit on wall time has ended in its last request."""
        *earlier_s, last_s = self._waits_s
        if not earlier_s or _is_overdue(last_s, max(earlier_s)):
            raise ModelFailed(
                f"time ran out when the model's endpoint had been silent {last_s:.0f} s"
            )

    def require_time_was_policys(self) -> None:
        """For an episode that such a limit has ended at any point."""
        if not self._tokens:
            return
        usual_s = statistics.median_low(self._waits_s[: len(self._tokens)])
        usual_tokens, lost_s = statistics.median_low(self._tokens), 0.0
        for wait_s, tokens in zip(self._waits_s, [*self._tokens, usual_tokens]):
            due_s = usual_s * max(1, tokens / usual_tokens)  # A long reply is the policy's doing.
            lost_s += wait_s - due_s if _is_overdue(wait_s, due_s) else 0
        if lost_s > (had_s := time.monotonic() - self._began) / 2:
            raise ModelFailed(
                f"time ran out after {had_s:.0f} s, in which the model's endpoint had been silent "
                f"{lost_s:.0f} s for longer than usual"
            )


def _is_overdue(wait_s: float, usual_s: float) -> bool:
    return wait_s > max(_OVERDUE_S, _OVERDUE_FACTOR * usual_s)


def require_time_was_policys(allowed_s: float, lost: LostTime) -> None:
    """For an episode that a framework's limit on wall time has ended.

    Clusters share a host's cores, so some waiting for one is no failure.
    """
    if lost.out_of_reach_s > 0 or lost.starved_s > allowed_s / 2:
        raise FleetFailure(
            f"the agent ran out of its {allowed_s:.0f} s, in which the fleet was out of reach for "
            f"{lost.out_of_reach_s:.0f} s, and its cluster waited {lost.starved_s:.0f} s for a core"
        )
