"""Stories of what a cluster is born with: shared pages, open connections, and an old release."""

import json
import shutil
import subprocess
import time

from stored_data import client as old_client
from stored_data.make import archive_of

import coppice

from .calls import ENVIRONMENT, UNTRACKED
from .detail_load import raises
from .program_load import ProgramClient

RELEASES = "2e434e9", "3105860", "207145a"
NOISE_MIB = 40
# It accepts one connection. Either end stops for good after a second of silence.
HEARTBEAT = r"""
    $s = $ARGV[0] ? IO::Socket::INET->new("m1:11")
                  : IO::Socket::INET->new(LocalPort => 11, Listen => 1)->accept;
    for ($n = 0; ; $n++) { alarm 1; print $s "$n\n"; <$s> eq "$n\n" or exit; select $_, $_, $_, .2 }
"""


class LineageClient(ProgramClient):
    def miser(self) -> None:
        """A fork has no page of its own, however much its parent wrote, on any host."""
        parent, story = self.copy_of_any(), self.mark()
        self.run(parent, f"head -c {NOISE_MIB}M /dev/urandom | tee /root/noise | cksum", story)
        group = self.keep(self.fork(parent, 4, hosts=self.rng.sample(self.load.hosts, 2)))
        self.digests([parent, *group], f"{story}/digest")

        def count_with_own_pages() -> int:
            """Siblings that a fault has parted hold their pages alone."""
            own = [each.status().activity.private_bytes > NOISE_MIB << 19 for each in group]
            hosts = [self.fleet.get(each.id).host for each in group]
            return sum(owns and hosts.count(host) > 1 for owns, host in zip(own, hosts))

        self.call("shared", group, count_with_own_pages, expect=0)
        self.run(group[-1], "cksum </root/noise", story)
        self.rest(15)

    def operator(self) -> None:
        """A connection between two guests never notices a fork, a pause, a move or a recovery."""
        cluster = self.keep(self.create("stepped"))
        for machine, words in ("m1", ""), ("m0", "call"):
            command = f"perl -MIO::Socket::INET -e '{HEARTBEAT}' {words} >/dev/null 2>&1 & sleep 1"
            self.call("run", [cluster], lambda: cluster[machine].exec(command).exit_code, expect=0)
        while len(self.own) < 12 and not self.load.stop.is_set():
            cluster, _ = self.siblings(cluster, clock=self.rng.choice(["live", "stepped"]))
            self.update([cluster], "paused", True)
            self.rest(3)
            self.update([cluster], "paused", False)
            self.call(
                "heartbeat",
                [cluster],
                lambda: [each.check().stdout for each in cluster.exec("sleep 2; pgrep -c perl; :")],
                expect=["1\n"] * 2,
            )
            self.prune([each for each in self.own if each != cluster])

    def founder(self) -> None:
        """An environment gives the same cluster on every host, also after it was removed."""

        def digest_of_a_root() -> str:
            labels = {"by": UNTRACKED}
            with self.fleet.create(ENVIRONMENT, paused=True, labels=labels, host=host) as root:
                return root.digest()

        host = self.rng.choice(self.load.hosts)
        self.call("begin", [], digest_of_a_root, same="the environment")
        self.rest(20)

    def antiquary(self) -> None:
        """An earlier release's export has, on any host, the future that it had in that release."""
        folder = self.load.fleet.parent / f"old-{self.mark()}"
        folder.mkdir()
        archive = archive_of(f"{self.rng.choice(RELEASES)}-1-host")
        unpack = ["tar", "--no-same-owner", "-xf", str(archive), "told.json", "exports"]
        subprocess.run(unpack, cwd=folder, check=True)
        family, told = self.rng.choice(
            sorted(json.loads((folder / "told.json").read_text())["import_all"].items())
        )

        def future() -> list[object]:
            export = folder / "exports" / family
            with self.fleet.import_(export, "stepped", labels={"by": UNTRACKED}) as cluster:
                cluster.move(self.rng.choice(self.load.hosts))
                return [cluster.machine_version, *old_client.future_of(cluster)]

        try:
            self.call("revive", [], future, expect=told)
        finally:
            shutil.rmtree(folder)
        self.rest(15)

    def spinner(self) -> None:
        """The hosts could not keep many copies of a busy cluster at wall pace, and say so."""
        self.rest(40)
        [parent] = self.keep(self.fork(self.pick(), 1, clock="live"))
        self.run(parent, "(while :; do :; done) >/dev/null 2>&1 &")

        def account() -> coppice.Account:
            return self.call("ask", [parent], parent.status, lambda _: None).activity.account

        end = time.monotonic() + 15
        while (before := account()).background_cores < 0.5:
            if time.monotonic() > end:
                return
            time.sleep(1)

        def is_refused() -> bool:
            """Or else its account began again, as it does in a recovery."""
            refused = raises(
                (coppice.Overloaded, coppice.BudgetExceeded),
                lambda: parent.fork(100, labels={"by": UNTRACKED}).prune(),
            )
            return refused or account().cpu_seconds < before.cpu_seconds

        self.call("overload", [parent], is_refused, expect=True)
