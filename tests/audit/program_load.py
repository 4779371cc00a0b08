"""Stories of whole programs: the main job on threads, the command line, and clients that die."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import coppice
from coppice.local import PROGRAM
from coppice.v1 import coppice_pb2 as api

from .calls import PATIENCE_S, UNTRACKED, Refused
from .detail_load import DetailClient, raises

GROUP = 48
SECRET = "not-for-any-log"
TALLY = "echo >>/root/tally; wc -l </root/tally"
DOOMED_TRAINER = """
import sys, coppice
parent, mark, untracked = sys.argv[1:]
fleet = coppice.connect(patience=240)
with coppice.Lease(fleet, ttl=20) as lease:
    while True:
        lease.fork(fleet.get(parent), 2, paused=True, labels={"by": untracked, "trainer": mark})
        print(flush=True)
"""
SUSPENDED_CLIENT = """
import sys, coppice
machine = coppice.connect(patience=240).get(sys.argv[1])["m0"]
print(flush=True)
for _ in range(5):
    try:
        print(machine.exec("sleep 0.2; " + sys.argv[2]).stdout.strip())
    except coppice.Error as error:
        sys.exit(f"{type(error).__name__} {error}")
"""


class ProgramClient(DetailClient):
    def learner(self) -> None:
        """Forks 48, runs and scores each on a thread of its own, keeps two, and goes on."""
        parent, marks = self.keep(self.create("stepped")), ""
        while marks.count("\n") < 4 and not self.load.stop.is_set():
            group = self.call(
                "lease",
                [parent],
                lambda: parent.fork(GROUP, labels={"by": UNTRACKED}, wait=20),
                len,
                expect=GROUP,
                count=GROUP,
            )
            try:
                winner, marks = self.play_and_keep_two(group, marks)
                [parent] = self.keep(self.fork(winner, 1))
            finally:
                self.call("close", [], lambda: group.prune(force=True))
            self.rest(10)

    def play_and_keep_two(self, group: coppice.Group, marks: str) -> tuple[coppice.Cluster, str]:
        """Returns the best, and what its file of marks holds."""
        scores = self.rng.sample(range(GROUP), GROUP)

        def play() -> list[str]:
            def rollout(cluster: coppice.Cluster, score: int) -> str:
                seen = cluster["m1"].exec(f"echo {score} >>/root/marks; cat /root/marks").stdout
                best.offer(cluster, int(seen.split()[-1]))
                return seen

            with group.best(2) as best, ThreadPoolExecutor(GROUP) as threads:
                return list(threads.map(rollout, group, scores))

        def survivors() -> list[bool | None]:
            left = {each.id: each.protected for each in self.fleet.list({"by": UNTRACKED})}
            return [left.get(each.id) for each in group]

        self.digests(group, self.mark())
        self.call("rollout", group, play, expect=[f"{marks}{score}\n" for score in scores])
        self.call("best", [], survivors, expect=[score >= GROUP - 2 or None for score in scores])
        return group[scores.index(GROUP - 1)], f"{marks}{GROUP - 1}\n"

    def dealer(self) -> None:
        """Each member of a group runs its own command, once, however often that is sent."""
        hosts = self.rng.sample(self.load.hosts, 3)
        group = self.keep(self.fork(self.keep(self.create("stepped")), 6, hosts=hosts))
        self.load.restless |= {each.id for each in group[:3]}
        dealt = [""] * len(group)
        for _ in range(8):
            words, id = [self.mark() for _ in group], self.mark()
            dealt = [f"{earlier}{word}\n" for earlier, word in zip(dealt, words)]
            commands = [f"echo {word} >>/root/dealt; sleep 1; cat /root/dealt" for word in words]

            def deal() -> list[str]:
                results = group.exec_each(commands, "m0", request_id=id)
                if errors := [each.error for each in results if each.error]:
                    raise errors[0]
                return [each.stdout for each in results]

            for _ in range(2):
                self.call("deal", group, deal, expect=dealt)
                self.rest(1)

    def idler(self) -> None:
        """A live clock is never ahead of the wall. An idle limit stops it, but not in a fork."""
        parent, began = self.copy_of_any(), time.monotonic()
        [cluster] = group = self.keep(self.fork(parent, 1, clock="live", idle=1))
        self.load.restless.add(cluster.id)

        def is_idle(id: str) -> bool:
            return any(each.idle for each in self.fleet.activity() if each.cluster == id)

        def falls_idle() -> bool:
            end = time.monotonic() + PATIENCE_S
            while not (idle := is_idle(cluster.id)) and time.monotonic() < end:
                time.sleep(1)
            return idle

        for _ in range(3):
            self.append([cluster])
            self.rest(2)
            ran_ns = self.status(cluster).moment.instant_ns - group.cut.moment.instant_ns
            self.recorder.note("pace", ran_ns / 1e9 <= time.monotonic() - began, expect=True)
        self.load.restless.discard(cluster.id)
        [child] = self.keep(self.fork(cluster, 1))
        self.call("idle", [cluster], falls_idle, expect=True)
        self.call("idle", [child], lambda: is_idle(child.id), expect=False)
        self.append([cluster, child])

    @contextmanager
    def program(self, *command: object) -> Iterator["subprocess.Popen[str]"]:
        variables = {**os.environ, "COPPICE_DIR": str(self.load.fleet)}
        with subprocess.Popen(
            list(map(str, command)),
            env=variables,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def typist(self) -> None:
        """The command line runs a command once, gives its exit code, and logs no secret."""
        [cluster, _] = self.siblings(self.keep(self.create("stepped")))

        def run() -> list[Any]:
            options = "--json", f"--patience={PATIENCE_S}s", f"--env=WORD={SECRET}"
            command = "sh", "-c", f"{TALLY}; echo $WORD; exit 3"
            with self.program(PROGRAM, "exec", *options, cluster.id, "m0", "--", *command) as cli:
                said = json.loads(cli.communicate()[0])
            if cli.returncode == 125:
                reason, message = said["error"]["reason"], said["error"]["message"]
                raise coppice.errors.from_message(api.Error(reason=reason, message=message))
            return [cli.returncode, said["stdout"]]

        for count in range(1, 20):
            self.call("typed", [cluster], run, expect=[3, f"{count}\n{SECRET}\n"])
            self.rest(1)
        self.call("secret", [cluster], lambda: SECRET in repr(cluster.history()), expect=False)

    def absentee(self) -> None:
        """A client is suspended amid its commands, and each still runs once."""
        cluster = self.keep(self.create("stepped"))
        self.load.restless.add(cluster.id)

        def run() -> list[str]:
            with self.program(sys.executable, "-c", SUSPENDED_CLIENT, cluster.id, TALLY) as client:
                assert client.stdout
                os.read(client.stdout.fileno(), 1)
                time.sleep(self.rng.uniform(0, 0.3))
                client.send_signal(signal.SIGSTOP)
                time.sleep(self.rng.uniform(0, 8))
                client.send_signal(signal.SIGCONT)
                stdout, stderr = client.communicate()
            if client.returncode < 0:
                raise coppice.Error(f"signal {-client.returncode} ended the client: {stderr}")
            if client.returncode != 0:
                name, _, message = stderr.strip().splitlines()[-1].partition(" ")
                raise getattr(coppice, name, coppice.Error)(message)
            return [*stdout.split(), cluster["m0"].exec(TALLY).stdout.strip()]

        self.call("suspended", [cluster], run, expect=list("123456"))
        self.rest(5)

    def deserter(self) -> None:
        """A trainer is killed amid its forks, and leaves no cluster behind."""
        parent, mark = self.copy_of_any(), self.mark()
        with self.program(sys.executable, "-c", DOOMED_TRAINER, parent.id, mark, UNTRACKED) as it:
            assert it.stdout
            if not it.stdout.readline():
                raise Refused
            time.sleep(self.rng.uniform(0, 0.02))

        def count_left() -> int:
            end = time.monotonic() + PATIENCE_S
            while (left := len(self.fleet.list({"trainer": mark}))) and time.monotonic() < end:
                time.sleep(2)
            return left

        self.call("deserted", [parent], count_left, expect=0)

    def steward(self) -> None:
        """A rewritten file keeps its mode and owner, and a timeout kills all of a command."""
        cluster, _ = self.siblings(self.copy_of_any())
        machine = cluster["m0"]

        def rewrite() -> str:
            machine.exec("echo old >/root/key; chown 7:9 /root/key; chmod 710 /root/key")
            machine.write("/root/key", "new")
            return machine.exec("stat -c '%a %u %g' /root/key; cat /root/key").stdout

        def time_out() -> list[object]:
            late = "setsid sh -c 'sleep 2; touch /root/late' & sleep 9"
            timed_out = machine.exec(late, timeout=0.5).timed_out
            return [timed_out, machine.exec("sleep 3; test -e /root/late").exit_code]

        def exceed() -> bool:
            return raises(coppice.InvalidRequest, lambda: cluster.label({"long": "x" * (1 << 20)}))

        self.call("rewrite", [cluster], rewrite, expect="710 7 9\nnew")
        self.call("time_out", [cluster], time_out, expect=[True, 1])
        self.call("exceed", [cluster], exceed, expect=True)
        self.rest(8)
