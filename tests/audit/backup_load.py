"""Stories of backups, which are restored into a new fleet, or beside a trainer into their own."""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import outages

import coppice
from coppice.local import PROGRAM, LocalFleet
from coppice.v1 import coppice_pb2 as api

from .calls import ENVIRONMENT, PATIENCE_S
from .program_load import TALLY
from .task_load import TaskClient

BACK_UP = PROGRAM, "backup", "--json", f"--patience={PATIENCE_S}s"
MOST_READ = 4
SPOIL = "while :; do echo spoilt >>/root/spoilt; head -c 20M /dev/urandom >/run/junk; done"


class BackupClient(TaskClient):
    ever_saved: frozenset[str] = frozenset()

    def archivist(self) -> None:
        """It adds to one folder, which so has the other stories' protected clusters too."""
        story, [own, _] = self.mark(), self.siblings(self.copy_of_any())
        self.append([own])
        self.update([own], "protected", True)
        self.digests([own], story)
        self.rest(5)
        folder, since = self.load.fleet.parent / "backup", self.recorder.now()
        if self.rng.random() < 0.3:
            with self.program(*BACK_UP, folder):  # It is killed part of the way through.
                self.rest(1)
            if self.ever_saved:
                with self.program(PROGRAM, "restore", "--check", "--all", folder) as cli:
                    said = "".join(cli.communicate())
                is_whole = cli.returncode == 0 or "it was not saved" in said
                self.recorder.note("last_backup", "" if is_whole else said, expect="")

        saved = self.back_up(folder)
        self.ever_saved |= set(saved)
        with LocalFleet("1GiB", threads=1) as local, local.connect(PATIENCE_S) as fleet:
            options = "--paused", "--salvage", "--all", folder
            kept = sorted(self.ever_saved)
            self.call("restore", [], lambda: local.json("restore", *options), saved=kept)
            shared = sorted(set(saved) & set(self.load.pool))
            for id in self.rng.sample(shared, min(len(shared), MOST_READ)):
                self.read_restored(fleet.get(id), since)
            if own.id in saved:
                self.compare_futures([own, fleet.get(own.id)], story)
        self.rest(20)

    def back_up(self, folder: Path) -> list[str]:
        """Returns the clusters that were saved."""

        def run() -> Any:
            with self.program(*BACK_UP, folder) as cli:
                said = json.loads(cli.communicate()[0])
            if error := said.get("error"):
                refusal = api.Error(reason=error["reason"], message=error["message"])
                raise coppice.errors.from_message(refusal)
            return said

        return list(self.call("backup", [], run)["clusters"])

    def restorer(self) -> None:
        """A restored cluster has nothing of the one that a trainer was using when it was pruned."""
        self.rest(20)
        with (
            ThreadPoolExecutor() as trainer,
            tempfile.TemporaryDirectory() as folder,
            LocalFleet("1GiB", self.rng.randint(1, 2), threads=1) as local,
            local.connect(PATIENCE_S) as fleet,
        ):
            old = self.call("begin", [], lambda: fleet.create(ENVIRONMENT, "stepped"), bool)

            def tally() -> str:
                command = f"cat /root/spoilt 2>/dev/null; {TALLY}"
                return fleet.get(old.id)["m0"].exec(command).stdout.strip()

            self.call("local", [], tally, expect="1")
            self.call("local", [], old.protect)
            self.call("local", [], lambda: local.json("backup", f"{folder}/backup"), bool)
            # Both fail at the prune, unless they have ended. An export begins a checkpoint.
            trainer.submit(old["m0"].exec, SPOIL, timeout=3600)
            self.rest(5)
            trainer.submit(old.export, f"{folder}/export")
            self.rest(0.05)
            self.call("local", [], lambda: old.prune(force=True))
            self.call("local", [], lambda: local.json("restore", f"{folder}/backup"), bool)
            self.call("local", [], tally, expect="2")
            self.rest(5)
            self.interrupt(local, [*outages.ETCD, "h0"])
            self.call("up", [], lambda: local.run("up").returncode, expect=0)
            self.call("local", [], tally, expect="3")

    def read_restored(self, cluster: coppice.Cluster, since: float) -> None:
        def tokens() -> dict[str, int]:
            cluster.resume()
            results = [each.check() for each in cluster.exec("cat /root/log")]
            cluster.pause()
            return {each.machine: self.recorder.log(each.stdout.split()) for each in results}

        self.call("restored", [], tokens, cluster=cluster.id, since=since)

    def compare_futures(self, twins: list[coppice.Cluster], story: str) -> None:
        def future() -> list[str]:
            cluster.resume()
            drawn = cluster["m0"].exec("head -c 16 /dev/urandom | md5sum").stdout
            return [drawn, cluster.digest()]

        for cluster in twins:
            self.call("local", [], cluster.digest, same=story)
            self.call("local", [], future, same=f"{story}/after")
