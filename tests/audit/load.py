"""The clients' stories: a crowd on shared clusters, and others with clusters of their own."""

import hashlib
import os
import shutil
import socket
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import coppice

from .calls import Calls, Refused, described

POOL = 20
LONGEST_LOG = 300
ECHO = 'n=0; while read -r line; do n=$((n+1)); echo "$n $line"; done'
SERVER = """$c = IO::Socket::INET->new(LocalPort => 7, Listen => 1)->accept;
            print $c ++$n, " $_" while <$c>"""
FILES = ["/root/a", "/root/b", "/root/c"]
FLOODS: list[dict[str, Any]] = [{}, {}, {"wait": 4}, *[{"clock": "live", "wait": 6}] * 2]
SIZES = [30] * 4 + [600, 5_000, 15_000, 17_000, 70_000, 300_000] * 2 + [1_500_000]


def hash_of_folder(folder: Path) -> str:
    total, zeros = hashlib.sha256(), bytes(1 << 20)
    for path in sorted(each for each in folder.rglob("*") if each.is_file()):
        total.update(f"{path.relative_to(folder)} {path.stat().st_size}".encode())
        with open(path, "rb") as file:
            while block := file.read(len(zeros)):
                total.update(b"0" if block == zeros else block)
    return total.hexdigest()


def short(text: str | None) -> str | None:
    return text and f"{text[:20]} {hashlib.md5(text.encode()).hexdigest()}"


class Client(Calls):
    """Each story is a round, which is repeated."""

    def tell(self, story: str) -> None:
        while not self.load.stop.is_set():
            self.own: list[coppice.Cluster] = []
            try:
                getattr(self, story)()
            except Refused:
                self.rest(0.05 if story == "crowd" else 1)
            except Exception:
                self.recorder.note("mistake", traceback.format_exc())
                self.rest(1)
            self.load.restless -= {each.id for each in self.own}
            if self.own:
                self.attempt(self.prune, self.own)

    def rest(self, seconds: float) -> None:
        self.load.stop.wait(self.rng.uniform(0.5, 1.5) * seconds)

    def attempt(self, call: Callable[..., Any], *args: Any, **options: Any) -> Any:
        try:
            return call(*args, **options)
        except Refused:
            return None

    def keep(self, clusters: Any) -> Any:
        """They are this client's alone, and are pruned when its round ends."""
        self.own += [clusters] if isinstance(clusters, coppice.Cluster) else list(clusters)
        return clusters

    def pick(self) -> coppice.Cluster:
        """Half of all calls go to the first three of the pool."""
        pool = list(self.load.pool)
        if not pool:
            raise Refused
        [id] = self.rng.choices(pool, [1 / (rank + 1) for rank in range(len(pool))])
        try:
            return self.handles.get(id) or self.get(id)
        except Refused:
            self.forget([id])
            raise

    def some(self, most: int) -> list[coppice.Cluster]:
        return list(dict.fromkeys(self.pick() for _ in range(self.rng.randint(2, most))))

    def forget(self, ids: Sequence[str]) -> None:
        for id in ids:
            try:
                self.load.pool.remove(id)
            except ValueError:
                pass

    def offer(self, clusters: Sequence[coppice.Cluster]) -> None:
        for each in clusters:
            self.handles[each.id] = each
            self.load.pool.insert(self.rng.randint(0, len(self.load.pool)), each.id)

    def new_root(self, clock: str) -> coppice.Cluster:
        """Without a retained past, no replay can stand in for a checkpoint that was lost."""
        root = self.create(clock, history=0)
        self.attempt(self.update, [root], "delay", self.new_delay())
        return root

    def copy_of_any(self, **options: Any) -> coppice.Cluster:
        """A stepped cluster in which nothing that a client started still runs."""
        [copy] = self.keep(self.fork(self.pick(), 1, clock="stepped", **options))
        self.advance([copy], 4_000_000_000)
        return copy

    # Many clients on the same few clusters.

    def crowd(self) -> None:
        if len(self.load.pool) < 3:
            return self.offer([self.new_root("stepped")])
        machine = self.rng.choice(["m0", "m0", "m1", None])
        named = self.rng.random() < 0.3
        nap = self.rng.choice([0] * 8 + [0.2, 2])
        ways: list[tuple[float, Callable[[], object]]] = [
            (24, lambda: self.append_and_retire(machine, nap, named)),
            (10, lambda: self.followed(self.append, self.some(5), machine, nap, named=named)),
            (2, lambda: self.append([self.pick()], machine, nap, named=True, deadline=self.soon())),
            (8, lambda: self.write(self.pick(), self.rng.choice(FILES), self.rng.choice(SIZES))),
            (8, lambda: self.read(self.pick(), self.rng.choice(FILES))),
            (6, lambda: self.status(self.pick())),
            (3, lambda: self.get(self.pick().id)),
            (1, self.list_all),
            (2, lambda: self.links(self.pick())),
            (1, lambda: self.pings(self.pick())),
            (0.5, lambda: self.history(self.pick())),
            (0.5, lambda: self.digests(self.some(3))),
            (2, lambda: self.followed(self.advance, self.some(4))),
            (2, lambda: self.followed(self.update, self.some(4), "delay", self.new_delay())),
            (2, lambda: self.update(self.some(3), "note", self.mark())),
            (1, self.protect_or_not),
            (0.5, self.pause_briefly),
            (4, self.repeat),
            (0.5, self.misuse_an_id),
            (3, self.fork_or_prune),
            (1, lambda: self.move(self.pick())),
            (0.05, lambda: self.offer([self.new_root(self.rng.choice(["live", "stepped"]))])),
        ]
        self.rng.choices([way for _, way in ways], [weight for weight, _ in ways])[0]()
        self.rest(0.05)

    def soon(self) -> float:
        return self.rng.choice([0.01, 0.05, 0.3, 1, 3])

    def append_and_retire(self, machine: str | None, nap: float, named: bool) -> None:
        cluster = self.pick()
        try:
            results = self.append([cluster], machine, nap, named=named)
        except Refused as refusal:
            if str(refusal) == "NotFound":
                self.handles.pop(cluster.id, None)
            raise
        if results[0].stdout.count("\n") > LONGEST_LOG:
            self.prune([cluster])
            self.forget([cluster.id])

    def followed(self, call: Callable[..., Any], clusters, *args: Any, **options: Any) -> None:
        """After a refusal, it looks whether anything has happened all the same."""
        try:
            call(clusters, *args, **options)
        except Refused as refusal:
            if str(refusal) != "Paused" or self.rng.random() < 0.2:
                for each in clusters:
                    self.attempt(self.history, each)

    def protect_or_not(self) -> None:
        if clusters := [each for each in self.some(3) if each.id not in self.load.mortal]:
            self.update(clusters, "protected", self.rng.random() < 0.4)

    def pause_briefly(self) -> None:
        clusters = self.some(3)
        self.update(clusters, "paused", True)
        self.attempt(self.status, clusters[0])
        self.rest(0.1)
        self.attempt(self.status, clusters[0])
        for each in clusters:
            try:
                self.update([each], "paused", False)
            except Refused:
                self.attempt(self.prune, [each])

    def repeat(self) -> None:
        if recent := [again for when, again in self.repeats if when > time.monotonic() - 200]:
            self.rng.choice(self.rng.choice([recent, recent[-3:]]))()

    def misuse_an_id(self) -> None:
        first, second, id = self.pick(), self.pick(), f"id-{self.mark()}"
        self.call("run", [first], lambda: first["m0"].exec("true", request_id=id).exit_code)
        self.rest(1)
        self.call(
            "misuse",
            [second],
            lambda: second["m0"].exec("false", request_id=id).exit_code,
            first=first.id,
        )

    def fork_or_prune(self) -> None:
        if len(self.load.pool) > POOL:
            doomed = self.some(4)
            self.prune(doomed, self.rng.random() < 0.6, self.rng.random() < 0.5)
            return self.forget([each.id for each in doomed])
        options: dict[str, Any] = {"clock": self.rng.choice(["stepped", "stepped", "live"])}
        n = self.rng.choice([1, 1, 2, 3, 4])
        if self.rng.random() < 0.4:
            options["hosts"] = self.rng.sample(self.load.hosts, self.rng.randint(1, min(n, 3)))
        if self.rng.random() < 0.1:
            options["ttl"] = self.rng.choice([2, 8, 20])
        if self.rng.random() < 0.1:
            options["deadline"] = self.soon()
        group = self.fork(self.pick(), n, self.rng.random() < 0.5, **options)
        if "ttl" in options:
            self.load.mortal |= {each.id for each in group}
        self.offer(group)

    # Clients with clusters of their own.

    def mover(self) -> None:
        self.rest(0.7)
        if restless := sorted(self.load.restless.copy()):
            self.move(self.get(self.rng.choice(restless)))

    def twins(self) -> None:
        """Siblings on several hosts get the same inputs while they move, and revisit their past."""
        parent, story = self.copy_of_any(history=600), self.mark()
        self.digests([parent], f"{story}/0")
        group = self.keep(self.fork(parent, 3, hosts=self.rng.sample(self.load.hosts, 3)))
        self.load.restless |= {each.id for each in group[:2]}
        self.digests([parent, *group], f"{story}/0")
        moments = [self.status(group[0], f"{story}/0").moment]
        for step in range(1, self.rng.randint(4, 14)):
            if self.load.stop.is_set():
                return
            self.give_alike(group, f"{story}/{step}")
            if self.rng.random() < 0.2:  # That has it checkpointed.
                self.update([self.rng.choice(group)], "protected", True)
            self.digests(group, f"{story}/{step}")
            moments.append(self.status(self.rng.choice(group), f"{story}/{step}").moment)
            if self.rng.random() < 0.3:
                then = self.rng.randrange(len(moments))
                past = self.keep(self.fork(self.rng.choice(group), 2, at=moments[then]))
                self.digests(past, f"{story}/{then}")
            if self.rng.random() < 0.15:
                a, b = self.rng.sample(list(group), 2)
                self.call("diff", [a, b], lambda: a.diff(b), lambda d: len(d), expect=0)
        path = self.load.fleet.parent / f"{story}.pcap"

        def show(frames):
            return [frames, hashlib.sha256(path.read_bytes()).hexdigest()]

        for each in group[1:]:
            if moments[0].instant_ns < moments[-1].instant_ns:
                self.call(
                    "capture",
                    [each],
                    lambda: each.capture(path, start=moments[0], end=moments[-1]),
                    show,
                    same=f"{story}/capture",
                )
                path.unlink()
        self.pings(group[0])
        if self.rng.random() < 0.3:
            self.power_cycle(group[1:], f"{story}/power")

    def power_cycle(self, group: coppice.Group, story: str) -> None:
        for each in group:

            def show(result):
                return [result.timed_out, result.stdout]

            self.call(
                "timeout",
                [each],
                lambda: each["m0"].exec("echo begun; sleep 9", timeout=0.5),
                show,
                expect=[True, "begun\n"],
            )
            self.call("reboot", [each], each["m0"].reboot)
            self.run(each, "date +%s%N; cat /proc/uptime", f"{story}/out")
        self.digests(group, story)

    def give_alike(self, group: coppice.Group, step: str) -> None:
        kind = self.rng.choice("append append advance delay write random toil output".split())
        if kind == "append":
            if any(result.error for result in self.append(group, nap=0.3)):
                raise Refused
        elif kind == "advance":
            before, ns = self.status(group[0]).moment.instant_ns, 400_000 * self.rng.randint(
                1, 5000
            )
            self.advance(group, ns)
            self.call(
                "advanced",
                group[:1],
                lambda: group[0].status().moment.instant_ns - before,
                expect=ns,
            )
        elif kind == "delay":
            self.update(group, "delay", self.new_delay())
        elif kind == "write":
            size, mark = self.rng.choice([*SIZES[-8:], 17 << 20]), self.mark()
            for each in group:
                self.write(each, FILES[0], size, mark)
                self.read(each, FILES[0])
        elif kind == "output":
            count = self.rng.choice([1000, 100_000, 300_000])
            expected = hashlib.md5("".join(f"{i}\n" for i in range(1, count + 1)).encode())

            def show(all):
                return [str(r.error or hashlib.md5(r.stdout_bytes).hexdigest()) for r in all]

            results = self.call(
                "output",
                group,
                lambda: group.exec(f"seq {count}", "m1"),
                show,
                expect=[expected.hexdigest()] * 3,
            )
            if any(result.error for result in results):
                raise Refused
        else:
            megabytes = 12 if kind == "toil" else 0
            for each in group:
                self.run(each, f"head -c {megabytes}000016 /dev/urandom | md5sum", f"{step}/out")

    def sleeper(self) -> None:
        """Live clusters are paused, and must then stay as they are until they are resumed."""
        story, hosts = self.mark(), self.rng.sample(self.load.hosts, 2)
        group = self.keep(self.fork(self.pick(), 3, clock="live", hosts=hosts))
        self.load.restless.add(group[0].id)
        for round in range(3):
            self.rest(1)
            self.update(group, "paused", True)
            copies = [self.keep(self.fork(each, 1, paused=True))[0] for each in group]
            for _ in range(3):
                for each, copy in zip(group, copies):
                    self.digests([each, copy], f"{story}/{round}/{each.id}")
                self.rest(3)
            self.update(group, "paused", False)
            self.append(group)

    def lineage(self) -> None:
        """Each generation is kept, checkpointed, and then pruned under its child."""
        cluster, story = self.copy_of_any(), self.mark()
        for generation in range(30):
            if self.load.stop.is_set():
                break
            self.append([cluster])
            self.attempt(self.write, cluster, self.rng.choice(FILES), self.rng.choice(SIZES))
            self.run(cluster, "head -c 1M /dev/urandom >>/root/noise")
            self.run(cluster, "cksum </root/noise", f"{story}/{generation}")
            self.digests([cluster], f"{story}/{generation}/digest")
            self.update([cluster], "protected", True)
            self.rest(1)
            [child] = self.keep(self.fork(cluster, 1, hosts=[self.rng.choice(self.load.hosts)]))
            self.prune([cluster])
            self.rest(2)
            self.digests([cluster := child], f"{story}/{generation}/digest")
            self.run(cluster, "cksum </root/noise", f"{story}/{generation}")
            self.read(cluster, self.rng.choice(FILES))

    def caller(self) -> None:
        """Talks to a server in a guest through a forwarded port, while its cluster moves."""
        [cluster] = self.keep(self.fork(self.pick(), 1, clock="live"))
        self.run(cluster, f"perl -MIO::Socket::INET -e '{SERVER}' >/dev/null 2>&1 & sleep 1")
        self.load.restless.add(cluster.id)
        with cluster["m0"].forward(7) as forward:
            with socket.create_connection(("127.0.0.1", forward.port)) as connection:
                file = connection.makefile("rw")
                for count in range(1, 100):
                    if self.load.stop.is_set():
                        break
                    line = self.mark() * self.rng.choice([1, 1, 40, 5000])
                    self.call(
                        "port",
                        [cluster],
                        lambda: print(line, file=file, flush=True) or short(file.readline()),
                        expect=short(f"{count} {line}\n"),
                    )
                    self.rest(0.3)

    def exporter(self) -> None:
        self.rest(15)
        parent, story = self.copy_of_any(), self.mark()
        group = self.keep(self.fork(parent, 2, hosts=self.rng.sample(self.load.hosts, 2)))
        self.load.restless.add(group[0].id)
        self.digests(group, story)
        folder = self.load.fleet.parent / f"export-{story}"

        def show(_: Path) -> dict[str, Any]:
            clocks = [(folder / name / "clock").read_text().strip() for name in ("m0", "m1")]
            return {"hash": hash_of_folder(folder), "clocks": clocks}

        try:
            for each in group:
                shutil.rmtree(folder, ignore_errors=True)
                self.call(
                    "export", [each], lambda: each.export(folder), show, same=f"{story}/files"
                )
            mark = self.mark()

            def shown(cluster):
                return {"clusters": [described(cluster)]}

            copy = self.call(
                "import",
                [],
                lambda: self.fleet.import_(folder, "stepped", labels={"by": mark}),
                shown,
                mark=mark,
                count=1,
                like=group[1].id,
            )
        finally:
            shutil.rmtree(folder, ignore_errors=True)
        self.digests([self.keep(copy), *group], story)
        self.append([copy, *group])
        self.digests([copy, *group], f"{story}/after")
        self.rest(10)
        self.digests([copy], f"{story}/after")

    def racer(self) -> None:
        """A group is given work while one member is pruned and another moves."""
        hosts = self.rng.sample(self.load.hosts, self.rng.randint(1, 2))
        group = self.keep(self.fork(self.pick(), 4, clock="live", hosts=hosts))
        self.append(group, "m0")
        doomed, moved = self.rng.sample(list(group), 2)

        def soon(call: Callable[..., Any], *args: Any) -> threading.Timer:
            timer = threading.Timer(self.rng.uniform(0, 1), self.attempt, [call, *args])
            timer.name, timer.daemon = threading.current_thread().name, True
            timer.start()
            return timer

        timers = [soon(self.prune, [doomed]), soon(self.move, self.get(moved.id))]
        if self.rng.random() < 0.7:
            self.followed(self.append, group, "m0", 1.5)
        else:
            self.followed(self.advance, group, 60_000_000_000 + next(self.load.numbers))
        for timer in timers:
            timer.join()
        self.append([each for each in group if each != doomed], "m0")
        self.rest(3)

    def streamer(self) -> None:
        [cluster] = self.keep(self.fork(self.pick(), 1, clock=self.rng.choice(["live", "stepped"])))
        self.load.restless.add(cluster.id)
        process = self.call("start", [cluster], lambda: cluster["m0"].start(ECHO), lambda _: None)
        lines = process.lines()
        for count in range(1, 100):
            if self.load.stop.is_set():
                break
            line = self.mark() * self.rng.choice([1, 1, 1, 40, 400])
            self.call("send", [cluster], lambda: process.write(line + "\n"))
            self.call(
                "receive",
                [cluster],
                lambda: short(next(lines, None)),
                expect=short(f"{count} {line}"),
            )
            self.rest(0.2)

    def hog(self) -> None:
        """Its pages outgrow the hosts' budgets, and must come back from their disks."""
        story = self.mark()
        hosts = [self.rng.choice(self.load.hosts)]
        group = self.keep(self.fork(self.pick(), 5, clock="stepped", reseed=True, hosts=hosts))
        for each in group:
            if self.load.stop.is_set():
                return
            fill = "head -c 90M /dev/urandom | tee /root/noise | cksum"
            self.run(each, fill, f"{story}/{each.id}")
        self.update(group[:1], "protected", True)
        self.load.restless.add(group[1].id)
        for _ in range(2):
            self.rest(10)
            for each in group:
                self.run(each, "cksum </root/noise", f"{story}/{each.id}")
        [child] = self.keep(self.fork(group[0], 1, hosts=[self.rng.choice(self.load.hosts)]))
        self.prune(group)
        self.rest(5)
        self.run(child, "cksum </root/noise", f"{story}/{group[0].id}")

    def flood(self) -> None:
        """Groups so large that the fleet has to refuse some, or make them wait."""
        self.rest(12)
        parent = self.copy_of_any()
        self.load.restless.add(parent.id)
        story = self.mark()
        self.digests([parent], story)
        for _ in range(3):
            options = self.rng.choice(FLOODS)
            n = self.rng.choice([8, 30, 60, 100] if options else [48, 150, 300, 512])
            if group := self.attempt(self.fork, parent, n, **options):
                sample = self.rng.sample(list(self.keep(group)), 4)
                if "clock" not in options:
                    self.digests(sample, story)
                self.append(sample, "m0")
        self.list_all()

    def gauge(self) -> None:
        self.rest(2)
        names = "name serving budget_bytes used_bytes cluster_count drained".split()

        def show(hosts):
            return [{name: getattr(each, name) for name in names} for each in hosts]

        self.recorder.note("machine_load", os.getloadavg()[0])
        self.call("hosts", [], self.fleet.hosts, show)

    def events(self) -> None:
        self.recorder.note("event", {"revision": 0, "kind": "missed", "clusters": []})
        for event in self.fleet.events():
            shown = {"revision": event.revision, "kind": event.kind, "clusters": event.clusters}
            self.recorder.note("event", shown)

    def read_everything(self) -> None:
        for cluster in self.list_all():
            if cluster.paused:
                self.attempt(self.update, [cluster], "paused", False)
            self.attempt(self.append, [cluster], look=True)
            self.attempt(self.status, cluster)
            self.attempt(self.links, cluster)
            self.attempt(self.history, cluster)
            self.attempt(self.pings, cluster)
            for path in FILES:
                self.attempt(self.read, cluster, path)
