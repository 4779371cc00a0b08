"""One attempt at a task, which can be forked at any step."""

from __future__ import annotations

import json
import operator
import secrets
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from .. import deadlines, errors
from ..arguments import Clock, Strings
from ..blocking import Cluster, Fleet, Group
from ..cancellations import is_cancelled
from ..lease import DEFAULT_TTL_S, Lease
from ..tool_schemas import Json
from ..values import Moment
from . import (
    actions,
    answer_replies,
    answers,
    episode_log,
    judgement,
    origins,
    records,
    start_keys,
    starts,
    tools,
)
from .actions import DEFAULT_TIMEOUT_S, DONE, LONGEST_ACTION_S, FormatError, Step
from .catalog import find_task, is_bundled
from .copies import ThrowawayCopies, in_a_copy, in_copies, pruned_on_failure
from .drift import noting_reads
from .handles import EpisodeCluster, with_unserved_forks, without_judge
from .judge_machine import JUDGE
from .replies import parse_reply
from .sharing import Outcome, Shared, Siblings, siblings_of
from .shell_state import Shells
from .task import Score, Task

DEFAULT_IDLE_S = 60.0

_GROUP = "episode-group"  # A label, which a start lacks.
_LOOKS = "looks"  # A label, if the episode has them.
_EPISODE = "episode"  # A label with the episode's id, if that is no longer its cluster's.

_LARGEST_GROUP = 512  # Of one fork.
# For each connection, the size of the latest group that was forked from a start.
_group_sizes: weakref.WeakKeyDictionary[Fleet, int] = weakref.WeakKeyDictionary()


class EpisodeVoid(errors.Error):
    """The episode has no score: an action was cut short, so its state is not the agent's choice."""


@contextmanager
def start(
    fleet: Fleet,
    task: Task | str,
    *,
    seed: int | None = None,
    ttl: float = DEFAULT_TTL_S,
    progress: Callable[[str], object] | None = None,
    cache: bool | None = None,
    # Gain: siblings share all their work until they first change something differently. That is
    # under 2% of bench/scored_step.py. Off because it changes a task's prompt and tools. Turn it on
    # if your groups mostly look, and often make the same repair (journal/looks.md).
    looks: bool = False,
) -> Iterator[Episode]:
    """Creates a task's cluster, breaks it, and gives the episode that all others are forked from.

    When the block ends, it and all its forks are pruned, unless protected. If this process dies,
    they are pruned within `ttl` seconds. `progress` hears of an environment's first boot. `seed`
    decides the judge's secret choices, and is random by default.

    With `cache`, the broken cluster stays for five minutes after its last use, and other starts of
    the task are forks of it. That is the default for generated tasks. The start of a task of your
    own is reused only by the same Task object. Other processes make an equal one from its `seed`.

    With `looks`, the agent also has "look MACHINE: COMMAND", which runs in a throwaway fork.
    Siblings that have only looked stay identical, so they compute what they have in common once.
    """
    with Lease(fleet, ttl) as lease:
        yield Episode.begin(lease, task, progress, seed=seed, cache=cache, looks=looks)


def attach(
    fleet: Fleet, id: str, task: Task | str | None = None, *, ttl: float = DEFAULT_TTL_S
) -> Episode:
    """The episode with this id, and its steps, in another process or after a restart.

    If an action was cut short or is under way, it gives a copy from before that, with a new id.
    `task` is needed unless it is a bundled one. The episode and its forks live while this process
    holds any of them, and for `ttl` seconds more, unless the block that started it ends first.

    For a task of your own, the first score runs its `set_up` and `inject` on a new cluster, unless
    they have run in this process with the episode's seed.

    With `looks`, its steps lack the looks and the format errors, since those leave no trace.
    """
    cluster = _find_cluster(fleet, id)
    if JUDGE not in cluster.machines:
        raise errors.InvalidRequest(f"cluster {id} is not an episode's")
    lease = _BorrowingLease(fleet, ttl, cluster)
    try:
        with ThrowawayCopies(lease, cluster, recorded=True) as copies:
            copy = copies.fresh()
            begun, steps, shells, _ = record = records.read(copy)
            way_back = records.way_back(id, cluster.history(), len(steps))
            if not way_back and records.last_begun(copy) > len(steps):
                raise errors.NotFound(
                    f"episode {id} was saved in the middle of an action, and has no past to go "
                    "back to. Restore a copy that was made between two actions."
                )
        family = _Family.of(lease, _check_task(begun, task), begun, task, _LOOKS in cluster.labels)
        family = replace(family, is_attached=True)
        if way_back:
            labels = {name: value for name, value in cluster.labels.items() if name != _EPISODE}
            labels.setdefault(episode_log.COPY_OF, cluster.labels.get(_EPISODE, cluster.id))
            [cluster] = lease.fork(cluster, at=way_back.fork_at, labels=labels)
            lease.borrowed = cluster
            if way_back.writes_record_again:
                records.write_last_again(cluster, record)
        lease._renew_all()
    except BaseException:
        lease.stop_renewing()
        raise
    weakref.finalize(family, lease.stop_renewing)
    return Episode(family, cluster, steps, shells=shells)


def _find_cluster(fleet: Fleet, id: str) -> Cluster:
    """An episode that is moving to a sibling's state has two for a moment. Either is whole."""
    try:
        return fleet.get(id)
    except errors.ClusterNotFound:
        if moved := fleet.list({_EPISODE: id}):
            return moved[-1]
        raise


def _check_task(begun: records.Start, task: Task | str | None) -> Task:
    if task is None and begun.is_bundled:
        return find_task(begun.task)
    if task is None or (found := find_task(task)).name != begun.task:
        raise errors.InvalidRequest(f"that episode is of {begun.task!r}. Pass that Task as `task`.")
    if begun.version not in ("", found.version):
        raise errors.InvalidRequest(
            f"that episode is of version {begun.version} of {begun.task}, not {found.version!r}"
        )
    if begun.member and found._member not in ("", begun.member):
        raise errors.InvalidRequest(f"that episode is of {begun.member}, not {found._member}")
    if added := [name for name in found.keep if name not in begun.baseline]:
        raise errors.InvalidRequest(
            f"{begun.task} is to keep {added}, which it did not when that episode began. Pass the "
            "task as it was then."
        )
    return found


class _BorrowingLease(Lease):
    """It also renews one cluster of another lease's, whose process may be dead."""

    def __init__(self, fleet: Fleet, ttl: float, borrowed: Cluster) -> None:
        self.borrowed = borrowed
        super().__init__(fleet, ttl)

    def clusters(self) -> Group:
        own = super().clusters()
        with suppress(errors.NotFound):
            return own if self.borrowed in own else own + [self.fleet.get(self.borrowed.id)]
        return own

    def stop_renewing(self) -> None:
        self._closed.set()


@dataclass(frozen=True, eq=False)
class _Family:
    """What an episode shares with its forks."""

    lease: Lease
    task: Task
    start: records.Start
    siblings: Siblings
    name: str
    """The one by which the task was asked for, or else its own."""
    looks: bool
    is_attached: bool = False

    @classmethod
    def of(
        cls, lease: Lease, task: Task, start: records.Start, asked: Task | str | None, looks: bool
    ) -> _Family:
        """Starts of one task share their work, since a digest covers the seed and baseline."""
        name = asked if isinstance(asked, str) else task._member or task.name
        return cls(lease, task, start, siblings_of(lease.fleet, task, start.seed), name, looks)


class Episode:
    """A task's cluster, and the steps that led to its state. Use it from one thread at a time."""

    cluster: Cluster
    """With `looks`, an action may move this handle to another cluster, in a sibling's state."""
    steps: list[Step]
    shared: Shared
    """How much of its work a sibling had already done."""

    def __init__(
        self,
        family: _Family,
        cluster: Cluster,
        steps: Sequence[Step] = (),
        moment: Moment | None = None,
        shells: Shells | None = None,
    ) -> None:
        """`moment` is the cluster's, if nothing but this episode has a use for that cluster."""
        self._left_at = moment
        self.cluster = self._handle = EpisodeCluster(cluster)
        self.steps = list(steps)
        self._shells = dict(shells or {})
        self._recorded_shells = dict(self._shells)
        self.shared = Shared()
        self._id = cluster.labels.get(_EPISODE, cluster.id)
        self._family = family
        self._is_start = _GROUP not in cluster.labels
        # It names the episodes that this one is compared with.
        self._group = cluster.labels.get(_GROUP) or start_keys.short_hash(
            family.task.name, str(family.start.seed)
        )
        self._at_work: Cluster | None = self.cluster  # None while a sibling computes for it.
        self._cut_short_by: str | None = None
        self._unfinished_action: str | None = None
        self._single_forks = 0  # Of a start, before its first step.

    @classmethod
    def begin(
        cls,
        lease: Lease,
        task: Task | str,
        progress: Callable[[str], object] | None = None,
        *,
        seed: int | None = None,
        cache: bool | None = None,
        looks: bool = False,
    ) -> Episode:
        """Like `start`, under a lease of the caller's."""
        asked, task = task, find_task(task)
        seed = None if seed is None else operator.index(seed)
        if cache is None:
            cache = bool(task.level) and is_bundled(task)
        if cache:
            cluster, begun = starts.fork_cached(lease, task, seed, progress)
        else:
            cluster, begun = starts.make(lease, task, seed, progress)
        moment = None
        if looks:
            with pruned_on_failure(lease, cluster):
                cluster.label({_LOOKS: "yes"})
                moment = cluster.status().moment
        if (group_size := _group_sizes.get(lease.fleet, 1)) > 1:
            with pruned_on_failure(lease, cluster):
                cluster.preload(min(group_size, _LARGEST_GROUP))
        return cls(_Family.of(lease, task, begun, asked, looks), cluster, moment=moment)

    @property
    def id(self) -> str:
        """The id that its cluster began with, which `attach` takes."""
        return self._id

    @property
    def looks(self) -> bool:
        """Whether it was started with `looks`."""
        return self._family.looks

    @property
    def task(self) -> Task:
        """What it is an attempt at."""
        return self._family.task

    @property
    def seed(self) -> int:
        """What the judge draws its secret choices from. Its forks share it."""
        return self._family.start.seed

    @property
    def prompt(self) -> str:
        """The task, and how to act."""
        how = actions.instructions(self.cluster, self.task.access, self.task.answer, self.looks)
        return f"{self.task.prompt}\n\n{how}"

    @property
    def tools(self) -> list[Json]:
        """Like `TOOLS`, but within the task's `access`, and with its `answer` and `looks`."""
        return tools.schemas(self.task.access, self.task.answer, self.looks)

    @property
    def answer(self) -> str | None:
        """What the agent has handed in with `done`, if its task asks for an answer."""
        if not self.task.answer or not self.steps or self.steps[-1].format_error:
            return None
        return answers.in_action(self.steps[-1].action)

    @property
    def done(self) -> bool:
        """Whether the agent has said so."""
        if not self.steps or self.steps[-1].format_error:
            return False
        return bool(self.answer) or self.steps[-1].action.strip() == DONE

    def transcript(self) -> str:
        """The prompt and every step, as one text."""
        steps = (f"> {step.action}\n{step.observation}".rstrip() for step in self.steps)
        return "\n\n".join([self.prompt, *steps])

    def act(
        self, action: str, *, timeout: float = DEFAULT_TIMEOUT_S, deadline: float | None = None
    ) -> Step:
        """Does "MACHINE: COMMAND", "wait SECONDS", "power-cycle MACHINE" or "done".

        Any other text is a command for the first machine. A command is killed after `timeout` guest
        seconds, which is an observation. After `deadline` wall seconds this raises
        DeadlineExceeded. An action that raises makes the episode void.

        If the task asks for an answer, "done: ANSWER" hands it in. With `looks`, there is also
        "look MACHINE: COMMAND". One that raises has changed nothing, so the episode goes on.
        """
        if not 0 < timeout <= LONGEST_ACTION_S:
            raise errors.InvalidRequest(
                f"timeout must be above 0 and at most {LONGEST_ACTION_S} seconds, not {timeout}"
            )
        if self._is_a_look(action):
            return self._look(action, timeout, deadline)

        def note_begun() -> None:
            records.write_begun(self.cluster, len(self._recorded_steps()) + 1)

        def perform() -> Step:
            self._unfinished_action = actions.without_surrogates(action)
            rules = self.task.access, bool(self.task.answer)
            return actions.perform(
                self.cluster, action, timeout, note_begun, *rules, shells=self._shells
            )

        is_an_ending = action.strip() == DONE or (self.task.answer and answers.in_action(action))
        if is_an_ending:
            return self._take(perform, deadline)
        with deadlines.limit(deadline), self._acting():
            self._unfinished_action = actions.without_surrogates(action)
            step, was_shared = self._change(action, timeout, lambda: self._recorded(perform()))
            self.shared += Shared(
                changes=int(not step.format_error), changes_shared=int(was_shared)
            )
            return self._append(step)

    def reply(
        self,
        text: str,
        *,
        timeout: float = DEFAULT_TIMEOUT_S,
        deadline: float | None = None,
        cut_off: bool = False,
    ) -> Step:
        """Does the action in a model's reply. If there is none, the step is a `format_error`.

        So it is if the reply was `cut_off` at a limit on tokens, since half a command must not run.
        """
        try:
            if cut_off:
                raise FormatError(
                    "your reply was cut off, so nothing was done. Write a shorter one"
                )
            action = self._parse_reply(text)
        except FormatError as error:
            return self._refuse(text, error, deadline)
        return self.act(action, timeout=timeout, deadline=deadline)

    def call(
        self,
        tool: str,
        arguments: Mapping[str, object] | str = "",
        *,
        deadline: float | None = None,
    ) -> Step:
        """Does a model's call of one of `TOOLS`. If that is wrong, the step is a `format_error`."""
        try:
            action = tools.parse_call(
                self.cluster, tool, arguments, self.task.access, self.task.answer, self.looks
            )
        except FormatError as error:
            given = arguments if isinstance(arguments, str) else json.dumps(arguments, default=repr)
            return self._refuse(f"{tool}({given})", error, deadline)
        return self.act(action.text, timeout=action.timeout_s, deadline=deadline)

    def score(self, *, deadline: float | None = None) -> Score:
        """Judges a fork, so the episode can go on, and the agent finds no trace of the judge.

        Episodes of one start that have the same digest are judged once. After `deadline` wall
        seconds it gives no score, and raises DeadlineExceeded.
        """
        self._require_valid()
        with deadlines.limit(deadline):
            digest = self.cluster.digest()
            # The judge's forks are served as the episode is, and no digest covers that.
            if self.cluster.clock == "stepped" and not self.cluster._servings():
                key = digest, self.answer  # A look withdraws an answer, and leaves no trace.
                score, was_shared = self._family.siblings.scores.get(key, self._judge)
            else:
                score, was_shared = self._judge(), False
        self.shared += Shared(scores=1, scores_shared=int(was_shared))
        episode_log.record(self, score, digest)
        return score

    def fork(
        self,
        n: int = 1,
        *,
        clock: Clock | None = None,
        reseed: bool = False,
        labels: Strings | None = None,
        idle: float | None = DEFAULT_IDLE_S,
        wait: float = 0,
    ) -> list[Episode]:
        """Makes n exact copies, all or none. The options are those of `Cluster.fork`.

        Unless `idle` is None, a live clock stops while its episode is unused.
        """
        # Frameworks fork siblings one at a time, so single forks from one step make one group.
        if n != 1:
            group = new_group()
        elif self._is_start and not self.steps:
            group = self._group
        else:
            group = f"{self.id}-{len(self.steps)}"
        forks = self._fork(n, group, labels, clock=clock, reseed=reseed, idle=idle, wait=wait)
        if self._is_start and not self.steps:
            self._single_forks += n == 1
            _group_sizes[self._family.lease.fleet] = self._single_forks if n == 1 else n
        return forks

    def _fork(self, n: int, group: str, labels: Strings | None, **options: Any) -> list[Episode]:
        self._require_valid()
        labels = {"task": self.task.name, **(labels or {}), _GROUP: group}
        labels.pop(_EPISODE, None)
        if made_from := self.cluster.labels.get(origins.DIGEST):
            labels[origins.DIGEST] = made_from
        if self.looks:
            labels[_LOOKS] = "yes"
        forks = self._family.lease.fork(self.cluster, n, labels=labels, **options)
        moment = forks.cut.moment
        episodes = [Episode(self._family, each, self.steps, moment, self._shells) for each in forks]
        for episode in episodes:
            self._family.siblings.join(episode)
        return episodes

    def close(self) -> None:
        """Prunes its cluster, unless that is protected. Its steps stay, and so do its forks."""
        close_all([self])

    def _judge(self) -> Score:
        lease, task, begun = self._family.lease, self.task, self._family.start
        edited = self._edited_keep()
        read_at_s: dict[str, float] = {}
        judged = task if begun.is_bundled else noting_reads(task, read_at_s)
        drift = self._family.siblings.drift
        control = partial(drift.in_healthy_copies, lease, task, self.seed, self.cluster)
        # An error in a bundled probe is a bug of Coppice's, which must be seen.
        rules = begun.is_bundled, None if begun.is_bundled else control

        def judge(copies: ThrowawayCopies) -> Score:
            return judgement.judge(judged, copies, begun.baseline, begun.seed, self.answer, *rules)

        score = in_copies(lease, self.cluster, judge)
        if any(score.goals.values()) and score.damage and set(score.damage) <= edited:
            raise errors.InvalidRequest(
                f"{task.name} is to keep {list(score.damage)}, which now gives another value in a "
                "healthy cluster than when this episode began. Pass the task as it was then."
            )
        drift.require_agents_damage(score, lease, task, self.seed, self.cluster, read_at_s)
        return score

    def _edited_keep(self) -> set[str]:
        """Those for which an attached episode's baseline is not what its task would now find."""
        family, begun = self._family, self._family.start
        if not family.is_attached or is_bundled(self.task):
            return set()
        if origins.is_gone(family.lease.fleet, self.task):  # A kept winner may outlive it.
            return set()
        found = starts.set_up_here(family.lease, self.task, begun, self.cluster)
        return {name for name in found if found[name] != begun.baseline[name]}

    def _parse_reply(self, text: str) -> str:
        allowed = self.task.access._machines_of(self.cluster)
        # The others are known too, so that the refusal of one says why.
        machines = [*allowed, *(each for each in self.cluster.machines if each not in allowed)]
        parse = answer_replies.parse_reply if self.task.answer else parse_reply
        return parse(text, machines, looks=self.looks)

    def _is_a_look(self, action: str) -> bool:
        return self.looks and bool(actions.LOOK.fullmatch(action.strip()))

    def _look(self, action: str, timeout_s: float, deadline: float | None) -> Step:
        self._require_valid()
        family = self._family

        def look_in(copy: Cluster) -> Step:
            with self._working_in(copy):
                access = self.task.access
                return actions.look(without_judge(copy), action, timeout_s, access, self._shells)

        def look() -> Step:
            return in_a_copy(family.lease, with_unserved_forks(self.cluster), look_in)

        with deadlines.limit(deadline), self._working_in(None):
            if self.cluster.clock == "stepped":
                key = self.cluster.digest(), action, timeout_s
                step, was_shared = family.siblings.looks.get(key, look)
            else:
                step, was_shared = look(), False
        self.shared += Shared(looks=int(not step.format_error), looks_shared=int(was_shared))
        return self._append(step)

    def _change(self, action: str, timeout_s: float, take: Callable[[], Step]) -> tuple[Step, bool]:
        """Gives the step, and whether a sibling computed it."""
        if not self.looks or self.cluster.clock != "stepped" or not self._is_left_alone():
            return take(), False
        family = self._family
        family.siblings.join(self)
        so_far = [*(step.action for step in self._recorded_steps()), action]

        def take_itself() -> Outcome:
            with self._working_in(self.cluster):
                return Outcome(take(), dict(self._shells))

        with self._working_in(None):
            (step, shells), was_shared = family.siblings.change(
                (self.cluster.digest(), action, timeout_s),
                family.lease,
                self.cluster,
                take=take_itself,
                become=self._become,
                is_likely_shared=all(actions.WAIT.fullmatch(each.strip()) for each in so_far),
            )
        self._left_at = self.cluster.status().moment
        self._shells, self._recorded_shells = dict(shells), dict(shells)
        return step, was_shared

    def _is_left_alone(self) -> bool:
        """Whether nothing but its own actions has ever entered its cluster.

        Anything else may be tied to that cluster, such as a running command or a served origin, and
        may give it input during an action. Then it can neither move nor act for a sibling.
        """
        if self._left_at is not None and self.cluster.status().moment != self._left_at:
            self._left_at = None
        return self._left_at is not None

    @contextmanager
    def _working_in(self, cluster: Cluster | None) -> Iterator[None]:
        before, self._at_work = self._at_work, cluster
        try:
            yield
        finally:
            self._at_work = before

    def _become(self, snapshot: Cluster) -> bool:
        """Moves to a fork of the snapshot, unless that has gone or the user keeps this cluster."""
        lease = self._family.lease
        own = lease.fleet.get(self.cluster.id)
        if own.protected or own.paused or not own._record.expires_us:
            return False
        try:
            labels = {**own.labels, _EPISODE: self.id}
            [twin] = lease.fork(lease.fleet.get(snapshot.id), labels=labels)
        except (errors.ClusterNotFound, errors.BudgetExceeded, errors.QuotaExceeded):
            return False
        self._handle._move_to(twin)
        lease._discard([own])
        return True

    def _refuse(self, text: str, error: FormatError, deadline: float | None) -> Step:
        return self._take(lambda: actions.refusal(text, error), deadline)

    def _go_on_after(self, step: Step, deadline: float | None) -> None:
        """Takes the action that was cut short for the agent's own doing, with this outcome."""
        self._cut_short_by = None
        self._take(lambda: step, deadline)

    def _take(self, perform: Callable[[], Step], deadline: float | None) -> Step:
        with deadlines.limit(deadline), self._acting():
            return self._append(self._recorded(perform()))

    def _recorded(self, step: Step) -> Step:
        if self._is_to_be_recorded(step):
            changed = dict(self._shells.items() - self._recorded_shells.items())
            records.write_step(self.cluster, len(self._recorded_steps()) + 1, step, changed)
            self._recorded_shells = dict(self._shells)
        return step

    def _is_to_be_recorded(self, step: Step) -> bool:
        """A record is part of the state, so with `looks` what changed nothing has none."""
        return not self.looks or not (step.format_error or self._is_a_look(step.action))

    def _recorded_steps(self) -> list[Step]:
        return list(filter(self._is_to_be_recorded, self.steps))

    def _append(self, step: Step) -> Step:
        self.steps.append(step)
        self._unfinished_action = None
        return step

    @contextmanager
    def _acting(
        self, is_agents_doing: Callable[[BaseException], bool] = lambda error: False
    ) -> Iterator[None]:
        """Makes the episode void if the block raises anything that is not the agent's doing."""
        self._require_valid()
        if is_cancelled():
            raise errors.Cancelled("the action was cancelled before it began")
        try:
            yield
        except BaseException as error:
            if not is_agents_doing(error):
                self._cut_short_by = str(error) or type(error).__name__
                episode_log.record_cut_short(self, error)
            raise

    def _require_valid(self) -> None:
        if self._cut_short_by:
            raise EpisodeVoid(
                f"episode {self.id} is void, since an action was cut short: {self._cut_short_by}. "
                "`rl.attach` gives a copy from before that action."
            )

    def __enter__(self) -> Episode:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<Episode of {self.task.name} in {self.cluster.id}, at step {len(self.steps)}>"


def new_group() -> str:
    """A name for episodes that are compared with each other, and with no others."""
    return secrets.token_hex(6)


def close_all(episodes: Sequence[Episode]) -> None:
    """Closes them in one request."""
    if episodes:
        try:
            episodes[0]._family.lease._discard(clusters_of(episodes))
        finally:
            stop_sharing(episodes)


def stop_sharing(episodes: Sequence[Episode]) -> None:
    """Until their next action, no sibling's snapshot is kept for their sake."""
    for episode in episodes:
        episode._family.siblings.leave(episode)


def clusters_of(episodes: Sequence[Episode]) -> Group:
    """Requires at least one episode."""
    return episodes[0]._family.lease.fleet.group(each.cluster for each in episodes)
