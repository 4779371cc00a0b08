"""Clients whose every request and answer goes into a history."""

import random
import secrets
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import coppice

from . import record

Answer = dict[str, Any]

MACHINES = "m0", "m1"
MOST_CLUSTERS = 24
LONGEST_LEDGER = 40


class Client:
    """Makes each kind of call from plain arguments, so that any call can be made again."""

    def __init__(self, fleet: coppice.Fleet, recorder: record.Recorder) -> None:
        self._fleet = fleet
        self._recorder = recorder
        self._handles: dict[str, coppice.Cluster] = {}

    def call(self, kind: str, **arguments: Any) -> Answer | None:
        began = self._recorder.begin(kind, arguments)
        try:
            answer = getattr(self, f"_{kind}")(**arguments)
        except coppice.Unavailable:
            return None
        except coppice.Error as error:
            self._recorder.end(began, {"message": str(error)}, type(error).__name__)
            return None
        self._recorder.end(began, answer)
        return answer

    def _cluster(self, id: str) -> coppice.Cluster:
        return self._handles.get(id) or self._fleet.get(id)

    def _remember(self, clusters: Any) -> list[str]:
        self._handles.update({cluster.id: cluster for cluster in clusters})
        return [cluster.id for cluster in clusters]

    def _create(self, request: str, environment: str) -> Answer:
        root = self._fleet.create(environment, labels={"request": request}, request_id=request)
        return {"made": self._remember([root])}

    def _fork(self, request: str, cluster: str, n: int, **settings: Any) -> Answer:
        labels = {"request": request}
        group = self._cluster(cluster).fork(n, labels=labels, request_id=request, **settings)
        return {"made": self._remember(group), "clock_ns": group.cut.moment.instant_ns}

    def _append(self, request: str, cluster: str, machine: str, padding: int = 0) -> Answer:
        script = f"""read nonce </proc/sys/kernel/random/uuid
                     echo {request} ${{nonce%%-*}}-$(date +%N)-$(wc -c) >>/root/ledger"""
        return self._ledger(request, cluster, machine, script, bytes(padding))

    def _read(self, request: str, cluster: str, machine: str) -> Answer:
        return self._ledger(request, cluster, machine, ": >>/root/ledger", b"")

    def _ledger(
        self, request: str, cluster: str, machine: str, script: str, stdin: bytes
    ) -> Answer:
        script += "; cat /root/ledger"
        result = self._cluster(cluster)[machine].exec(script, stdin=stdin, request_id=request)
        return {"ledger": result.check().stdout.splitlines(), "clock_ns": result.ended_ns}

    def _echo(self, cluster: str, words: list[str]) -> Answer:
        with self._cluster(cluster)[MACHINES[0]].start(["cat"]) as process:
            lines, heard = process.lines(), []
            for word in words:
                process.write(f"{word}\n")
                heard.append(next(lines, None))
            return {"heard": heard + process.wait().check().stdout.split()}

    def _advance(self, request: str, cluster: str) -> Answer:
        self._cluster(cluster).advance(0.2, request_id=request)
        return {}

    def _clock(self, cluster: str) -> Answer:
        return {"clock_ns": min(self._cluster(cluster).clock_ns().values())}

    def _digest(self, cluster: str) -> Answer:
        return {"digest": self._cluster(cluster).digest()}

    def _protect(self, request: str, cluster: str) -> Answer:
        self._cluster(cluster).protect(request_id=request)
        return {}

    def _prune(self, request: str, clusters: list[str], force: bool) -> Answer:
        group = self._fleet.group(map(self._cluster, clusters))
        group.prune(force, missing_ok=False, request_id=request)
        return {}

    def _list(self) -> Answer:
        clusters = self._fleet.list()
        self._remember(clusters)
        return {
            "listed": {c.id: c.labels["request"] for c in clusters if "request" in c.labels},
            "protected": [c.id for c in clusters if c.protected],
            "paused": [c.id for c in clusters if c.paused],
        }

    def _check(self) -> Answer:
        return {"problems": self._fleet.check().problems}


def new_request() -> str:
    return secrets.token_hex(6)


class Load:
    """Threads that keep a tree of clusters changing, for as long as this is entered."""

    def __init__(self, client: Client, environment: str, seed: int, threads: int = 8) -> None:
        self._client = client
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

    def _run(self, rng: random.Random) -> None:
        weights = {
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
        return answer

    def _choose(self, rng: random.Random, *kinds: Any) -> str:
        """Favours the newest, so that calls on one cluster race."""
        with self._lock:
            ids = [id for kind in kinds for id in kind] or [self._root]
            return ids[-1 - int(len(ids) * rng.random() ** 2)]

    def _create(self, rng: random.Random) -> None:
        answer = self._call("create", request=new_request(), environment=self._environment)
        with self._lock:
            self._running.extend(answer["made"] if answer else ())

    def _fork(self, rng: random.Random) -> None:
        if len(self._running) + len(self._paused) > MOST_CLUSTERS:
            return self._prune(rng)
        paused = rng.random() < 0.15
        answer = self._call(
            "fork",
            request=new_request(),
            cluster=self._root if rng.random() < 0.15 else self._choose(rng, self._running),
            n=rng.randint(1, 6),
            paused=paused,
            clock=rng.choice(["live", "stepped"]),
            reseed=not paused and rng.random() < 0.3,
        )
        with self._lock:
            (self._paused if paused else self._running).extend(answer["made"] if answer else ())

    def _append(self, rng: random.Random) -> None:
        cluster, machine = self._choose(rng, self._running), rng.choice(MACHINES)
        padding = (
            600_000 if rng.random() < 0.03 else 0
        )  # Too large an input for the journal itself.
        answer = self._call(
            "append", request=new_request(), cluster=cluster, machine=machine, padding=padding
        )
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
        if self._call("prune", request=new_request(), clusters=victims, force=force) is not None:
            with self._lock:
                self._running = [id for id in self._running if id not in victims]
                self._paused = [id for id in self._paused if id not in victims]
                self._pruned.extend(victims)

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
    for call in record.read(history):
        if not call.ok and not call.error and "request" in call.arguments:
            client.call(call.kind, **call.arguments)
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
