"""Gives each run of a probe its fork and its secret numbers, and counts the time that it takes."""

import errno
import logging
import math
from collections.abc import Callable
from contextlib import nullcontext

from .. import errors
from ..blocking import Cluster
from . import judge_machine, probing
from .answers import Answer
from .copies import NoRoom, ThrowawayCopies
from .handles import for_probes, raising_failures, skimming
from .kept_values import comparable
from .probing import Probe, always, never


Control = Callable[[Callable[[ThrowawayCopies], bool]], bool]
"""Does some work in copies of the task's healthy cluster."""

_OF_THIS_MACHINE = errno.ENOSPC, errno.EDQUOT, errno.EMFILE, errno.ENFILE, errno.ENOMEM


class Wrecked(Exception):
    """The cluster cannot be judged. The message says what is damaged."""


def seconds_of(cluster: Cluster) -> float:
    """It follows each probe, so it also raises for a server's failure that no command was told."""
    status = cluster.status()
    status._check_outside()
    return status.moment.seconds


class ProbeRuns:
    """The runs of one score. Together they may take `most_s` guest seconds.

    A run's secret numbers depend only on the seed and on its label.

    A probe may raise because of what the agent has left, as `int` does on an empty file. That must
    not cost the episode its 0. So the probe is tried on the healthy cluster, and then once more. If
    it raises only on the episode, and both times, it has failed. With no `control`, it raises.
    """

    def __init__(
        self,
        copies: ThrowawayCopies,
        seed: int,
        most_s: float = math.inf,
        answer: Answer | None = None,
        control: Control | None = None,
    ) -> None:
        self._copies = copies
        self._seed = seed
        self._most_s = most_s
        self._answer = answer
        self._control = control
        self.taken_s = 0.0

    def apart(self, copy: Cluster, label: str, probe: Probe) -> object:
        """Runs it in a fork, and leaves the copy as it was."""
        if probe in (always, never):
            return probe(copy)

        def attempt() -> object:
            with self._copies.branch(copy) as fork:
                return self._run(fork, label, probe)

        return self._unless_agents_doing(attempt, label, probe)

    def within(self, copy: Cluster, label: str, probe: Probe) -> object:
        """Runs it in the copy itself."""
        if probe in (always, never):
            return probe(copy)
        return self._unless_agents_doing(lambda: self._run(copy, label, probe), label, probe)

    def baseline(self, copy: Cluster, name: str, probe: Probe) -> object:
        """What a probe of `keep` gives in a fork of a healthy cluster. Any failure is raised."""
        with self._copies.branch(copy) as fork:
            return self._read(fork, name, probe, skims=True, run=probing.value)

    def kept(
        self, copy: Cluster, name: str, probe: Probe, expected: object = None, skims: bool = False
    ) -> object:
        """What a probe of `keep` gives in a fork. It draws the numbers that its baseline drew.

        Unless it gives what is `expected`, it is run again, since a reset or an election may have
        broken it off. It then has a new fork, a moment later, or its own writes could make up for
        the damage. One that gave no answer, and mends nothing, is run again in the same fork.
        """
        return self._unless_agents_doing(
            lambda: self._read_twice(copy, name, probe, expected, skims), f"keep {name}", probe
        )

    def _unless_agents_doing(
        self, attempt: Callable[[], object], label: str, probe: Probe
    ) -> object:
        try:
            return attempt()
        except Exception as error:
            if not _may_be_agents_doing(error) or not self._runs_when_healthy(label, probe):
                raise
        try:
            return attempt()
        except Exception as error:
            if not _may_be_agents_doing(error):
                raise
            logging.getLogger("coppice.rl").warning(
                "the probe for %s has failed. It raised %.300r on an episode, and not on the "
                "healthy cluster",
                label,
                error,
            )
            return None

    def _runs_when_healthy(self, label: str, probe: Probe) -> bool:
        """Only a run to its end shows that the probe itself is sound."""

        def runs(copies: ThrowawayCopies) -> bool:
            copy, others = copies.fresh(), ProbeRuns(copies, self._seed, self._most_s, self._answer)
            judge_machine.connect(copy)
            try:
                others._run(copy, label, probe, run=probing.value)
            except Exception as error:
                if isinstance(error, errors.Unavailable | errors.DeadlineExceeded):
                    raise
                return False
            return True

        return self._control is not None and self._control(runs)

    def _read_twice(
        self, copy: Cluster, name: str, probe: Probe, expected: object, skims: bool
    ) -> object:
        taken_before_s = self.taken_s
        with self._copies.branch(copy) as fork:
            found = self._read(fork, name, probe, skims)
            if expected is None or found == expected:
                return found
            if not found and probing.mends_nothing(probe):
                return self._read(fork, name, probe, skims)
        with self._copies.branch(copy) as fork:
            if took_s := self.taken_s - taken_before_s:
                fork.advance(took_s)
            return self._read(fork, name, probe, skims)

    def _read(
        self,
        fork: Cluster,
        name: str,
        probe: Probe,
        skims: bool,
        run: Callable[[Probe, Cluster], object] = probing.look,
    ) -> object:
        return comparable(self._run(fork, f"keep {name}", probe, skims, run), name)

    def _run(
        self,
        copy: Cluster,
        label: str,
        probe: Probe,
        skims: bool = False,
        run: Callable[[Probe, Cluster], object] = probing.look,
    ) -> object:
        timeout_s = self._most_s if self._most_s < math.inf else None
        numbers = ascii((self._seed, label))
        probed = for_probes(copy, numbers, timeout_s, self._answer, self._copies.lease)
        began_s = seconds_of(copy)
        with raising_failures(probed), skimming(probed) if skims else nullcontext():
            found = run(probe, probed)
        self.taken_s += seconds_of(copy) - began_s
        if self.taken_s > self._most_s:
            raise Wrecked(f"the cluster, which took over {self._most_s:g} s to probe")
        return found


def _may_be_agents_doing(error: Exception) -> bool:
    """The failures of the fleet and of this machine are known by their types."""
    if isinstance(error, errors.Error):
        return isinstance(error, errors.InvalidRequest)
    if isinstance(error, OSError):
        return error.errno not in _OF_THIS_MACHINE
    return not isinstance(error, MemoryError | NoRoom | Wrecked)
