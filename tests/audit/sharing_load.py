"""Stories of forks that share a cut, unrecorded forks, shared looks, and a served origin."""

import functools
import secrets
import threading
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import coppice
from coppice import rl

from .calls import UNTRACKED
from .edge_load import TASK
from .outside_load import OutsideClient

CALLING = Path(__file__).parent / "calling"
ORIGIN = "model.test"
SOLOISTS = 8
COUNT = "echo >>/root/count; wc -l </root/count"
FETCH = rf"""exec 3<>/dev/tcp/{ORIGIN}/80
             printf 'GET /%s HTTP/1.0\r\nHost: {ORIGIN}\r\n\r\n' $0 >&3; tail -1 <&3"""
# Each action, and its observation. Siblings take some of the first, and then all of an ending.
LOOKS = [
    ("look m0: ls /root/mended 2>&- || echo broken", "broken"),
    ("look m0: touch /root/mended; echo tried", "tried"),
    ("look m1: hostname", "m1"),
]
ENDINGS = [
    [("wait 1", "[1 s later]"), (f"m0: {COUNT}", "1"), ("look m0: wc -l </root/count", "1")],
    [
        ("wait 1", "[1 s later]"),
        ("m0: touch /root/mended", ""),
        ("look m0: ls /root/mended", "/root/mended"),
    ],
]


class SharingClient(OutsideClient):
    def choir(self) -> None:
        """Single forks that are asked for at once are each made once, and are identical."""
        self.rest(5)
        parent, story = self.copy_of_any(), self.mark()
        copies: list[coppice.Cluster] = []

        def fork_one() -> None:
            hurry = {"deadline": self.soon()} if self.rng.random() < 0.25 else {}
            copies.extend(self.keep(self.fork(parent, 1, named=True, **hurry)))

        for thread in [self.meanwhile(0.1, fork_one) for _ in range(SOLOISTS)]:
            thread.join()
        if copies:
            self.digests([parent, *copies], story)
            self.append(copies, "m0")

    def mayfly(self) -> None:
        """An unrecorded fork may vanish for good, but never goes back, and its forks are saved."""
        self.rest(3)
        parent, labels = self.copy_of_any(), {"by": UNTRACKED}
        count = "sleep 0.2; " + COUNT.replace("/root/count", f"/root/{self.mark()}")

        def fork(cluster: coppice.Cluster, recorded: bool) -> coppice.Cluster:
            hosts = [self.rng.choice(self.load.hosts)] if self.rng.random() < 0.3 else []
            [copy] = cluster.fork(labels=labels, recorded=recorded, hosts=hosts, ttl=900)
            prune = functools.partial(copy.prune, missing_ok=not recorded)
            stack.callback(self.attempt, self.call, "close", [], prune)
            return copy

        def live(copy: coppice.Cluster) -> list[str]:
            """Returns what went wrong."""
            said, heir, heirs_count = [], None, 0
            try:
                for number in range(1, 21):
                    said.append(copy["m0"].exec(count).check().stdout.strip())
                    if number == 5:
                        heir, heirs_count = fork(copy, recorded=True), number
                    self.rest(0.5)
            except coppice.ClusterNotFound:
                if self.exists(copy):
                    return [f"{copy.id} was not found, and is listed"]
            wrong = [] if said == [str(n + 1) for n in range(len(said))] else [f"it said {said}"]
            if heir:
                try:
                    if (inherited := heir["m0"].exec(count).stdout) != f"{heirs_count + 1}\n":
                        wrong.append(f"its fork said {inherited!r}")
                except coppice.ClusterNotFound:
                    wrong.append(f"its fork {heir.id} was lost")
            return wrong

        with ExitStack() as stack:
            copy = self.call("lease", [parent], lambda: fork(parent, recorded=False), bool)
            self.call("lease", [], lambda: live(copy), expect=[])

    def gazer(self) -> None:
        """Siblings that share their looks, waits and scores each get what they would alone."""
        scripts: dict[str, list[tuple[str, str]]] = {}

        def policy(episode: rl.Episode) -> str:
            if not episode.steps:
                looks = self.rng.choices(LOOKS, k=self.rng.randint(0, 3))
                scripts[episode.id] = [*looks, *self.rng.choice(ENDINGS), (rl.DONE, "")]
            return scripts[episode.id][len(episode.steps)][0]

        def play() -> list[str]:
            """Returns what went wrong."""
            with rl.rollout(start, policy, n=4, max_failures=0) as group:
                return [
                    f"{episode.steps} earned {reward}"
                    for episode, reward in zip(group, group.rewards)
                    if [(s.action, s.observation) for s in episode.steps] != scripts[episode.id]
                    or reward != (ENDINGS[1][1] in scripts[episode.id])
                ]

        with ExitStack() as stack:
            lease = coppice.Lease(self.fleet, ttl=300)
            stack.callback(self.attempt, self.call, "close", [], lease.close)
            start = self.call("begin", [], lambda: rl.Episode.begin(lease, TASK, looks=True), bool)
            for _ in range(5):
                if not self.load.stop.is_set():
                    self.call("rollout", [], play, expect=[])
                    self.rest(1)

    def patron(self) -> None:
        """Each request to a served origin is asked once, and its guest gets that answer."""
        asked: Counter[str] = Counter()
        answers: dict[str, str] = {}
        counting = threading.Lock()

        def answer(request: coppice.Request) -> coppice.Answer:
            word = request.path.lstrip("/")
            with counting:
                asked[word] += 1
            if self.rng.random() < 0.2:
                with suppress(coppice.Error):  # Other stories check moves themselves.
                    cluster.move(self.rng.choice(self.load.hosts))
            self.rest(0.5)
            return coppice.Answer(answers.setdefault(word, secrets.token_hex(100)))

        def converse() -> list[str]:
            """Returns what went wrong."""
            wrong = []
            with cluster.serve(f"http://{ORIGIN}", answer):
                for word in [self.mark() for _ in range(20)]:
                    if self.load.stop.is_set():
                        break
                    heard = cluster["m0"].exec(["bash", "-c", FETCH, word]).stdout
                    if heard != answers.get(word) or asked[word] != 1:
                        wrong.append(f"{word} was asked {asked[word]} times, and got {heard!r}")
            return wrong

        with ExitStack() as stack:
            lease = coppice.Lease(self.fleet, ttl=300)
            stack.callback(self.attempt, self.call, "close", [], lease.close)
            clock = self.rng.choice(["live", "stepped"])
            cluster = self.call("begin", [], lambda: lease.create(str(CALLING), clock=clock), bool)
            self.call("served", [], converse, expect=[])
