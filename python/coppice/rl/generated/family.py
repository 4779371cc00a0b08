"""What a set of generated tasks have in common."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from ..machine_probes import MACHINES
from ..task import Probe
from .holds import Hold
from .parts import Change, Draws, Part

SPLITS = ("train", "test")


class Area(NamedTuple):
    """A task has at most one part from each area, with at most one fault."""

    name: str
    kinds: Collection[str]
    make: Callable[[Draws, str | None], Part]
    """Draws a part with this kind of fault, or a healthy one."""


@dataclass(frozen=True, kw_only=True)
class Family:
    """The order of its areas, kinds and holds decides which task a seed draws.

    Trajectories and benchmarks name tasks, so new kinds go into a new family.
    """

    name: str
    """What `draw` takes as its `environment`."""
    environment: str
    about: str
    """How every prompt begins."""
    prepare: Change
    machines: Sequence[str] = MACHINES
    """Those on which parts and holds are drawn."""
    areas: Sequence[Area]
    held_out: Sequence[str]
    """The kinds of the split "test"."""
    need_no_diagnosis: Collection[str]
    """Kinds that one blind command undoes. They are drawn a third as often."""
    can_pair: Callable[[set[str]], bool]
    """Whether a hard task may have faults in these areas. Each goal must be possible by itself."""
    choose_areas: Callable[[Draws, set[str], str], set[str]]
    """Given the faulty areas and the level, the others of which a task has a part."""
    holds: Sequence[Callable[[Draws], Hold]]
    keep: Mapping[str, Probe]
    audits: Mapping[str, Probe] = field(default_factory=dict)
    fix_variable: str = ""
    """NAME=VALUE, which keeps the settings that an agent gave its tools from a goal's fix."""
    settle_s: Sequence[float]
    watch_s: float
    probe_s: float
    """For each goal."""

    def kinds(self, split: str) -> Sequence[str]:
        if split == "test":
            return self.held_out
        return tuple(k for area in self.areas for k in area.kinds if k not in self.held_out)

    def area_of(self, kind: str) -> str:
        return next(area.name for area in self.areas if kind in area.kinds)
