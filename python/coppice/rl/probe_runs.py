"""Gives each run of a probe its fork and its secret numbers, and counts the time that it takes."""

import math
from collections.abc import Callable
from contextlib import nullcontext

from ..blocking import Cluster
from . import probing
from .answers import Answer
from .copies import ThrowawayCopies
from .handles import for_probes, raising_failures, skimming
from .kept_values import comparable
from .probing import Probe, always, never


class Wrecked(Exception):
    """The cluster cannot be judged. The message says what is damaged."""


def seconds_of(cluster: Cluster) -> float:
    return cluster.status().moment.seconds


class ProbeRuns:
    """The runs of one score. Together they may take `most_s` guest seconds.

    A run's secret numbers depend only on the seed and on its label.
    """

    def __init__(
        self,
        copies: ThrowawayCopies,
        seed: int,
        most_s: float = math.inf,
        answer: Answer | None = None,
    ) -> None:
        self._copies = copies
        self._seed = seed
        self._most_s = most_s
        self._answer = answer
        self._taken_s = 0.0

    def apart(self, copy: Cluster, label: str, probe: Probe) -> object:
        """Runs it in a fork, and leaves the copy as it was."""
        if probe in (always, never):
            return probe(copy)
        with self._copies.branch(copy) as fork:
            return self.within(fork, label, probe)

    def within(self, copy: Cluster, label: str, probe: Probe) -> object:
        """Runs it in the copy itself."""
        return probe(copy) if probe in (always, never) else self._run(copy, label, probe)

    def baseline(self, copy: Cluster, name: str, probe: Probe) -> object:
        """What a probe of `keep` gives in a fork of a healthy cluster. Any failure is raised."""
        with self._copies.branch(copy) as fork:
            return self._read(fork, name, probe, skims=True, run=probing.value)

    def kept(
        self, copy: Cluster, name: str, probe: Probe, expected: object = None, skims: bool = False
    ) -> object:
        """What a probe of `keep` gives in a fork. It draws the numbers that its baseline drew.

        Unless it gives what is `expected`, it is run again, since a reset or an election may have
        broken it off. A probe that did answer then has a new fork, or its own writes could make up
        for the damage.
        """
        taken_before_s = self._taken_s
        with self._copies.branch(copy) as fork:
            found = self._read(fork, name, probe, skims)
            if expected is None or found == expected:
                return found
            if not found:
                return self._read(fork, name, probe, skims)
        with self._copies.branch(copy) as fork:
            if took_s := self._taken_s - taken_before_s:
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
        self._taken_s += seconds_of(copy) - began_s
        if self._taken_s > self._most_s:
            raise Wrecked(f"the cluster, which took over {self._most_s:g} s to probe")
        return found
