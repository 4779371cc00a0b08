"""What a generated task is put together from."""

from __future__ import annotations

import random
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

from ...blocking import Cluster
from ..task import Probe

Choice = TypeVar("Choice")
Maker = TypeVar("Maker", bound=Callable[..., object])
Change = Callable[[Cluster], object]

_NAMES = """accounts archive auction badges basket billing booking catalog checkout coupons delivery
    feedback forecast gallery inbox invoices ledger loyalty manuals orders payroll pricing quotes
    ratings receipts refunds reports returns rosters search shipping surveys tickets timetable
    tracking uploads vouchers wallet warranty wishlist""".split()
_PORTS = [*range(3000, 4700), *range(8000, 9999)]
_INJECT_TIMEOUT_S = 120


class Draws(random.Random):
    """Gives no name or port twice."""

    def __init__(self, seed: str, machines: Sequence[str]) -> None:
        super().__init__(seed)
        self.machines = machines
        self._taken: set[object] = set()

    def name(self) -> str:
        return self.fresh(_NAMES)

    def port(self) -> int:
        return self.fresh(_PORTS)

    def token(self) -> str:
        return f"{self.getrandbits(64):016x}"

    def machine(self, but: Sequence[str | None] = ()) -> str:
        return self.choice([each for each in self.machines if each not in but])

    def rule_out(self, *machines: str) -> None:
        """`machine` gives these no more, since a fault destroys them."""
        self.machines = [each for each in self.machines if each not in machines]

    def claim(self, *things: object) -> None:
        """Notes that one part or hold judges these, as it does whatever it has drawn afresh."""
        self._taken.update(things)

    def is_claimed(self, choice: object) -> bool:
        return choice in self._taken

    def fresh(self, choices: Sequence[Choice]) -> Choice:
        """One that this has not given before."""
        chosen = self.choice([each for each in choices if each not in self._taken])
        self._taken.add(chosen)
        return chosen


class Kinds(dict[str, Maker]):
    """The functions that draw one part's faults, by kind."""

    def add(self, maker: Maker) -> Maker:
        """A decorator. `_link_down` is the kind "link-down"."""
        self[maker.__name__.strip("_").replace("_", "-")] = maker
        return maker


@dataclass(frozen=True, kw_only=True)
class Part:
    """One thing that the cluster does, and what is wrong with it, if anything is.

    A faulty part broke in the middle of a change. So it also lacks one drawn value of its contract,
    which is nowhere in the cluster, and which no script can supply without reading the prompt.
    """

    name: str
    contract: str
    """What the prompt says that it should do."""
    symptom: str = ""
    """What the prompt of an easy task says is wrong."""
    inject: Change = lambda cluster: None
    fix: Sequence[str] = ()
    """It must also work when some or all of it has been done already."""
    finish: Sequence[str] = ()
    """Supplies the value alone. Give it if `fix` could undo another way of mending the fault."""
    works: Probe
    is_faultless: Probe
    """Whether it works, but for the value that it lacks."""
    still_works: Probe = lambda cluster: True
    """Whether it does as much as the fault left it doing."""
    watch: Mapping[str, Probe] = field(default_factory=dict)
    audits: Mapping[str, Probe] = field(default_factory=dict)
    keep: Mapping[str, Probe] = field(default_factory=dict)


def run(machine: str, script: str) -> Change:
    """A script that must succeed, or else the task does not start."""
    return lambda cluster: cluster[machine].exec(["sh", "-ec", script], _INJECT_TIMEOUT_S).check()


def in_turn(*changes: Change) -> Change:
    return lambda cluster: [change(cluster) for change in changes]
