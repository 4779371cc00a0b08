"""Stories of a guest that calls out through an exposed port, and of commands of other users."""

import os
import shlex
from collections import Counter

from outside_server import ASK, PORT, OutsideServer

import coppice

from .goal_load import GoalClient
from .program_load import SECRET

CALLERS, CALLS_EACH = 40, 5
CLOSED = "Connection refused"
WHO = "id -u; id -G; grep CapEff /proc/self/status; touch /root/log || echo denied; echo $WORD"
NOBODY = ["65534", "65534", "CapEff:", "0" * 16, "denied", SECRET]


class OutsideClient(GoalClient):
    def envoy(self) -> None:
        """Each call of a guest's reaches the server once, however its cluster moves or forks."""
        self.rest(5)
        cluster, _ = self.siblings(self.copy_of_any(), clock=self.rng.choice(["live", "stepped"]))
        replies: dict[bytes, bytes] = {}
        asked = 0

        def ask(copy: coppice.Cluster) -> str:
            result = copy["m0"].exec([*ASK, word := self.mark()])
            if result.ok and result.stdout_bytes == replies.get(word.encode()):
                return "its reply"
            return result.stderr.strip() or f"{len(result.stdout_bytes)} other bytes"

        def answer(peer, request: bytes) -> None:
            replies[request] = os.urandom(self.rng.choice([20, 5_000, 60_000]))
            for half in replies[request][:10], replies[request][10:]:
                self.rest(0.3)
                peer.sendall(half)

        def converse() -> list[str]:
            """Returns what went wrong in the guests, though the exposure raised nothing."""
            nonlocal asked
            wrong = []
            with cluster["m0"].expose(PORT, server.address):
                while asked < 6 and not self.load.stop.is_set():
                    asked += 1
                    if (heard := ask(cluster)) != "its reply":
                        wrong.append(heard)
                copies = self.attempt(self.fork, cluster, 1, clock="stepped") or []
                for copy in self.keep(copies):
                    self.attempt(self.call, "local", [copy], lambda: ask(copy), expect=CLOSED)
            return wrong

        with OutsideServer(answer) as server:
            self.attempt(self.call, "exposed", [cluster], converse, expect=[], size=60_000)
        twice = [word.decode() for word, count in Counter(server.requests).items() if count > 1]
        self.recorder.note(
            "called_out", [twice, max(0, server.connections - asked)], expect=[[], 0]
        )

    def mob(self) -> None:
        """Every one of a burst of calls to an exposed port is answered, or the exposure raises."""
        self.rest(20)
        cluster, ask = self.copy_of_any(), shlex.join([*ASK, "word"])
        caller = f"for call in $(seq {CALLS_EACH}); do echo $({ask} 2>&1); done"
        burst = f"for caller in $(seq {CALLERS}); do ({caller}) & done; wait"

        def converse() -> list[str]:
            with cluster["m0"].expose(PORT, server.address):
                heard = cluster["m0"].exec(burst, timeout=3600).stdout.splitlines()
            return sorted(heard)

        with OutsideServer(lambda peer, request: peer.sendall(request)) as server:
            answers = ["word"] * CALLERS * CALLS_EACH
            self.call("exposed", [cluster], converse, expect=answers, size=60_000)

    def tenant(self) -> None:
        """Another user has no more than its own rights, and leaves siblings identical."""
        self.rest(10)
        group, story = self.siblings(self.copy_of_any()), self.mark()

        def words() -> list[list[str]]:
            results = group.exec(WHO, "m0", user="nobody", env={"WORD": SECRET})
            return [each.check().stdout.split() for each in results]

        self.call("local", group, words, expect=[NOBODY] * 2)
        self.digests(group, story)
        self.call("secret", group[:1], lambda: SECRET in str([*group[0].history()]), expect=False)
