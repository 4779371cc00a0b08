"""The moving load, and beside it what a trainer does to a fleet that is full.

That is: large groups and contests, overload, idle limits, deadlines, long lineages, and more
data than fits in memory.
"""

import hashlib
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import coppice
from coppice.cancellations import CancelScope
from coppice.v1 import coppice_pb2 as api

from . import record
from .client import Answer
from .load import new_request
from .moving_load import MovingClient, MovingLoad, Story

# It computes for over half of the time.
BURN = "perl -e 'exit if fork; while (1) { $x += $_ for 1 .. 800000; select $u, $u, $u, .05 }'"
RACE = "echo $$ >>/run/{0}; sleep {1}; touch /run/{0}.done"
AFTERMATH = """sleep 0.5; touch /run/{0}; wc -l </run/{0}; ls /run | grep -c {0}.done
               for pid in $(cat /run/{0}); do kill -0 $pid; done 2>&1 | grep -c 'No such'; true"""
# Every page differs and compresses well, and siblings write the same ones.
FILL = """perl -e 'print substr "{} $_ " x 300, 0, 4096 for 0 .. {} - 1' >/dev/shm/ballast"""
PATCH = "printf {} | dd of=/dev/shm/ballast bs=4096 seek={} conv=notrunc status=none"
BALLAST_PAGES = 50_000


def md5_of_ballast(seed: str, patches: dict[int, str]) -> str:
    whole = hashlib.md5()
    for number in range(BALLAST_PAGES):
        patch = patches.get(number, "")
        whole.update((patch + (f"{seed} {number} " * 300)[len(patch) : 4096]).encode())
    return whole.hexdigest()


class RecordingConnection:
    """Puts the prunes and protections that `Group.best` makes by itself into the history."""

    def __init__(self, connection: Any, recorder: record.Recorder) -> None:
        self._connection = connection
        self._recorder = recorder

    def call(self, method: str, request: Any, *rest: Any) -> Any:
        lines = []
        if method == "Prune":
            arguments = {"clusters": list(request.clusters), "force": request.force}
            lines = [self._recorder.begin("prune", arguments, "patient")]
        elif method == "Update":
            lines = [
                self._recorder.begin("protect", {"cluster": id}, "patient")
                for id in request.clusters
            ]
        reply = self._connection.call(method, request, *rest)
        for line in lines:
            self._recorder.end(line, {})
        return reply


class TrainingClient(MovingClient):
    def _best(self, clusters: list[str], scores: list[int], k: int) -> Answer:
        recording: Any = RecordingConnection(self._connection, self._recorder)
        group = coppice.Group(recording, map(self._cluster, clusters))
        with group.best(k) as best, ThreadPoolExecutor(4) as threads:
            list(threads.map(best.offer, group, scores))
        left = self._fleet.list(labels=group[0].labels)
        return {
            "winners": [each.id for each in best.winners],
            "left": {each.id: each.protected for each in left},
        }

    def _run(self, cluster: str, script: str) -> Answer:
        self._cluster(cluster)["m3"].exec(script).check()
        return {}

    def _weigh(self, cluster: str, expected: str) -> Answer:
        result = self._cluster(cluster)["m3"].exec("md5sum /dev/shm/ballast")
        return {"md5": result.check().stdout.split()[0]}

    def _race(
        self, id: str, clusters: list[str], seconds: float, cancel_after: float = 0, **limit: Any
    ) -> Answer:
        """A command against its `deadline`, or against a cancellation from another thread."""
        scope = CancelScope()
        timer = threading.Timer(cancel_after, scope.cancel)
        if cancel_after:
            timer.start()
        try:
            with scope.applied():
                script = RACE.format(id, seconds)
                results = self._group(clusters).exec(script, "m1", request_id=id, **limit)
        finally:
            if cancel_after:
                timer.join()
        return {"ended_ns": [result.check().ended_ns for result in results]}

    def _aftermath(self, id: str, clusters: list[str]) -> Answer:
        """In each cluster: how often that command began, came to its end, and no longer runs."""
        results = self._group(clusters).exec(AFTERMATH.format(id), "m1")
        return {"counts": [list(map(int, each.check().stdout.split())) for each in results]}

    def _ancestry(self, cluster: str) -> Answer:
        handle = self._fleet.get(cluster)
        history = handle.history()
        return {
            "parent": handle.parent_id,
            "generation": handle.generation,
            "givers": [each.cluster_id for each in history],
            "forgotten": history.forgotten,
        }

    def _stubs(self) -> Answer:
        request = api.ListRequest(with_pruned_ancestors=True)
        listed = self._connection.call("List", request, api.ListReply).clusters
        return {"stubs": [each.id for each in listed if each.id.endswith("+")]}


class TrainingLoad(MovingLoad):
    client_type = TrainingClient

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._winner: tuple[str, str, int] | None = None

    def _stories(self) -> list[Story]:
        return [
            *super()._stories(),
            self._follow_generations,
            self._follow_crowds,
            self._follow_idlers,
            self._follow_races,
            self._follow_lineages,
            self._follow_ballast,
        ]

    def _try_fork(self, parent: str, n: int, **settings: Any) -> list[str]:
        answer = self.patient.call("fork", request=new_request(), cluster=parent, n=n, **settings)
        return answer["made"] if answer else []

    def _in_each(self, clusters: list[str], act: Callable[[str], object]) -> None:
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(act, clusters))

    def _note(self, cluster: str) -> None:
        self._ask("append", request=new_request(), cluster=cluster, machine="m0")

    def _step(self, clusters: list[str], after: str, number: int) -> tuple[str, int]:
        request = new_request()
        self._ask("step", request=request, clusters=clusters, after=after, number=number + 1)
        return request, number + 1

    def _contest(self, rng: random.Random, group: list[str]) -> list[str]:
        scores = [rng.randrange(10) for _ in group]
        return self._ask("best", clusters=group, scores=scores, k=2)["winners"]

    def _follow_generations(self, rng: random.Random) -> None:
        """The winner rests, so that hosts preload it. It may then change before it is forked."""
        if not self._winner:
            first = self._child(self._root, clock="stepped")
            self._winner = first, *self._step([first], "", 0)
        (parent, after, number), self._winner = self._winner, None
        self._stopping.wait(rng.uniform(0, 6))
        if rng.random() < 0.4:
            after, number = self._step([parent], after, number)
        self._winner = parent, after, number
        n = rng.choice([12, 24, 48])
        if rng.random() < 0.25:
            if group := self._try_fork(parent, n, clock="live", idle=2, wait=5):
                self._in_each(group, self._note)
                self._discard(*self._contest(rng, group))
        elif group := self._try_fork(parent, n, wait=rng.choice([0, 5])):
            self._winner = None
            if rng.random() < 0.5:
                self._ask("digests", clusters=[parent, *group], after=after)
            with self._beside(self._moving(rng, group)):
                after, number = self._step(group, after, number)
            self._ask("digests", clusters=group, after=after)
            first, second = self._contest(rng, group)
            self._discard(parent, second)
            self._winner = first, after, number

    def _follow_crowds(self, rng: random.Random) -> None:
        """Siblings turn out costly once they are placed. Some are moved, and forks are refused."""
        first = self._child(self._root, clock="live")
        host = self._ask("locate", cluster=first)["host"]
        named = self._child(first, hosts=[host])
        crowd = [first, named, *self._try_fork(first, 3, wait=5)]
        self._in_each(crowd, lambda id: self._ask("run", cluster=id, script=BURN))
        for _ in range(6):
            self._in_each(crowd, self._note)
            self._ask("locate", cluster=named)
            if self._stopping.wait(1):
                break
            self._ask_for_too_much(rng, rng.choice(crowd))
        self._discard(*crowd)
        self._stopping.wait(rng.uniform(10, 30))

    def _ask_for_too_much(self, rng: random.Random, costly: str) -> None:
        parent = self._child(costly, clock="stepped")
        self._ask("digests", clusters=[parent], after=parent)
        limits: Any = rng.choice([{}, {"wait": 2}, {"wait": 2}, {"wait": 9, "deadline": 1}])
        group = self._try_fork(parent, rng.choice([2, 4, 8, 16]), clock="live", ttl=600, **limits)
        self._ask("digests", clusters=[parent], after=parent)
        self._discard(parent, *group)

    def _follow_idlers(self, rng: random.Random) -> None:
        cluster = self._child(self._root, clock="live", idle=0.5)
        for _ in range(15):
            if rng.random() < 0.4:
                self._note(cluster)
            self._ask("locate", cluster=cluster)
            if self._stopping.wait(rng.uniform(0.5, 2)):
                break
        self._discard(cluster)

    def _follow_races(self, rng: random.Random) -> None:
        pair = [self._child(self._root, clock="live") for _ in range(2)]
        with self._beside(self._moving(rng, pair)):
            for _ in range(10):
                if not self._stopping.is_set():
                    self._race(rng, rng.sample(pair, rng.randint(1, 2)))
        self._discard(*pair)

    def _race(self, rng: random.Random, clusters: list[str]) -> None:
        """The command is sent three times. Whatever became of it is final by the second."""
        about = dict(id=new_request(), clusters=clusters)
        seconds = rng.choice([0.1, 0.5, 1, 3600])
        limit = {rng.choice(["deadline", "cancel_after"]): rng.uniform(0.05, 1.5)}
        self.patient.call("race", seconds=seconds, **about, **limit)
        self._ask("aftermath", **about)
        for _ in range(2):
            self.patient.call("race", seconds=seconds, **about)
            self._stopping.wait(rng.uniform(0, 1))
        self._ask("aftermath", **about)

    def _follow_lineages(self, rng: random.Random) -> None:
        """Ancestors go their own way after each fork, and are pruned, and later spliced out."""
        arguments = dict(request=new_request(), environment=self._environment)
        if not (created := self.patient.call("create", **arguments)):
            return
        [cluster], kept = created["made"], list[str]()
        history = rng.choice([0, 600])
        for _ in range(60):
            if self._stopping.wait(0.7):
                return
            if rng.random() < 0.15:
                self._note(cluster)
            if rng.random() < 0.1:  # Which takes a checkpoint.
                self._ask("protect", request=new_request(), cluster=cluster)
            if rng.random() < 0.08:
                kept.append(self._child(cluster, clock="stepped"))
            parent = cluster
            cluster = self._child(parent, clock=rng.choice(["live", "stepped"]), history=history)
            self._note(parent)
            self._discard(parent)
            self._ask("ancestry", cluster=rng.choice([cluster, *kept]))
            for id in rng.sample(kept, min(len(kept), 1)):
                self._ask("digests", clusters=[id], after=id)
        self._ask("stubs")
        for id in cluster, *kept:
            self._ask("ancestry", cluster=id)
            self._ask("read", request=new_request(), cluster=id, machine="m0")
        self._discard(cluster, *kept)

    def _follow_ballast(self, rng: random.Random) -> None:
        """Siblings fill one host with pages that then go cold. Some of them run, and some rest."""
        seed, hosts = new_request(), [each.via for each in self._answering(rng)[:1]]
        running = [self._child(self._root, clock="live", hosts=hosts) for _ in range(3)]
        resting = [self._child(self._root, clock="stepped", hosts=hosts) for _ in range(2)]
        patches: dict[str, dict[int, str]] = {id: {} for id in running + resting}

        def weigh(id: str) -> None:
            self._ask("weigh", cluster=id, expected=md5_of_ballast(seed, patches[id]))

        for id in patches:
            self._ask("run", cluster=id, script=FILL.format(seed, BALLAST_PAGES))
        for _ in range(20):
            if self._stopping.wait(2):
                break
            for id in running:
                page, token = rng.randrange(BALLAST_PAGES), new_request()
                self._ask("run", cluster=id, script=PATCH.format(token, page))
                patches[id][page] = token
        parent = rng.choice(list(patches))
        patches[self._child(parent, clock="stepped")] = patches[parent]
        self._in_each(list(patches), weigh)
        self._discard(*patches)
