"""Chooses a task's faults, and makes its prompt and its judge from its parts."""

import operator
import re
import threading
import weakref
from collections.abc import Mapping, Sequence

from ... import errors
from ...blocking import Cluster
from .. import visitor
from ..probing import mending_nothing
from ..task import Goal, Probe, Task, all_of, fails
from . import diagnosis, kubernetes, swarm, zones
from .family import SPLITS, Family
from .holds import batch_job
from .parts import Draws, Part

_FAMILIES = {
    each.name: each for each in (swarm.FAMILY, kubernetes.FAMILY, kubernetes.POLICIES, zones.FAMILY)
}
ENVIRONMENTS = tuple(_FAMILIES)
KINDS: Mapping[str, Mapping[str, Sequence[str]]] = {
    name: {split: family.kinds(split) for split in SPLITS} for name, family in _FAMILIES.items()
}
"""The kinds of fault, by environment and split."""

_SHARES = {"healthy": 4, "easy": 32, "medium": 40, "hard": 24}
LEVELS = (*_SHARES, diagnosis.LEVEL)
_REQUEST = "Make everything as it should be. What you cannot mend, leave no worse."

_NAME = re.compile(
    rf"({'|'.join(ENVIRONMENTS)})-({'|'.join(SPLITS)})-(0|[1-9][0-9]{{0,19}})"
    rf"(?:-({'|'.join(LEVELS)}))?"
)
_drawn: weakref.WeakValueDictionary[str, Task] = weakref.WeakValueDictionary()
_drawing = threading.Lock()


def draw(
    seed: int, split: str = "train", environment: str = "swarm", *, level: str | None = None
) -> Task:
    """The task for a seed, which is the same in every process. `rl.start` also takes its name.

    Args:
        split: "train" or "test", which have no kind of fault in common.
        environment: "swarm", "kubernetes", "zones", or "kubernetes-policies", whose tasks are on
            `kubernetes` and have wrong NetworkPolicies.
        level: "easy" has one fault, whose symptom the prompt gives. "medium" has one among
            distractions, "hard" has two, and "healthy" none. By default the seed decides
            among those. "diagnosis" is like "medium", and pays half for naming the faulty part.
    """
    for what, given, choices in (
        ("split", split, SPLITS),
        ("environment of generated tasks", environment, ENVIRONMENTS),
        ("level", level or LEVELS[0], LEVELS),
    ):
        if given not in choices:
            raise errors.InvalidRequest(f"there is no {what} {given!r}, only {', '.join(choices)}")
    if not hasattr(seed, "__index__") or not 0 <= operator.index(seed) < 1 << 64:
        raise errors.InvalidRequest(f"a seed is a whole number from 0 to 2**64 - 1, not {seed!r}")
    name = f"{environment}-{split}-{operator.index(seed)}" + (f"-{level}" if level else "")
    with _drawing:
        if not (task := _drawn.get(name)):
            task = _drawn[name] = _assemble(_FAMILIES[environment], name, split, level)
        return task


def find(name: str) -> Task | None:
    """The generated task of this name, if there is one."""
    found = _NAME.fullmatch(name)
    return draw(int(found[3]), found[2], found[1], level=found[4]) if found else None


def _choose_kinds(family: Family, draws: Draws, split: str, level: str) -> dict[str, str]:
    """By area."""
    chosen: dict[str, str] = {}
    count, kinds = {"healthy": 0, "hard": 2}.get(level, 1), family.kinds(split)
    weights = [1 if kind in family.need_no_diagnosis else 3 for kind in kinds]
    while len(chosen) < count:
        [kind] = draws.choices(kinds, weights)
        if count == 1 or family.can_pair({*chosen, family.area_of(kind)}):
            chosen.setdefault(family.area_of(kind), kind)
    return chosen


def _assemble(family: Family, name: str, split: str, level: str | None) -> Task:
    draws = Draws(name, family.machines)
    level = level or draws.choices(list(_SHARES), list(_SHARES.values()))[0]
    if level == diagnosis.LEVEL:
        kinds, wanted = diagnosis.choose_parts(family, draws, split)
    else:
        kinds = _choose_kinds(family, draws, split, level)
        wanted = {*kinds, *family.choose_areas(draws, {*kinds}, level)}
    parts = {a.name: a.make(draws, kinds.get(a.name)) for a in family.areas if a.name in wanted}
    others = draws.sample(family.holds, 1 if level == "easy" else 3)
    held = [make(draws) for make in (batch_job, *others)]
    broken = [part for area, part in parts.items() if area in kinds]
    healthy = [part for area, part in parts.items() if area not in kinds]
    rest_works = all_of(*(part.works for part in healthy))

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
    kept_by_parts = {what: probe for part in parts.values() for what, probe in part.keep.items()}
    contracts = [part.contract for part in parts.values()]
    if level == diagnosis.LEVEL:
        contracts = diagnosis.numbered(contracts)
    left_alone = f"Leave these as they are: {'; '.join(hold.what for hold in held)}."
    task = Task(
        name=name,
        prompt=family.about + "\n\n".join([*contracts, left_alone, f"{page} {_REQUEST}"]),
        environment=family.environment,
        prepare=family.prepare,
        set_up=set_up,
        inject=inject,
        goals={part.name: _goal(family, [part], healthy, rest_works) for part in broken}
        or {"everything still works": _goal(family, [], healthy, rest_works)},
        healthy=not broken,
        keep=mending_nothing(
            {**{hold.what: hold.state for hold in held}, **family.keep, **kept_by_parts}
        ),
        settle=family.settle_s,
        harmless_looks=True,
        watch_time=family.watch_s,
        probe_time=family.probe_s * max(len(broken), 1),
        fix=[action for part in broken for action in part.fix],
        faults=tuple(kinds.values()),
        level=level,
    )
    if level == diagnosis.LEVEL:
        [faulty] = kinds
        return diagnosis.asking_for(task, list(parts).index(faulty) + 1)
    return task


def _goal(
    family: Family, broken: Sequence[Part], healthy: Sequence[Part], rest_works: Probe
) -> Goal:
    """Whatever was healthy must work too, so no credit is earned at its expense."""
    parts = [*broken, *healthy]
    audits = {name: probe for part in parts for name, probe in part.audits.items()}
    return Goal(
        all_of(*(part.works for part in broken)),
        requires=rest_works,
        watch={name: probe for part in parts for name, probe in part.watch.items()},
        audits={**family.audits, **audits},
        fault_took=all_of(*(fails(part.is_faultless) for part in broken)),
        still_works=all_of(*(part.still_works for part in broken)),
        finish=[_for_the_judge(family, action) for part in broken for action in part.finish],
        fix=[_for_the_judge(family, action) for part in broken for action in part.fix],
    )


def _for_the_judge(family: Family, action: str) -> str:
    if not family.fix_variable:
        return action
    machine = next((f"{m}: " for m in family.machines if action.startswith(f"{m}: ")), "")
    return f"{machine}export {family.fix_variable} && {action.removeprefix(machine)}"
