"""The tools. Their docstrings are written for the model, which reads them."""

import threading
import time
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from typing import Literal

from .. import errors
from ..arguments import Clock
from ..blocking import Cluster, Machine
from ..blocking.lapses import Lapses
from ..cancellations import CancelScope, is_cancelled
from ..lease import Lease
from ..rl import JUDGE, TASKS, Access, Episode, Score, Step, Task, answers, judge_machine
from ..rl.actions import (
    DEFAULT_TIMEOUT_S,
    LONGEST_ACTION_S,
    LONGEST_OBSERVATION,
    MOST_OUTPUT_BYTES,
    WAIT,
    shorten,
)
from ..rl.catalog import find_task, require_offered, tasks_of
from ..rl.endings import FleetFailure, is_policys_doing, marking_fleet_failures
from ..tool_schemas import Json
from .server import read_only

_DEADLINE_S = 600
_LONGEST_DELAY_S = 3600
_STATUS_DEADLINE_S = 10
_FAIR_SHARE = 0.5
_ACCOUNT_LAG_S = 3  # A host only samples CPU time, which matters if a client cancels early.
_STOPPED = "[stopped, since it took too much real time]"


class FleetTools:
    """Coppice runs clusters of Linux machines, and forks them, live, into exact copies in
    milliseconds. Fork before you try something risky: the original is your way back. Clusters that
    you make are pruned when you disconnect, unless you protect them.
    """

    def __init__(self, lease: Lease, modules: Collection[str] = ()) -> None:
        self._modules = modules
        self._lease = lease
        self._fleet = lease.fleet
        self._episodes: dict[str, Episode] = {}  # By cluster.

    def create(self, environment: str = "swarm", clock: Clock = "stepped") -> Json:
        """Starts a cluster: "minimal" is five Debian machines, "swarm" adds Docker Swarm, etcd and
        WireGuard, and "kubernetes" has kubectl on m0. A stepped clock moves only during commands
        and `advance`, so that copies given the same commands stay identical. A live one runs all
        the time. An environment's first use takes minutes.
        """
        return _describe(self._lease.create(environment, clock=clock))

    def fork(self, cluster: str, n: int = 1) -> Json:
        """Makes n exact copies of a cluster, with its running programs and open connections."""
        if episode := self._episodes.get(cluster):
            copies = {each.cluster.id: each for each in episode.fork(n)}
            self._episodes.update(copies)
            return {"clusters": list(copies)}
        return {"clusters": [each.id for each in self._lease.fork(self._fleet.get(cluster), n)]}

    @read_only
    def list_clusters(self) -> Json:
        """Lists the fleet's clusters, oldest first, each with its parent."""
        return {"clusters": [_describe(each) for each in self._fleet.list()]}

    def exec(
        self,
        cluster: str,
        machine: str,
        command: str,
        timeout: float = 60,
        deadline: float = _DEADLINE_S,
        user: str = "root",
    ) -> Json:
        """Runs a bash command as `user`, and kills it after `timeout` seconds of the cluster's,
        `deadline` seconds of real time, or 1 MiB of output.
        """
        argv, name = ["bash", "-c", "--", command], self._machine(cluster, machine)
        with self._acting_on(cluster):
            [result] = self._fleet.get(cluster).exec(
                argv,
                name,
                user=user,
                timeout=timeout,
                max_output=MOST_OUTPUT_BYTES,
                deadline=deadline,
            )
            if result.error and not isinstance(result.error, errors.OutputLimit):
                raise result.error
        return {
            "exit_code": result.exit_code,
            "stdout": shorten(result.stdout),
            "stderr": shorten(result.stderr),
            "timed_out": result.timed_out,
            "killed_for_its_output": bool(result.error),
        }

    def read_file(self, cluster: str, machine: str, path: str) -> str:
        """Reads a text file of up to 1 MiB. The middle of a long one is left out."""
        target = self._machine(cluster, machine)
        with self._acting_on(cluster):
            data = target.read(path, 5, MOST_OUTPUT_BYTES, deadline=_DEADLINE_S)
        return shorten(data.decode(errors="replace"), 4 * LONGEST_OBSERVATION)

    def write_file(self, cluster: str, machine: str, path: str, text: str) -> str:
        """Replaces a file's text, or makes the file and its folders."""
        target = self._machine(cluster, machine)
        with self._acting_on(cluster):
            target.write(path, text, deadline=_DEADLINE_S)
        return "Written."

    def advance(self, cluster: str, seconds: float, deadline: float = _DEADLINE_S) -> str:
        """Lets so many of the cluster's seconds pass, faster than waiting would. It stops early
        after `deadline` seconds of real time.
        """
        with self._acting_on(cluster):
            self._fleet.get(cluster).advance(seconds, deadline=deadline)
        return "Advanced."

    def set_link(
        self,
        cluster: str,
        machine: str,
        state: Literal["cut", "slow", "lossy", "healthy"],
        delay: float = 0.2,
        loss: float = 0.3,
    ) -> str:
        """Changes the network between one machine and all the others. A slow link delays frames by
        `delay` seconds, and a lossy one drops the fraction `loss` of them.
        """
        self._machine(cluster, machine)
        target = self._fleet.get(cluster)
        if state == "cut":
            target.partition([machine])
            return "Done."
        # What the host would refuse must be refused before the link is healed.
        if state == "slow" and not 0 < delay <= _LONGEST_DELAY_S:
            raise errors.InvalidRequest(f"give a delay above 0 and up to {_LONGEST_DELAY_S} s")
        if state == "lossy" and not 0 <= loss <= 1:
            raise errors.InvalidRequest("give the loss as a fraction from 0 to 1")
        spared = (machine, JUDGE) if judge_machine.is_partitioned(target) else (machine,)
        if others := [name for name in target.machines if name not in spared]:
            target.heal(machine, others)  # Faults add up, whereas a state replaces the last.
        if state == "slow":
            target.delay(machine, seconds=delay)
        elif state == "lossy":
            target.drop(machine, rate=loss)
        return "Done."

    def power(self, cluster: str, machine: str, action: Literal["off", "cycle"]) -> str:
        """Cuts a machine's power. "cycle" then turns it on, and the next command waits for it."""
        target = self._machine(cluster, machine)
        if action == "off":
            target.crash()
        else:
            target.reboot()
        return "Done."

    @read_only
    def digest(self, clusters: list[str]) -> Json:
        """Hashes each cluster's whole state. Equal hashes mean identical clusters."""
        return dict(zip(clusters, self._fleet.group(map(self._fleet.get, clusters)).digests()))

    def protect(self, cluster: str) -> str:
        """Keeps a cluster after you disconnect, until its owner prunes it by force."""
        self._fleet.get(cluster).protect()
        return "Protected."

    def prune(self, clusters: list[str]) -> Json:
        """Ends clusters that you made, for good. Their copies live on."""
        own = {each.id: each for each in self._lease.clusters()}
        if others := [id for id in clusters if id not in own]:
            raise errors.NotFound(f"{', '.join(others)}: gone already, or not made by you")
        pruned = self._fleet.group(own[id] for id in clusters).prune()
        for id in pruned:
            self._episodes.pop(id, None)
        return {"pruned": pruned}

    @read_only
    def list_tasks(self) -> Json:
        """Lists the incidents that `start_task` can stage."""
        offered = {**TASKS, **tasks_of(self._modules)}
        return {name: task.prompt.split("\n\n")[-1] for name, task in offered.items()}

    def start_task(self, task: str) -> Json:
        """Starts a cluster with a fault in it, and says what is to be repaired."""
        require_offered(task, self._modules)
        if find_task(task).access != Access():
            raise errors.InvalidRequest(
                f"{task} limits what its agent may do, which these tools do not. Its operator can "
                f"serve it with `coppice mcp --task {task}`."
            )
        episode = Episode.begin(self._lease, task)
        self._episodes[episode.cluster.id] = episode
        return {**_describe(episode.cluster), "prompt": _prompt(episode.task, "score")}

    @read_only
    def score(self, cluster: str, deadline: float = _DEADLINE_S, answer: str = "") -> Json:
        """Judges a cluster from `start_task`, or a fork of one, and leaves it as it is. It gives up
        after `deadline` seconds of real time. Give an `answer` if the task asks for one.
        """
        if cluster not in self._episodes:
            raise errors.NotFound(f"{cluster} did not come from start_task, so it has no score")
        if not (episode := self._episodes[cluster]).task.answer:
            return _report(episode.score(deadline=deadline))
        with episode.fork()[0] as answered:
            _hand_in(answered, answer)
            return _report(answered.score(deadline=deadline))

    def _machine(self, cluster: str, name: str) -> Machine:
        if name == JUDGE:
            raise errors.InvalidRequest(f"{JUDGE} is the judge's machine, and not for you to use")
        return self._fleet.get(cluster)[name]

    def _acting_on(self, cluster: str) -> AbstractContextManager[None]:
        """Work that wall time or the fleet cuts short leaves a task's cluster with no score."""
        episode = self._episodes.get(cluster)
        return episode._acting(is_policys_doing) if episode else nullcontext()


class TaskTools:
    """You have one incident to repair. Call `incident` to hear of it, `act` until it is repaired,
    and then `submit`.
    """

    _has_looks = False

    def __init__(self, lease: Lease, task: Task) -> None:
        self._lease = lease
        self._task = task
        self._turn = threading.Lock()
        self._episode: Episode | None = None

    @read_only
    def incident(self) -> str:
        """Says what is wrong, and what is wanted."""
        with self._in_play() as episode:
            return _prompt(episode.task, "submit")

    def act(self, action: str, timeout: float = DEFAULT_TIMEOUT_S) -> str:
        """Takes one action. "MACHINE: COMMAND" runs a bash command as root, for up to `timeout`
        seconds. "wait SECONDS" lets time pass, which stands still between actions.
        "power-cycle MACHINE" turns it off, if it is on, and on again.
        """
        with self._in_play() as episode:
            if episode.done:
                raise errors.InvalidRequest("your turn is over. `submit` gives the score.")
            if episode._is_a_look(action):  # As with a score, guest time bounds it.
                return episode.act(action, timeout=timeout).observation
            guest_s = float(wait[1]) if (wait := WAIT.fullmatch(action.strip())) else timeout
            minutes = min(max(1, guest_s / 60), LONGEST_ACTION_S / 60)
            with episode._acting():
                service = _Service(episode.cluster)
            try:
                step = episode.act(action, timeout=timeout, deadline=_DEADLINE_S * minutes)
            except errors.Error as error:
                is_stopped = isinstance(error, errors.DeadlineExceeded) or is_cancelled()
                if not (is_stopped and episode._cut_short_by and service.was_fair()):
                    raise
                step = Step(action, _STOPPED, None, timeout=float(timeout))
                with CancelScope().applied():
                    episode._go_on_after(step, _DEADLINE_S)
            finally:
                service.close()
            return step.observation

    def submit(self, answer: str = "") -> Json:
        """Ends your turn, and gives the score. Give an `answer` if the incident asks for one."""
        with self._in_play() as episode:
            if not episode.done or (episode.task.answer and not episode.answer):
                _hand_in(episode, answer)
            # Guest time bounds every probe. A deadline would let a slow guest void its try.
            return _report(episode.score())

    @contextmanager
    def _in_play(self) -> Iterator[Episode]:
        with self._turn, marking_fleet_failures():
            if self._episode is None:
                try:
                    self._episode = Episode.begin(self._lease, self._task, looks=self._has_looks)
                except errors.Error as error:  # The model has yet to touch a guest.
                    raise FleetFailure(error) from error
            yield self._episode


class LookingTaskTools(TaskTools):
    """You have one incident to repair. Call `incident` to hear of it, `look` to find the fault,
    `act` until it is repaired, and then `submit`.
    """

    _has_looks = True

    @read_only
    def look(self, machine: str, command: str, timeout: float = DEFAULT_TIMEOUT_S) -> str:
        """Runs a bash command in a copy of the whole cluster, which is then thrown away. Use it to
        read. Nothing that it changes lasts, and no time passes.
        """
        with self._in_play() as episode:
            if episode.done:
                raise errors.InvalidRequest("your turn is over. `submit` gives the score.")
            arguments = {"machine": machine, "command": command, "timeout": timeout}
            return episode.call("look", arguments).observation


class _Service:
    """Measures how well the fleet serves a stepped cluster that has work, from now on."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._before = cluster.status(deadline=_DEADLINE_S)
        self._began = time.monotonic()
        self._lapses = Lapses(cluster.status)

    def close(self) -> None:
        self._lapses.stop()

    def was_fair(self) -> bool:
        """Whether the fleet has stayed within reach, and has given it its share of a core."""
        if self._lapses.total_s():
            return False
        wall_s, before = time.monotonic() - self._began, self._before
        now = self._cluster.status(deadline=min(_DEADLINE_S, _STATUS_DEADLINE_S))
        cpu_s = now.activity.account.cpu_seconds - before.activity.account.cpu_seconds
        return cpu_s >= _FAIR_SHARE * (wall_s - (_ACCOUNT_LAG_S if is_cancelled() else 0))


def _prompt(task: Task, tool: str) -> str:
    asked = [f"Give `{tool}` your answer. {task.answer}"] if task.answer else []
    return "\n\n".join([task.prompt, *task.access._describe(), *asked])


def _hand_in(episode: Episode, answer: str) -> None:
    if episode.task.answer and not answer.strip():
        raise errors.InvalidRequest(f"give an answer too. {episode.task.answer}")
    action = answers.action_for(answer if episode.task.answer else "")
    if (step := episode.act(action, deadline=_DEADLINE_S)).format_error:
        raise errors.InvalidRequest(step.observation)


def _describe(cluster: Cluster) -> Json:
    return {
        "cluster": cluster.id,
        "parent": cluster.parent_id,
        "machines": [name for name in cluster.machines if name != JUDGE],
        "clock": cluster.clock,
        "protected": cluster.protected,
    }


def _report(score: Score) -> Json:
    return {"reward": score.reward, "goals": score.goals, "damage": score.damage}
