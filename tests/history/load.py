"""Clients that fork, write, read, protect and prune at random, and the audit that follows."""

import random
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from . import record
from .client import MACHINES, Answer, Client
from .timeline import History

MOST_CLUSTERS = 24
LONGEST_LEDGER = 40


def new_request() -> str:
    return secrets.token_hex(6)


class Load:
    """Threads that keep a tree of clusters changing, for as long as this is entered."""

    def __init__(self, client: Client, environment: str, seed: int, threads: int = 8) -> None:
        self._only_client = client
        self._environment = environment
        self._rngs = [random.Random(f"{seed} {index}") for index in range(threads)]
        self._stopping = threading.Event()
        self._lock = threading.Lock()
        self._root = ""
        self._running: list[str] = []
        self._paused: list[str] = []
        self._pruned: deque[str] = deque(maxlen=50)
        self._repeatable: deque[tuple[str, dict[str, Any]]] = deque(maxlen=50)
        self.answers = 0

    @property
    def _client(self) -> Client:
        return self._only_client

    def __enter__(self) -> "Load":
        created = self._client.call("create", request=new_request(), environment=self._environment)
        assert created, "could not create the first cluster: see the history"
        [self._root] = created["made"]
        self._threads = ThreadPoolExecutor(len(self._rngs))
        self._work = [self._threads.submit(self._run, rng) for rng in self._rngs]
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        for work in self._work:
            work.result()
        self._threads.shutdown()

    def _weights(self) -> dict[Callable[[random.Random], None], float]:
        return {
            self._create: 1,
            self._fork: 12,
            self._append: 40,
            self._read: 8,
            self._echo: 4,
            self._look: 12,
            self._protect: 3,
            self._prune: 6,
            self._repeat: 6,
            self._visit_the_pruned: 3,
            self._list: 6,
        }

    def _run(self, rng: random.Random) -> None:
        weights = self._weights()
        while not self._stopping.is_set():
            [action] = rng.choices(list(weights), list(weights.values()))
            (action if self._running else self._fork)(rng)
            time.sleep(rng.uniform(0, 0.01))

    def _call(self, kind: str, **arguments: Any) -> Answer | None:
        answer = self._client.call(kind, **arguments)
        with self._lock:
            self.answers += answer is not None
            if "request" in arguments and answer is not None:
                self._repeatable.append((kind, arguments))
                self._follow(kind, arguments, answer)
        return answer

    def _follow(self, kind: str, arguments: dict[str, Any], answer: Answer) -> None:
        if kind in ("create", "fork"):
            (self._paused if arguments.get("paused") else self._running).extend(answer["made"])
        elif kind == "prune":
            victims = arguments["clusters"]
            self._running = [id for id in self._running if id not in victims]
            self._paused = [id for id in self._paused if id not in victims]
            self._pruned.extend(victims)

    def _placement(self, rng: random.Random) -> dict[str, Any]:
        return {}

    def _choose(self, rng: random.Random, *kinds: Any) -> str:
        """Favours the newest, so that calls on one cluster race."""
        with self._lock:
            ids = [id for kind in kinds for id in kind] or [self._root]
            return ids[-1 - int(len(ids) * rng.random() ** 2)]

    def _create(self, rng: random.Random) -> None:
        self._call("create", request=new_request(), environment=self._environment)

    def _fork(self, rng: random.Random) -> None:
        if len(self._running) + len(self._paused) > MOST_CLUSTERS:
            return self._prune(rng)
        paused = rng.random() < 0.15
        self._call(
            "fork",
            request=new_request(),
            cluster=self._root if rng.random() < 0.15 else self._choose(rng, self._running),
            n=rng.randint(1, 6),
            paused=paused,
            clock=rng.choice(["live", "stepped"]),
            reseed=not paused and rng.random() < 0.3,
            **self._placement(rng),
        )

    def _append_to(self, cluster: str, rng: random.Random) -> Answer | None:
        machine = rng.choice(MACHINES)
        padding = 600_000 if rng.random() < 0.03 else 0  # Too large for the journal itself.
        return self._call(
            "append", request=new_request(), cluster=cluster, machine=machine, padding=padding
        )

    def _append(self, rng: random.Random) -> None:
        cluster = self._choose(rng, self._running)
        answer = self._append_to(cluster, rng)
        if answer and len(answer["ledger"]) > LONGEST_LEDGER and cluster != self._root:
            self._prune_these([cluster], force=True)

    def _read(self, rng: random.Random) -> None:
        cluster = self._choose(rng, self._running)
        self._call("read", request=new_request(), cluster=cluster, machine=rng.choice(MACHINES))

    def _echo(self, rng: random.Random) -> None:
        words = [new_request() for _ in range(3)]
        self._call("echo", cluster=self._choose(rng, self._running), words=words)

    def _look(self, rng: random.Random) -> None:
        if self._paused and rng.random() < 0.4:
            self._call("digest", cluster=self._choose(rng, self._paused))
        elif rng.random() < 0.2:
            self._call("advance", request=new_request(), cluster=self._choose(rng, self._running))
        else:
            self._call("clock", cluster=self._choose(rng, [self._root], self._running))

    def _protect(self, rng: random.Random) -> None:
        cluster = self._choose(rng, self._paused, self._running)
        self._call("protect", request=new_request(), cluster=cluster)

    def _prune(self, rng: random.Random) -> None:
        with self._lock:
            everyone = self._running + self._paused
        victims = rng.sample(everyone, min(len(everyone), rng.randint(1, 5)))
        self._prune_these(victims, force=rng.random() < 0.5)

    def _prune_these(self, victims: list[str], force: bool) -> None:
        self._call("prune", request=new_request(), clusters=victims, force=force)

    def _repeat(self, rng: random.Random) -> None:
        with self._lock:
            if not self._repeatable:
                return
            kind, arguments = rng.choice(self._repeatable)
        self._client.call(kind, **arguments)

    def _visit_the_pruned(self, rng: random.Random) -> None:
        cluster = self._choose(rng, self._pruned)
        self._call("read", request=new_request(), cluster=cluster, machine=MACHINES[0])

    def _list(self, rng: random.Random) -> None:
        self._call("list")


def audit(client: Client, history: Path) -> None:
    """Settles the requests that got no answer, then reads all there is, into the history."""
    client.call("list")
    for attempts in History(record.read(history)).by_request.values():
        if not any(call.ok or call.error for call in attempts):
            client.call(attempts[0].kind, **attempts[0].arguments)
    listing = client.call("list")
    assert listing, "the fleet does not answer"
    paused = listing["paused"]

    def visit(cluster: str) -> None:
        if cluster in paused:
            assert client.call("digest", cluster=cluster), f"{cluster} gives no digest"
            return
        for machine in MACHINES:
            answer = client.call("read", request=new_request(), cluster=cluster, machine=machine)
            assert answer, f"{cluster} does not answer: see the end of {history}"

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(visit, listing["listed"]))
    assert client.call("check")
