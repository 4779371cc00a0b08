"""Limits on what an agent may do to a task's cluster."""

from collections.abc import Sequence
from dataclasses import dataclass

from .. import errors
from ..blocking import Cluster

ROOT = "root"


@dataclass(frozen=True, kw_only=True)
class Access:
    """What the agent's actions may touch. The task's own functions and probes have no limits.

    It limits actions, and not the network: from its machines the agent reaches whatever they do.
    """

    machines: Sequence[str] | None = None
    """Those on which it may act, or None for all. A command that names none runs on the first."""
    user: str = ROOT
    """Its commands run as this user, who must be on each of those machines."""
    power_cycle: bool = True
    """Whether it may reset those machines."""

    def __post_init__(self) -> None:
        is_a_list = isinstance(self.machines, Sequence) and not isinstance(self.machines, str)
        if self.machines is not None and not (is_a_list and self.machines):
            raise errors.InvalidRequest(
                f'`access.machines` is a list of one name or more, such as ["m0"], not '
                f"{self.machines!r}"
            )

    def _machines_of(self, cluster: Cluster) -> list[str]:
        return [str(each) for each in self.machines or cluster.machines]

    def _describe(self) -> list[str]:
        """A sentence for the agent about each limit."""
        return [
            *([f"You may act only on {', '.join(self.machines)}."] if self.machines else []),
            *([f"Your commands run as {self.user}, not as root."] if self.user != ROOT else []),
            *([] if self.power_cycle else ["You may not power-cycle a machine."]),
        ]

    def _check(self, copy: Cluster) -> None:
        """Raises InvalidRequest unless it fits this healthy cluster. Give it a fork."""
        for name in self._machines_of(copy):
            if name not in copy.machines:
                raise errors.InvalidRequest(
                    f"`access.machines` names {name}. Choose from {', '.join(copy.machines)}."
                )
            if self.user != ROOT and not copy[name].exec(["id", "--", self.user]).ok:
                raise errors.InvalidRequest(
                    f"`access.user` is {self.user}, who is not on {name}. Add that user in the "
                    "environment or in `set_up`."
                )
