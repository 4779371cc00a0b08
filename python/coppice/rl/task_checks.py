"""Checks that a task pays what it should, before anything is trained on it."""

import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass

from ..blocking import Cluster, Fleet
from ..values import Moment
from . import judgement
from .copies import ThrowawayCopies, in_copies
from .episode import Episode, start
from .task import Score, Task
from .trajectories import ReplayDiffers, replay, trajectory

_IDLE_S = 60


@dataclass(frozen=True)
class ScoreCost:
    """What one score took."""

    wall_seconds: float
    guest_seconds: float
    """Those of all the judge's forks, added up."""
    cpu_seconds: float
    """Likewise, on their hosts."""

    def __str__(self) -> str:
        return (
            f"{self.wall_seconds:.1f} s, {self.guest_seconds:.1f} guest seconds and "
            f"{self.cpu_seconds:.1f} CPU seconds"
        )


@dataclass(frozen=True)
class TaskCheck:
    """What `check` found. Print it for a line about each check."""

    task: str
    seed: int
    """The judge's. Give it to `check` or `start` to meet the same problems again."""
    passed: Sequence[str]
    problems: Sequence[str]
    """Each says what is wrong, and what to do about it."""
    costs: dict[str, ScoreCost]
    """Of a score of the "untouched" cluster, and of the "fixed" one."""

    @property
    def ok(self) -> bool:
        """Whether it has no problems."""
        return not self.problems

    def __str__(self) -> str:
        lines = [
            *(f"ok: {each}" for each in self.passed),
            *(f"FAILED: {each}" for each in self.problems),
            *(f"A score of the {state} cluster took {cost}." for state, cost in self.costs.items()),
        ]
        return "\n  ".join([f"{self.task}, with the seed {self.seed}", *lines])


_Finding = tuple[str, str]  # What should be so, and why it is not, or "".


def check(
    fleet: Fleet,
    task: Task | str,
    *,
    seed: int | None = None,
    progress: Callable[[str], object] | None = None,
) -> TaskCheck:
    """Plays a task with no model, and reports its problems and what a score costs.

    It must earn 0 untouched, or 1 if it is `healthy`, and the same after a minute. It must earn 1
    after its `fix`, alike in two siblings and in a replay from a new start. A task that cannot
    start, or whose probe raises, raises as it would in training.
    """
    costs: dict[str, ScoreCost] = {}
    with start(fleet, task, seed=seed, progress=progress, cache=False) as begun:
        findings = [*_try_nothing(begun, costs), *_try_the_fix(fleet, begun, costs)]
    return TaskCheck(
        begun._family.name,
        begun.seed,
        [claim for claim, why_not in findings if not why_not],
        [f"{claim}. {why_not}" for claim, why_not in findings if why_not],
        costs,
    )


def _try_nothing(begun: Episode, costs: dict[str, ScoreCost]) -> Iterator[_Finding]:
    due = int(begun.task.healthy)
    advice = (
        "A `healthy` task must meet its goals as it is."
        if due
        else "Have `inject` break what each goal looks at, for good, or move that goal to `keep`."
    )

    def why_not(score: Score) -> str:
        if score.damage:
            return f"{_describe(score)} Have `keep` name only what the fault leaves alone."
        return "" if score.reward == due else f"{_describe(score)} {advice}"

    with begun.fork()[0] as idle:
        if due and begun.task.answer:  # Doing nothing is right, but the answer must still be given.
            return
        score, costs["untouched"] = _score(idle)
        yield f"it earns {due} untouched", why_not(score)
        idle.act(f"wait {_IDLE_S}")
        yield f"it earns {due} if left alone for {_IDLE_S} s", why_not(_score(idle)[0])


def _try_the_fix(fleet: Fleet, begun: Episode, costs: dict[str, ScoreCost]) -> Iterator[_Finding]:
    task, claim = begun.task, "it earns 1 after its `fix`"
    fix = task.fix or [action for goal in task._as_goals().values() for action in goal.fix]
    if not fix and (task.answer or not task.healthy):
        example = '"done: THE ANSWER"' if task.answer else '"m0: COMMAND"'
        yield claim, f"It has none. List the actions that solve it, as in fix=[{example}]."
        return
    first, second = begun.fork(2)
    for episode in first, second:
        for action in fix:
            episode.act(action)
    score, costs["fixed"] = _score(first)
    yield claim, "" if score.reward == 1 else f"{_describe(score)} {_explain_steps(first)}"

    why_not = ""
    if first.steps != second.steps or first.cluster.digest() != second.cluster.digest():
        why_not = "Their clusters differ. Close any connection that `set_up` or `inject` opened."
    elif (other := _score(second)[0]) != score:
        why_not = (
            f"{_describe(score)} Its sibling earned {other.reward:g}. Have each probe depend only "
            "on its cluster, and draw random numbers from `rl.secret_random`."
        )
    yield "siblings end alike, and earn the same", why_not

    why_not = ""
    try:
        replay(fleet, trajectory(first, score), task)
    except ReplayDiffers as error:
        why_not = (
            f"{error}. Have `set_up` and `inject` do the same each time: use commands in place of "
            "connections such as `kubeconfig`, and draw random numbers from `rl.secret_random`."
        )
    yield "it replays exactly from a new start", why_not


def _describe(score: Score) -> str:
    reward, *details = str(score).splitlines()
    return f"It got {reward} ({'; '.join(details)})."


def _explain_steps(episode: Episode) -> str:
    for step in episode.steps:
        if step.format_error or step.exit_code:
            return f"Its action {step.action!r:.200} failed: {step.observation.strip()[-400:]}"
    if episode.task.answer and not episode.answer:
        return 'End it with "done: THE ANSWER".'
    return "Each action succeeded. If the repair needs longer to take effect, lengthen `settle`."


def _score(episode: Episode) -> tuple[Score, ScoreCost]:
    """Unlike `Episode.score`, it never takes a sibling's."""
    family, began_s = episode._family, time.monotonic()
    guest_s = cpu_s = 0.0

    def count(copy: Cluster, began: Moment) -> None:
        nonlocal guest_s, cpu_s
        status = copy.status()
        guest_s += status.moment.seconds - began.seconds
        cpu_s += status.activity.account.cpu_seconds

    def judge(copies: ThrowawayCopies) -> Score:
        copies.before_pruning = count
        begun, task, answer = family.start, episode.task, episode.answer
        return judgement.judge(task, copies, begun.baseline, begun.seed, answer, begun.is_bundled)

    score = in_copies(family.lease, episode.cluster, judge)
    return score, ScoreCost(time.monotonic() - began_s, guest_s, cpu_s)
