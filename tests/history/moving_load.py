"""The long load, and beside it: clusters that move while clients are talking to them."""

import random
import socket
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import cycle, takewhile
from threading import Event
from typing import Any

import coppice

from .client import Answer
from .fleet_load import PATIENCE_S, FleetClient
from .load import new_request
from .long_load import LongClient, LongLoad

# Each reply has a nonce, and repeats the last one. So a reply that was later taken back shows.
RESPONDER = """n=0; last=-; while read word; do
    n=$((n + 1)); sleep 0.05; nonce=$(date +%N); echo $n $word $last $nonce; last=$nonce; done"""
SERVER = """perl -MIO::Socket::INET -e '
    $listener = IO::Socket::INET->new(LocalPort => 8000, Listen => 16) or die;
    exit if fork;
    while ($peer = $listener->accept) {
        next if fork;
        open STDIN, "<&", $peer; open STDOUT, ">&", $peer; exec "sh", "-c", $ENV{RESPONDER}
    } continue { close $peer }'"""
# The counters that show which mechanisms a run has exercised.
COUNTERS = (
    "moves_in",
    "moves_to_rebalance",
    "moves_failed",
    "speculative_replays",
    "standbys_sent",
    "cuts_borrowed",
    "cuts_borrowed_warm",
    "cuts_borrowed_stale",
    "merged_pages",
    "compressed_pages",
    "decompressed_pages",
    "evicted_pages",
)

Story = Callable[[random.Random], None]


class MovingClient(LongClient):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._sessions: dict[str, tuple[Callable[[bytes], object], Iterator[str], ExitStack]] = {}

    def _move(self, cluster: str, host: str) -> Answer:
        handle = self._cluster(cluster)
        handle.move(host)
        return {"reached": handle.host}

    def _open(self, cluster: str, session: str, channel: str) -> Answer:
        """To a responder, through a process's standard streams or through a forwarded port."""
        machine, stack = self._cluster(cluster)["m2"], ExitStack()
        if channel == "stream":
            process = stack.enter_context(machine.start(RESPONDER))
            self._sessions[session] = process.write, process.lines(), stack
            return {}
        machine.exec(SERVER, env={"RESPONDER": RESPONDER}).check()
        address = "127.0.0.1", stack.enter_context(machine.forward(8000)).port
        peer = stack.enter_context(socket.create_connection(address, 2 * PATIENCE_S))
        self._sessions[session] = peer.sendall, stack.enter_context(peer.makefile()), stack
        return {}

    def _say(self, cluster: str, session: str, word: str) -> Answer:
        send, lines, _ = self._sessions[session]
        try:
            send(f"{word}\n".encode())
            return {"reply": next(lines, "").split()}
        except OSError as error:
            raise coppice.TaskFailed(f"the connection broke: {error!r}") from None

    def _close(self, cluster: str, session: str) -> Answer:
        self._sessions.pop(session)[2].close()
        return {}

    def _send(self, cluster: str, kib: int) -> Answer:
        self._cluster(cluster)["m1"].write("/root/sent", random.Random(kib).randbytes(kib << 10))
        return {}

    def _suspend(self, request: str, clusters: list[str]) -> Answer:
        """A pause that, unlike those of check 18, will be undone."""
        return self._pause(request, clusters)

    def _locate(self, cluster: str) -> Answer:
        """With the engines that ran all the while, since a new one has recovered its clusters."""

        def engines() -> set[tuple[str, int]]:
            return {(each.name, each.engine_pid) for each in self._fleet.hosts() if each.serving}

        before, handle = engines(), self._cluster(cluster)
        status = handle.status()
        return {
            "host": handle.host,
            "engines": dict(before & engines()),
            "idle": status.activity.idle,
            "clock_ns": status.moment.instant_ns,
        }

    def _counters(self) -> Answer:
        serving = [host for host in self._fleet.hosts() if host.serving]
        return {
            "counters": {
                host.name: {name: host.counters.get(name, 0) for name in COUNTERS}
                for host in serving
            }
        }


class MovingLoad(LongLoad):
    """One story moves the other stories' clusters at random, so every other check tries moves."""

    client_type: type[FleetClient] = MovingClient

    def _stories(self) -> list[Story]:
        return [
            self._move_anything,
            self._follow_sessions,
            self._follow_twins,
            self._sample_counters,
        ]

    def __enter__(self) -> "MovingLoad":
        super().__enter__()
        self._rounds = {story.__name__: 0 for story in self._stories()}
        threads = ThreadPoolExecutor(len(self._rounds))
        self._work += [threads.submit(self._repeat_story, story) for story in self._stories()]
        threads.shutdown(wait=False)
        return self

    def progress(self) -> tuple[int, ...]:
        return *super().progress(), *self._rounds.values()

    def _repeat_story(self, story: Story) -> None:
        rng = random.Random(f"{self._seed} {story.__name__}")
        while not self._stopping.wait(0.2):
            try:
                story(rng)
                self._rounds[story.__name__] += 1
            except AssertionError:  # A call has failed, which the checker will judge.
                traceback.print_exc()

    def _child(self, parent: str, **settings: Any) -> str:
        """This load fills the fleet, so it asks until there is room."""
        arguments = dict(cluster=parent, n=1, **settings)
        for _ in range(300):
            if answer := self.patient.call("fork", request=new_request(), **arguments):
                return answer["made"][0]
            arguments.pop("hosts", None)
            self._stopping.wait(0.5)
        raise AssertionError(f"{parent} could not be forked: see the history")

    def _move_somewhere(self, rng: random.Random, cluster: str) -> None:
        """Through one host, since a patient client would wait for a target that is down."""
        for client in self._answering(rng)[:1]:
            client.call("move", cluster=cluster, host=rng.choice(self._pinned).via)
            client.answering = True  # It may have been the target that did not answer.

    def _move_anything(self, rng: random.Random) -> None:
        listed = list(self._ask("list")["listed"])
        for cluster in rng.sample(listed, min(len(listed), 3)):
            self._move_somewhere(rng, cluster)

    @contextmanager
    def _beside(self, *jobs: Callable[[Event], None]) -> Iterator[None]:
        """Runs each in a thread. The event tells them that the block has ended."""
        enough = Event()
        with ThreadPoolExecutor() as threads:
            running = [threads.submit(job, enough) for job in jobs]
            try:
                yield
            finally:
                enough.set()
        for job in running:
            job.result()

    def _moving(self, rng: random.Random, clusters: list[str]) -> Callable[[Event], None]:
        own = random.Random(rng.random())

        def move(enough: Event) -> None:
            while not enough.wait(own.uniform(0, 1)):
                self._move_somewhere(own, own.choice(clusters))

        return move

    def _compare_copies(self, rng: random.Random, cluster: str) -> None:
        """Those of one cut on three hosts, and one of the same moment that comes from a replay."""
        copies, moment = self._cut(rng, cluster)
        copies.append(self._child(cluster, paused=True, clock="stepped", at=moment))
        self._ask("digests", clusters=copies, after=copies[0])
        self._discard(*copies)

    def _follow_sessions(self, rng: random.Random) -> None:
        """A live cluster moves and is forked, with a stream, a port and a command open."""
        cluster = self._child(self._root, clock="live")

        def talk(channel: str, enough: Event) -> None:
            about = dict(cluster=cluster, session=new_request())
            self._ask("open", channel=channel, **about)
            while not enough.wait(0.05):
                self._ask("say", word=new_request(), **about)
            self._ask("close", **about)

        def linger(enough: Event) -> None:
            for seconds in takewhile(lambda _: not enough.is_set(), cycle([0.5, 2, 5])):
                about = dict(request=new_request(), cluster=cluster, machine="m0")
                self._ask("append", linger_s=seconds, **about)

        talkers = partial(talk, "stream"), partial(talk, "port")
        with self._beside(*talkers, linger, self._moving(rng, [cluster])):
            for _ in range(6):
                if not self._stopping.wait(rng.uniform(0, 6)):
                    self._compare_copies(rng, cluster)
        self._discard(cluster)

    def _follow_twins(self, rng: random.Random) -> None:
        """One of two stepped twins keeps moving. So does a live cluster, as it is paused."""
        live = self._child(self._root, clock="live")
        first = self._child(live, clock="stepped")
        twins, after = [first, self._child(first)], ""
        with self._beside(self._moving(rng, [first, live])):
            for number in takewhile(lambda _: not self._stopping.is_set(), range(1, 9)):
                kib = rng.choice([1, 100, 700])
                for id in twins:
                    self._ask("send", cluster=id, kib=kib)
                    self._ask("advance", request=new_request(), cluster=id)
                self._ask(
                    "step",
                    request=(step := new_request()),
                    clusters=twins,
                    after=after,
                    number=number,
                )
                self._ask("digests", clusters=twins, after=(after := step))
                self._ask("suspend", request=(pause := new_request()), clusters=[live])
                for _ in range(2):
                    self._ask("digests", clusters=[live], after=pause)
                    self._stopping.wait(rng.uniform(0, 1))
                self.patient.call("resume", request=new_request(), clusters=[live])
        self._discard(live, *twins)

    def _sample_counters(self, rng: random.Random) -> None:
        self.patient.call("counters")
        self._stopping.wait(1)
