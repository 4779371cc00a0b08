"""The load for a fleet, and beside it: faults as inputs, forks of the past, and times to live."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from . import record
from .client import Answer
from .fleet_load import FleetLoad
from .load import Load, new_request

ACTS = [*["work"] * 6, "partition", "delay", "delay", "drop", "heal", "crash", "reboot"]
ENDS = "m0", "m1", "m3"
SHORT_TTL_S = 2


class WideLoad(FleetLoad):
    """Two more threads, each with clusters that no other thread changes."""

    def __init__(
        self, folder: Path, recorder: record.Recorder, environment: str, seed: int, toil_mib: int
    ) -> None:
        super().__init__(folder, recorder, environment, seed)
        self._toil_mib = toil_mib
        self.revisits = self.expiries = 0

    def __enter__(self) -> "WideLoad":
        super().__enter__()
        threads = ThreadPoolExecutor(2)
        for story in self._follow_triplets, self._follow_mortals:
            self._work.append(
                threads.submit(story, random.Random(f"{self._seed} {story.__name__}"))
            )
        threads.shutdown(wait=False)
        return self

    def progress(self) -> tuple[int, ...]:
        return *super().progress(), self.revisits, self.expiries

    def _insist(self, rng: random.Random, kind: str, **arguments: Any) -> Answer:
        """Through one host, and else through any. Other threads may send it again much later."""
        for client in *self._answering(rng)[:1], self.patient:
            self._thread.client = client
            if (answer := Load._call(self, kind, **arguments)) is not None:
                return answer
        raise AssertionError(f"{kind} {arguments} failed: see the history")

    def _follow_triplets(self, rng: random.Random) -> None:
        """Stepped siblings get the same faults and work. One of them then begets the next three."""
        parent, triplets, after = self._root, list[str](), ""
        while not self._stopping.wait(0.05):
            if not (children := self._spread(rng, parent, clock="stepped")):
                continue
            if triplets:
                self.patient.call("prune", request=new_request(), clusters=triplets, force=True)
            triplets, parent = children, rng.choice(children)
            states = [(after, self._look_at(rng, triplets, after))]
            for act in rng.sample(ACTS, len(ACTS)):
                if self._stopping.is_set():
                    return
                after = self._act(rng, triplets, act, after)
                states.append((after, self._look_at(rng, triplets, after)))
                if rng.random() < 0.1:  # Which takes a checkpoint, and lets older history go.
                    self.patient.call("protect", request=new_request(), cluster=parent)
                if rng.random() < 0.3:
                    self._revisit(rng, parent, *rng.choice(states))

    def _act(self, rng: random.Random, triplets: list[str], act: str, after: str) -> str:
        arguments = dict(request=(request := new_request()), clusters=triplets, after=after)
        if act == "work":
            self._insist(rng, "work", toil_mib=self._toil_mib, **arguments)
        else:
            ends = ["m2"] if act in ("crash", "reboot") else rng.sample(ENDS, 2)
            self._insist(rng, "inject", fault=act, ends=ends, size=rng.randint(1, 99), **arguments)
        return request

    def _look_at(self, rng: random.Random, clusters: list[str], after: str) -> Answer:
        for kind in "links", "inputs":
            self._insist(rng, kind, cluster=rng.choice(clusters), after=after)
        return self._insist(rng, "state", cluster=rng.choice(clusters), after=after)

    def _revisit(self, rng: random.Random, cluster: str, after: str, state: Answer) -> None:
        if copies := self._spread(rng, cluster, paused=True, at=state["moment"]):
            self._look_at(rng, copies, after)
            self.patient.call("prune", request=new_request(), clusters=copies, force=True)
            self.revisits += 1

    def _follow_mortals(self, rng: random.Random) -> None:
        """Each is renewed or protected at about the time that it is due, and watched to its end."""
        while not self._stopping.wait(0.05):
            doomed = dict(request=new_request(), cluster=self._root, ttl=SHORT_TTL_S)
            for mortal in (self.patient.call("doom", **doomed) or {"mortals": []})["mortals"]:
                self._watch(rng, mortal)

    def _watch(self, rng: random.Random, mortal: str) -> None:
        def found(kind: str, **arguments: Any) -> bool:
            return bool(self._insist(rng, kind, cluster=mortal, **arguments)["found"])

        for _ in range(rng.randint(0, 2)):
            self._stopping.wait(rng.uniform(0, SHORT_TTL_S + 1.5))
            found("renew", request=new_request(), ttl=SHORT_TTL_S)
        if rng.random() < 0.2 and found("spare", request=new_request()):
            self._stopping.wait(SHORT_TTL_S + 2)
            if found("seek"):
                self.patient.call("prune", request=new_request(), clusters=[mortal], force=True)
            return
        while found("seek"):
            if self._stopping.wait(0.2):
                return
        found("seek")  # Probably through another host.
        self.expiries += 1
