"""The load for a fleet: clients that enter by every host, and groups that span them."""

import copy
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import waiting

import coppice
from coppice.blocking.connection import Connection
from coppice.fleet_folder import FleetFolder

from . import record
from .client import Answer, Client
from .load import Load, new_request

PATIENCE_S = 1.5 * waiting.PATIENCE_S
LONGEST_ELDER_LEDGER = 100
LONG_TTL_S = 6 * 3600  # No run lasts so long, but a host's clock may jump further.


class OneHost(Connection):
    """Tries each call once, at one host. A wiser client would hide that host's wrong answers."""

    def __init__(self, folder: Path, address: str) -> None:
        super().__init__(FleetFolder(folder), patience_s=0)
        self._address = address

    def _choose(self, *preferred: str | None) -> str:
        return self._address

    def _relocate(self, *_: Any) -> None:
        pass


class FleetClient(Client):
    """Clients share what they have heard of clusters, so that no look-up precedes a call."""

    def __init__(
        self, folder: Path, recorder: record.Recorder, records: dict[str, Any], host: str = ""
    ) -> None:
        plain = Connection(FleetFolder(folder), PATIENCE_S)
        self._connection = OneHost(folder, host) if host else plain
        self._folder = folder
        self._records = records
        self.via = host or "patient"
        self.answering = True
        self.unanswered: deque[tuple[str, dict[str, Any]]] = deque()
        super().__init__(coppice.Fleet(self._connection), recorder)

    def close(self) -> None:
        self._fleet.close()

    def call(self, kind: str, **arguments: Any) -> Answer | None:
        answer = super().call(kind, **arguments)
        self.answering |= answer is not None
        return answer

    def _no_answer(self, kind: str, arguments: dict[str, Any]) -> None:
        self.answering = bool(arguments.get("hosts")) and self.answering
        if "request" in arguments:
            self.unanswered.append((kind, arguments))
        time.sleep(0.2)  # A host that is down would otherwise fill the history.

    def _cluster(self, id: str) -> coppice.Cluster:
        return coppice.Cluster(self._connection, copy.copy(self._records[id]))

    def _remember(self, clusters: Any) -> list[str]:
        self._records.update({cluster.id: cluster._record for cluster in clusters})
        return [cluster.id for cluster in clusters]


class FleetLoad(Load):
    """Two threads keep to each host, a few go anywhere, and one runs training steps."""

    client_type = FleetClient

    def __init__(self, folder: Path, recorder: record.Recorder, environment: str, seed: int):
        hosts = FleetFolder(folder).endpoints()  # Each is named after its address.
        records: dict[str, Any] = {}
        self._records = records
        self._followed: set[str] = set()
        self._elders: list[str] = []
        self.patient = self.client_type(folder, recorder, records)
        self._pinned = [self.client_type(folder, recorder, records, host) for host in hosts]
        self._clients = [*self._pinned, *self._pinned, *[self.patient] * 4]
        self._thread = threading.local()
        self._seed = seed
        self.steps = 0
        super().__init__(self.patient, environment, seed, len(self._clients))

    @property
    def _client(self) -> FleetClient:
        return getattr(self._thread, "client", self.patient)

    def __enter__(self) -> "FleetLoad":
        super().__enter__()
        self._trainer = ThreadPoolExecutor(1)
        self._work.append(self._trainer.submit(self._train, random.Random(self._seed)))
        return self

    def __exit__(self, *failure: object) -> None:
        self._stopping.set()
        hung = wait(self._work, timeout=0 if any(failure) else PATIENCE_S).not_done
        for client in self._clients if hung else self._pinned:
            client.close()
        if any(failure):
            return
        assert not hung, f"{len(hung)} calls never ended, though the faults had"
        super().__exit__()
        self._trainer.shutdown()

    def has_had(self, answers: int) -> bool:
        """Raises whatever has ended a thread, since the others' answers would hide that."""
        for work in wait(self._work, timeout=0).done:
            work.result()
        return self.answers >= answers

    def progress(self) -> tuple[int, ...]:
        """Counts, each of which rises for as long as the fleet works."""
        return (self.steps,)

    def _run(self, rng: random.Random) -> None:
        self._thread.client = self._clients[self._rngs.index(rng)]
        super()._run(rng)

    def _weights(self) -> dict[Callable[[random.Random], None], float]:
        own = {self._settle: 30, self._append_to_an_elder: 30, self._pause_a_new_group: 1}
        return {**super()._weights(), **own}

    def _placement(self, rng: random.Random) -> dict[str, Any]:
        """A patient client names no host, since it would wait for one that is down."""
        count = 0 if self._client is self.patient else rng.randint(0, 3)
        hosts = [client.via for client in self._answering(rng)[:count]]
        return {"hosts": hosts, "ttl": rng.choice([None, LONG_TTL_S])}

    def _answering(self, rng: random.Random) -> list[FleetClient]:
        return [each for each in rng.sample(self._pinned, len(self._pinned)) if each.answering]

    def _call(self, kind: str, **arguments: Any) -> Answer | None:
        answer = super()._call(kind, **arguments)
        if answer is not None and kind in ("fork", "prune", "protect"):
            self._client.call("list")
        return answer

    def _follow(self, kind: str, arguments: dict[str, Any], answer: Answer) -> None:
        if arguments["request"] not in self._followed:  # A repeat may need settling too.
            self._followed.add(arguments["request"])
            super()._follow(kind, arguments, answer)

    def _settle(self, rng: random.Random) -> None:
        """Sends again, through this thread's host, what may still be under way in another."""
        if self._client is self.patient or not self._client.answering:
            return
        try:
            kind, arguments = rng.choice(self._pinned).unanswered.popleft()
        except IndexError:
            return
        Load._call(self, kind, **arguments)

    def _append_to_an_elder(self, rng: random.Random) -> None:
        """Other clusters are pruned within seconds. These last through a failover, and the next."""
        host = self._client.via
        with self._lock:
            elders = list(self._elders)
        near = [id for id in elders if self._records[id].host == host]
        if not near and self._client is not self.patient:
            arguments = dict(request=new_request(), cluster=self._root, n=1, hosts=[host])
            if answer := self._client.call("fork", **arguments):
                with self._lock:
                    self._elders += answer["made"]
            if len(elders) > 3 * len(self._pinned):
                self._retire(elders[0])
        elif elders:
            cluster = rng.choice(near if near and rng.random() < 0.7 else elders)
            answer = self._append_to(cluster, rng)
            if answer and len(answer["ledger"]) > LONGEST_ELDER_LEDGER:
                self._retire(cluster)

    def _retire(self, elder: str) -> None:
        with self._lock:
            if elder in self._elders:
                self._elders.remove(elder)
                self._running.append(elder)

    def _spread(self, rng: random.Random, parent: str, **settings: Any) -> list[str]:
        """A group that only the calling thread uses. It goes anywhere if a chosen host is down."""
        answering = self._answering(rng)
        attempts = [(client, [each.via for each in answering[-3:]]) for client in answering[:1]]
        for client, hosts in *attempts, (self.patient, []):
            arguments = dict(request=new_request(), cluster=parent, n=3, hosts=hosts, **settings)
            if answer := client.call("fork", **arguments):
                return answer["made"]
        return []

    def _pause_a_new_group(self, rng: random.Random) -> None:
        if self._client is not self.patient or not (group := self._spread(rng, self._root)):
            return
        self.patient.call("pause", request=new_request(), clusters=group)
        for cluster in group:
            self.patient.call("digest", cluster=cluster)
        with self._lock:
            self._paused.extend(group)

    def _train(self, rng: random.Random) -> None:
        """Forks a stepped cluster onto three hosts, runs a step in each copy, and keeps one."""
        after, number, family = "", 0, self._spread(rng, self._root, clock="stepped")[:1]
        call = self.patient.call
        while not self._stopping.wait(0.05):
            paused = rng.random() < 0.3
            parent = rng.choice(family)
            if not (group := self._spread(rng, parent, paused=paused)):
                continue
            if number and rng.random() < 0.5:  # Asking would otherwise always warm the far hosts.
                call("digests", clusters=[parent, *group], after=after)
            if paused and call("resume", request=new_request(), clusters=group) is None:
                call("prune", request=new_request(), clusters=group, force=True)  # No room.
                continue
            call("prune", request=new_request(), clusters=family, force=True)
            family, number, step = group, number + 1, new_request()
            call("step", request=step, clusters=family, after=after, number=number)
            after = step
            call("digests", clusters=family, after=after)
            if rng.random() < 0.2:
                call("diff", clusters=rng.sample(family, 2))
            self.steps += 1
        call("offsets", cluster=family[0])  # Its line has been through every fault.

    def visit_all(self) -> None:
        """Returns once every cluster has answered, or been pruned."""
        listing = self.patient.call("list")
        assert listing, "the fleet does not answer"
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda id: self.patient.call("clock", cluster=id), listing["listed"]))
