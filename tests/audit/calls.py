"""Each kind of call. Clients judge nothing: they record the answers, for check.py.

Every machine has a file of tokens, /root/log. A command appends one that is unique, with a nonce
that the guest draws, and prints them all. So each answer shows all that the cluster was ever given.
"""

import itertools
import random
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from error_names import reason_name

import coppice

from .record import Recorder

ENVIRONMENT = Path(__file__).parent / "pair"
PATIENCE_S = 240
UNTRACKED = "-"  # The label "by" of clusters that the package prunes by itself.
NONCE = "read u </proc/sys/kernel/random/uuid"
SHOW = "date +%s%N; cat /root/log"
PINGS = "grep -o 'icmp_seq=[0-9]* ttl' /run/ping | tr -dc '0-9\\n'"


def content(mark: str, size: int) -> bytes:
    return f"{mark} {size}\n".encode() + random.Random(mark).randbytes(size)


def mark_of(data: bytes) -> str:
    """Which write these bytes are from, if they are all of it and nothing else."""
    words = data[:40].split(b"\n")[0].decode(errors="replace").split()
    whole = len(words) == 2 and words[1].isdigit() and data == content(words[0], int(words[1]))
    return words[0] if whole else f"{len(data)} bytes of no write, {data[:40]!r}"


def described(cluster: coppice.Cluster) -> dict[str, Any]:
    names = "id parent_id generation host paused protected labels".split()
    return {name: getattr(cluster, name) for name in names}


class Refused(Exception):
    """A call failed. That is in the record, and the story begins its next round."""


class Load:
    """What the clients share."""

    def __init__(
        self, fleet: Path, hosts: list[str], recorder: Recorder, seed: int, arches: list[str]
    ) -> None:
        self.arches = itertools.cycle(arches)
        self.fleet, self.hosts, self.recorder = fleet, hosts, recorder
        self.rng = random.Random(seed)
        self.stop = threading.Event()
        self.pool: list[str] = []  # The first are the most popular.
        self.mortal: set[str] = set()
        self.restless: set[str] = set()  # The mover keeps moving these.
        self.numbers = itertools.count(1)
        self.threads: list[threading.Thread] = []

    def start(self, story: str, tell: Callable[[str], None]) -> None:
        thread = threading.Thread(target=tell, args=[story], name=f"{story}{next(self.numbers)}")
        thread.daemon = True
        thread.start()
        if story != "events":  # That waits for ever.
            self.threads.append(thread)

    def finish(self, seconds: float) -> bool:
        self.stop.set()
        end = time.monotonic() + seconds
        for thread in self.threads:
            thread.join(max(0, end - time.monotonic()))
        return not any(thread.is_alive() for thread in self.threads)


class Calls:
    """Each kind of call, recorded."""

    def __init__(self, load: Load) -> None:
        self.load, self.recorder = load, load.recorder
        self.rng = random.Random(load.rng.getrandbits(32))
        self.fleet = coppice.connect(load.fleet, patience=PATIENCE_S)
        self.fleet.hosts()
        self.handles: dict[str, coppice.Cluster] = {}
        self.repeats: list[tuple[float, Callable[[], object]]] = []

    def mark(self) -> str:
        return f"t{next(self.load.numbers):x}"

    def call(self, op, on, do: Callable[[], Any], show=lambda out: out, **args: Any) -> Any:
        ids = [each if isinstance(each, str) else each.id for each in on]
        n = self.recorder.begin(op, ids, **{k: v for k, v in args.items() if v is not None})
        try:
            out = do()
        except Exception as error:
            self.recorder.end(n, error=reason_name(error), message=str(error))
            raise Refused(reason_name(error)) from None
        self.recorder.end(n, show(out))
        return out

    def later(self, repeat: Callable[[], object]) -> None:
        self.repeats = [*self.repeats[-200:], (time.monotonic(), repeat)]

    def get(self, id: str) -> coppice.Cluster:
        self.handles[id] = self.call("get", [id], lambda: self.fleet.get(id), described)
        return self.handles[id]

    def list_all(self) -> coppice.Group:
        """Those whose making and pruning are in the record."""

        def do() -> coppice.Group:
            found = self.fleet.list()
            return self.fleet.group(
                [c for c in found if c.labels.get("by", UNTRACKED) != UNTRACKED]
            )

        return self.call("list", [], do, lambda found: [described(c) for c in found])

    def create(self, clock: Any, **options: Any) -> coppice.Cluster:
        mark, options["arch"] = self.mark(), next(self.load.arches)

        def show(cluster):
            return {"clusters": [described(cluster)]}

        return self.call(
            "create",
            [],
            lambda: self.fleet.create(ENVIRONMENT, clock, labels={"by": mark}, **options),
            show,
            mark=mark,
            count=1,
            clock=clock,
            arch=options["arch"],
        )

    def fork(self, parent: coppice.Cluster, n: int, named: bool = False, **options: Any):
        mark = self.mark()
        args = {k: vars(v) if k == "at" else v for k, v in options.items()}
        args.setdefault("clock", parent.clock)

        def show(group: coppice.Group) -> dict[str, Any]:
            cut = {**vars(group.cut.moment), "frames": group.cut.frames_in_flight}
            return {"clusters": [described(c) for c in group], "cut": cut}

        def send(repeat: bool) -> coppice.Group:
            terms = {k: v for k, v in options.items() if not (repeat and k == "deadline")}
            id = mark if named or "deadline" in options else None
            told = {k: v for k, v in args.items() if not (repeat and k == "deadline")}
            return self.call(
                "fork",
                [parent],
                lambda: parent.fork(n, labels={"by": mark}, request_id=id, **terms),
                show,
                mark=mark,
                count=n,
                repeat=repeat,
                **told,
            )

        try:
            group = send(False)
        except Refused as refusal:
            if str(refusal) != "DeadlineExceeded":
                raise
            group = send(True)
        if named:
            self.later(lambda: send(True))
        return group

    def prune(self, clusters: Sequence[coppice.Cluster], force: bool = True, missing_ok=True):
        return self.call(
            "prune",
            clusters,
            lambda: self.fleet.group(clusters).prune(force, missing_ok=missing_ok),
            force=force,
            missing_ok=missing_ok,
        )

    def append(self, clusters, machine=None, nap=0.0, look=False, named=False, **options: Any):
        """With `look`, it only shows the tokens."""
        mark = self.mark()
        command = f": {mark}; " if look else f"{NONCE}; echo {mark}.${{u%%-*}} >>/root/log; "
        command += f"sleep {nap}; {SHOW}" if nap else SHOW

        def show_one(result: coppice.Result) -> dict[str, Any]:
            shown = {"cluster": result.cluster_id, "machine": result.machine}
            if result.error:
                return {**shown, "error": reason_name(result.error), "message": str(result.error)}
            words = result.stdout.split()
            if result.exit_code != 0 or not words or not words[0].isdigit():
                return {**shown, "error": "Garbled", "message": repr(result)[:400]}
            log = self.recorder.log(words[1:])
            return {**shown, "guest_ns": int(words[0]), "ended_ns": result.ended_ns, "log": log}

        def send(repeat: bool) -> list[coppice.Result]:
            terms = {} if repeat else options
            id = mark if named else None

            def show(results):
                return [show_one(each) for each in results]

            args = {"mark": mark, "machine": machine, "look": look, "repeat": repeat, **terms}
            return self.call(
                "append",
                clusters,
                lambda: self.fleet.group(clusters).exec(command, machine, request_id=id, **terms),
                show,
                **args,
            )

        if named:
            self.later(lambda: send(True))
        return send(False)

    def run(self, cluster: coppice.Cluster, command: str, same: str | None = None) -> str:
        """All calls with one `same` must have the same answer."""

        def show(result):
            return [result.exit_code, result.stdout, result.stderr]

        return self.call(
            "run",
            [cluster],
            lambda: cluster["m0"].exec(command),
            show,
            same=same,
            command=command[:60],
        ).stdout

    def pings(self, cluster: coppice.Cluster) -> None:
        def show(result):
            return [int(word) for word in result.stdout.split()]

        self.call("pings", [cluster], lambda: cluster["m0"].exec(PINGS), show)

    def write(self, cluster: coppice.Cluster, path: str, size: int, mark: str = "") -> None:
        mark = mark or self.mark()
        self.call(
            "write",
            [cluster],
            lambda: cluster["m1"].write(path, content(mark, size)),
            key=path,
            value=mark,
            size=size,
        )

    def read(self, cluster: coppice.Cluster, path: str) -> None:
        def do() -> str | None:
            try:
                return mark_of(cluster["m1"].read(path))
            except coppice.NotFound as error:
                if "No such file" in str(error):
                    return None
                raise

        self.call("read", [cluster], do, key=path)

    def update(self, clusters: Sequence[coppice.Cluster], key: str, value: Any) -> None:
        group = self.fleet.group(clusters)
        ways: dict[str, Callable[[], object]] = {
            "paused": group.pause if value else group.resume,
            "protected": group.protect if value else group.unprotect,
            "note": lambda: group.label({"note": value}),
            "delay": lambda: group.delay("m0", "m1", seconds=value / 1e9, one_way=True),
        }
        self.call("update", clusters, ways[key], key=key, value=value)

    def new_delay(self) -> int:
        return 120_000_000 + 1000 * (next(self.load.numbers) % 100_000)

    def advance(self, clusters: Sequence[coppice.Cluster], ns: int = 0) -> None:
        """Its length is unique, so that `history` can show whether it happened."""
        ns = ns or 10_000_000 + next(self.load.numbers)
        self.call("advance", clusters, lambda: self.fleet.group(clusters).advance(ns / 1e9), ns=ns)

    def status(self, cluster: coppice.Cluster, same: str | None = None) -> coppice.Status:
        def show(status):
            return {**described(cluster), **vars(status.moment)}

        return self.call("status", [cluster], cluster.status, show, same_moment=same)

    def links(self, cluster: coppice.Cluster) -> None:
        self.call("links", [cluster], cluster.links, lambda links: [vars(each) for each in links])

    def history(self, cluster: coppice.Cluster) -> coppice.History:
        def show(history: coppice.History) -> dict[str, Any]:
            counts = [each.moment.input_count for each in history]
            own = [each for each in history if each.cluster_id == cluster.id]
            return {
                "steps": sorted({b - a for a, b in zip(counts, counts[1:])}),
                "whole": not history.forgotten or len(own) < len(history),
                "own": [[each.kind, each.machine, each.detail[:64]] for each in own],
            }

        return self.call("history", [cluster], cluster.history, show)

    def digests(self, clusters: Sequence[coppice.Cluster], same: str | None = None) -> None:
        self.call("digests", clusters, self.fleet.group(clusters).digests, same=same)

    def move(self, cluster: coppice.Cluster, host: str = "") -> None:
        host = host or self.rng.choice([each for each in self.load.hosts if each != cluster.host])
        self.call("move", [cluster], lambda: cluster.move(host), lambda _: cluster.host, to=host)
