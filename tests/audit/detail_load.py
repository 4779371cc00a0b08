"""Stories of the rarer calls: clocks, crashes, twins of a process, folders, diffs and upkeep."""

import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import clock_spread

import coppice

from .calls import ENVIRONMENT, PATIENCE_S, UNTRACKED, Refused, content
from .edge_load import EdgeClient
from .load import SIZES, short

GREETER = "echo begun; read -r name; echo >>/root/ends; echo $name $(wc -l </root/ends)"
COUNTER = """$s = IO::Socket::INET->new(LocalPort => 9, Listen => 5); fork and exit;
             while ($c = $s->accept) { print $c ++$n . " " . <$c>; close $c }"""


def raises(error: type[Exception] | tuple[type[Exception], ...], call: Callable[[], Any]) -> bool:
    try:
        call()
    except error:
        return True
    return False


def listing(folder: Path) -> list[list[Any]]:
    def facts(path: Path) -> Any:
        if path.is_symlink():
            return os.readlink(path)
        return path.is_dir() or [short(path.read_bytes().hex()), bool(path.stat().st_mode & 0o100)]

    return [[str(path.relative_to(folder)), facts(path)] for path in sorted(folder.rglob("*"))]


class DetailClient(EdgeClient):
    def siblings(self, parent: coppice.Cluster, **options: Any) -> coppice.Group:
        """Two, on different hosts, of which the first keeps moving."""
        hosts = self.rng.sample(self.load.hosts, 2)
        group = self.keep(self.fork(parent, 2, hosts=hosts, **options))
        self.load.restless.add(group[0].id)
        return group

    def timekeeper(self) -> None:
        """The guests' clocks agree after forks, moves, pauses and crashes of a machine."""
        cluster = self.keep(self.create("stepped"))
        while len(self.own) < 12 and not self.load.stop.is_set():
            cluster, _ = self.siblings(cluster, clock=self.rng.choice(["live", "stepped"]))
            if self.rng.random() < 0.3:
                self.crash_under_a_command(cluster)
            self.update([cluster], "paused", True)
            self.rest(2)
            self.update([cluster], "paused", False)
            self.call("spread", [cluster], lambda: clock_spread.measure_ns(cluster))
            self.prune([each for each in self.own if each != cluster])

    def crash_under_a_command(self, cluster: coppice.Cluster) -> None:
        machine, since = self.rng.choice(cluster.machines), self.recorder.now()
        process = self.call("start", [cluster], lambda: machine.start("echo begun; cat"), bool)
        self.call("receive", [cluster], lambda: next(process.lines()), expect="begun", since=since)
        self.call("run", [cluster], lambda: machine.exec("sync").exit_code, expect=0)
        self.call("crash", [cluster], machine.crash)
        self.call(
            "wait",
            [cluster],
            lambda: raises(coppice.MachineDown, process.wait),
            expect=True,
            since=since,
        )
        self.advance([cluster], self.rng.randrange(3_000_000_000))
        self.call("reboot", [cluster], machine.reboot)

    def heir(self) -> None:
        """A command that runs at the cut ends once in each copy, with that copy's own input."""
        parent, since = self.copy_of_any(), self.recorder.now()
        process = self.call("start", [parent], lambda: parent["m0"].start(GREETER), bool)
        self.call("receive", [parent], lambda: next(process.lines()), expect="begun", since=since)
        group = self.siblings(parent)
        self.digests(group, story := self.mark())
        self.rest(2)
        self.digests(group, story)
        ends = [(each, process.twin(each)) for each in group] + [(parent, process)]
        for cluster, end in self.rng.sample(ends, len(ends)):
            self.call("send", [cluster], lambda: end.write(f"{cluster.id}\n"), since=since)
            expect = f"{cluster.id} 1\n"
            self.call("wait", [cluster], lambda: end.wait().stdout, expect=expect, since=since)
        self.rest(2)

    def packer(self) -> None:
        """Folders, exchanges and outputs beyond their limit come right, and part no siblings."""
        story, group = self.mark(), self.siblings(self.copy_of_any())
        folder = self.load.fleet.parent / f"folder-{story}"
        (folder / "sent/empty").mkdir(parents=True)
        for count, size in enumerate(self.rng.sample(SIZES, 6)):
            (path := folder / f"sent/file {count}").write_bytes(content(f"{story}{count}", size))
            path.chmod(self.rng.choice([0o644, 0o755]))
        (folder / "sent/link").symlink_to("file 0")
        try:
            for each in group:
                self.copy_both_ways(each, folder)
                self.converse(each)
            self.digests(group, story)
            self.export_in_haste(group[0], folder / "export")
        finally:
            shutil.rmtree(folder)
        self.rest(3)

    def copy_both_ways(self, cluster: coppice.Cluster, folder: Path) -> None:
        sent, back, machine = folder / "sent", folder / cluster.id, cluster["m1"]
        size = sum(path.stat().st_size + 1024 for path in sent.iterdir()) + 10_240
        self.call("upload", [cluster], lambda: machine.upload(sent, "/root/folder"), size=size)
        self.call(
            "download",
            [cluster],
            lambda: machine.download("/root/folder", back),
            lambda _: listing(back),
            expect=listing(sent),
        )

    def converse(self, cluster: coppice.Cluster) -> None:
        machine = cluster["m0"]
        self.run(cluster, f"perl -MIO::Socket::INET -e '{COUNTER}' >/dev/null 2>&1")
        for count in range(1, 4):
            self.call(
                "exchange",
                [cluster],
                lambda: machine.exchange(9, b"hello\n").stdout,
                expect=f"{count} hello\n",
            )
        self.call(
            "overflow",
            [cluster],
            lambda: raises(coppice.OutputLimit, lambda: machine.exec("yes", max_output=300_000)),
            expect=True,
        )

    def export_in_haste(self, cluster: coppice.Cluster, folder: Path) -> None:
        deadline = self.soon()

        def is_whole_or_absent() -> bool:
            if raises(coppice.DeadlineExceeded, lambda: cluster.export(folder, deadline=deadline)):
                return not any(folder.rglob("*"))
            return all((folder / name).exists() for name in ("cluster.state", "m1/memory"))

        self.call("hasty_export", [cluster], is_whole_or_absent, expect=True)

    def stranger(self) -> None:
        """Siblings that were reseeded, or given different inputs, differ, and `diff` says where."""
        parent = self.copy_of_any()
        reseeded = self.siblings(parent, reseed=True)
        draws = {self.run(each, "head -c 16 /dev/urandom | md5sum") for each in reseeded}
        self.recorder.note("draws", len(draws), expect=2)
        self.part_siblings(parent, history=600)
        self.part_siblings(parent, history=0)
        self.rest(3)

    def part_siblings(self, parent: coppice.Cluster, history: int) -> None:
        """With no retained past, a checkpoint may drop the inputs. Then `diff` must say so."""
        a, b = group = self.siblings(parent, history=history)
        self.write(a, "/root/one", 30)
        self.write(b, "/root/other", 30)
        self.rest(2)
        self.call("digests", group, lambda: len(set(group.digests())), expect=2)

        def show(diff: coppice.Diff) -> list[Any]:
            inputs = [each and each.cluster_id for each in diff.first_inputs]
            dropped = inputs == [None, None] and any("no longer kept" in c for c in diff.caveats)
            right = inputs == [a.id, b.id] or (dropped and not history)
            wrong = None if right else [inputs, diff.caveats]
            return [len(diff) > 0, diff.ancestor, diff.parted == group.cut.moment, wrong]

        expect = [True, parent.id, True, None]
        self.call("diff", group, lambda: a.diff(b), show, expect=expect, history=history)

    def convict(self) -> None:
        """Its time to live runs out while it is protected. It goes once it no longer is."""
        parent = self.pick()
        [cluster] = self.call(
            "lease", [parent], lambda: parent.fork(1, paused=True, labels={"by": UNTRACKED}), len
        )

        def outlives() -> bool:
            cluster.protect()
            cluster.expire(2)
            self.rest(10)
            return self.exists(cluster)

        def goes() -> bool:
            cluster.unprotect()
            end = time.monotonic() + PATIENCE_S
            while (exists := self.exists(cluster)) and time.monotonic() < end:
                time.sleep(0.5)
            return not exists

        try:
            self.call("reprieve", [], outlives, expect=True)
            self.call("expiry", [], goes, expect=True)
        finally:
            self.call("close", [], lambda: cluster.prune(force=True, missing_ok=True))

    def janitor(self) -> None:
        """Removes the environment from under all the other stories' clusters."""
        self.rest(60)
        if self.load.stop.is_set():
            raise Refused
        for each in self.call("ask", [], self.fleet.environments, len):
            if ENVIRONMENT.name in each.name:
                self.call("remove", [], lambda: self.fleet.remove_environment(each.name))
                return
