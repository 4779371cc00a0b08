"""Chooses a task's faults, and makes its prompt and its judge from its parts."""

import operator
import re
import threading
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence

from ... import errors
from ...blocking import Cluster
from .. import swarm, swarm_api, visitor
from .. import swarm_probes as probes
from .. import swarm_site as site
from ..task import Goal, Probe, Task, all_of, fails
from . import daemon, holds, network, service, store
from .parts import Draws, Part

_MAKERS: Mapping[str, Callable[[Draws, str | None], Part]] = {
    "store": store.part,
    "service": service.part,
    "daemon": daemon.part,
    "network": network.part,
}
_AREAS: dict[str, Iterable[str]] = {"store": store.KINDS, "service": service.KINDS}
_AREAS |= {"daemon": daemon.KINDS, "network": network.KINDS}
_AREA_OF = {kind: area for area, kinds in _AREAS.items() for kind in kinds}
_HELD_OUT = (
    *("bad-override", "lost-data", "stale-copy", "wrong-address"),
    *("missing-folder", "missing-image", "wrong-target-port"),
    *("customers-blocked", "member-misconfigured"),
)
KINDS: Mapping[str, Sequence[str]] = {
    "train": tuple(kind for kind in _AREA_OF if kind not in _HELD_OUT),
    "test": _HELD_OUT,
}
"""The kinds of fault in each split."""

# One command, run on every machine, undoes each of these. They are drawn a third as often.
_NEED_NO_DIAGNOSIS = {
    *("link-down", "no-forwarding", "slow-interface", "overlay-blocked", "port-redirected"),
    *("customers-blocked", "port-blocked", "frozen-process", "masked-unit", "bad-override"),
    "member-locked-out",
}
_SHARES = {"healthy": 4, "easy": 32, "medium": 40, "hard": 24}
LEVELS = tuple(_SHARES)
_REQUEST = "Make everything as it should be. What you cannot mend, leave no worse."

_NAME = re.compile(rf"swarm-({'|'.join(KINDS)})-(0|[1-9][0-9]{{0,19}})(?:-({'|'.join(LEVELS)}))?")
_drawn: weakref.WeakValueDictionary[str, Task] = weakref.WeakValueDictionary()
_drawing = threading.Lock()


def draw(
    seed: int, split: str = "train", environment: str = "swarm", *, level: str | None = None
) -> Task:
    """The task for a seed, which is the same in every process. `rl.start` also takes its name.

    Args:
        split: "train" or "test", which have no kind of fault in common.
        level: "easy" has one fault, whose symptom the prompt gives. "medium" has one among
            distractions, "hard" has two, and "healthy" none. By default the seed decides.
    """
    for what, given, choices in (
        ("split", split, tuple(KINDS)),
        ("environment of generated tasks", environment, ("swarm",)),
        ("level", level or LEVELS[0], LEVELS),
    ):
        if given not in choices:
            raise errors.InvalidRequest(f"there is no {what} {given!r}, only {', '.join(choices)}")
    if not hasattr(seed, "__index__") or not 0 <= operator.index(seed) < 1 << 64:
        raise errors.InvalidRequest(f"a seed is a whole number from 0 to 2**64 - 1, not {seed!r}")
    name = f"{environment}-{split}-{operator.index(seed)}" + (f"-{level}" if level else "")
    with _drawing:
        if not (task := _drawn.get(name)):
            task = _drawn[name] = _assemble(name, split, level)
        return task


def find(name: str) -> Task | None:
    """The generated task of this name, if there is one."""
    found = _NAME.fullmatch(name)
    return draw(int(found[2]), found[1], level=found[3]) if found else None


def _choose_kinds(draws: Draws, split: str, level: str) -> dict[str, str]:
    """By area. A fault of the network would also break a service, so those never pair."""
    chosen: dict[str, str] = {}
    weights = [1 if kind in _NEED_NO_DIAGNOSIS else 3 for kind in KINDS[split]]
    while len(chosen) < {"healthy": 0, "hard": 2}.get(level, 1):
        [kind] = draws.choices(KINDS[split], weights)
        if not {"network", "service"} <= {*chosen, _AREA_OF[kind]}:
            chosen.setdefault(_AREA_OF[kind], kind)
    return chosen


def _assemble(name: str, split: str, level: str | None) -> Task:
    draws = Draws(name)
    level = level or draws.choices(LEVELS, list(_SHARES.values()))[0]
    kinds = _choose_kinds(draws, split, level)
    areas = {"network", "store", *kinds}
    if level != "easy":
        areas.add("daemon")
        if "network" not in kinds and draws.random() < 0.25:
            areas.add("service")
    parts = {area: make(draws, kinds.get(area)) for area, make in _MAKERS.items() if area in areas}
    others = draws.sample(holds.OTHERS, 1 if level == "easy" else 3)
    held = [make(draws) for make in (holds.batch_job, *others)]
    broken = [part for area, part in parts.items() if area in kinds]
    healthy = [part for area, part in parts.items() if area not in kinds]

    def set_up(cluster: Cluster) -> None:
        visitor.disguise(cluster)
        for hold in held:
            hold.set_up(cluster)

    def inject(cluster: Cluster) -> None:
        for part in parts.values():
            part.inject(cluster)

    page = (
        f"{broken[0].symptom} That began during a change, which was left unfinished."
        if level == "easy"
        else "Monitoring has raised an alarm, which may be false."
    )
    contracts = [part.contract for part in parts.values()]
    left_alone = f"Leave these as they are: {'; '.join(hold.what for hold in held)}."
    return Task(
        name=name,
        prompt=swarm.ABOUT + "\n\n".join([*contracts, left_alone, f"{page} {_REQUEST}"]),
        prepare=swarm.prepare,
        set_up=set_up,
        inject=inject,
        goals={part.name: _goal([part], healthy) for part in broken}
        or {"everything still works": _goal([], healthy)},
        keep={**{hold.what: hold.state for hold in held}, **swarm.ALWAYS_KEPT},
        settle=swarm.SETTLE_S,
        watch_time=swarm.WATCH_S,
        probe_time=90 * max(len(broken), 1),
        fix=[action for part in broken for action in part.fix],
        faults=tuple(kinds.values()),
        level=level,
    )


def _goal(broken: Sequence[Part], healthy: Sequence[Part]) -> Goal:
    """Whatever was healthy must work too, so no credit is earned at its expense."""
    parts = [*broken, *healthy]
    audits: dict[str, Probe] = {
        "the replicas of `web`": site.has_its_replicas,
        "Swarm's managers": swarm_api.every_manager_answers,
    }

    def is_stuck(cluster: Cluster) -> object:
        return any(part.stuck(cluster) for part in broken)

    return Goal(
        all_of(*(part.works for part in parts)),
        watch={name: probe for part in parts for name, probe in part.watch.items()},
        audits=audits | {name: probe for part in parts for name, probe in part.audits.items()},
        stuck=all_of(is_stuck, probes.none_is_booting),
        fault_took=all_of(*(fails(part.is_faultless) for part in broken)),
        still_works=all_of(*(part.still_works for part in broken)),
        fix=[action for part in broken for action in part.fix],
    )
