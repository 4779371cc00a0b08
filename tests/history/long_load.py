"""The wide load, and beside it: packets in flight, hoards that last for hours, and events."""

import hashlib
import itertools
import json
import multiprocessing
import os
import random
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import probe

import coppice

from .client import Answer
from .fleet_load import PATIENCE_S, FleetClient
from .load import new_request
from .wide_load import WideLoad

FOLDERS = "/dev/shm/hoard", "/root/hoard"
MOST_KEEPSAKES = 5


def hash_of_files(folder: Path) -> str:
    """Of their names, sizes and pages that are not zero. It owes nothing to the fleet's hashes."""
    whole = hashlib.sha1()
    for path in sorted(each for each in folder.rglob("*") if each.is_file()):
        whole.update(f"{path.relative_to(folder)} {path.stat().st_size}".encode())
        with open(path, "rb", buffering=0) as file:
            while True:
                try:
                    offset = file.seek(file.tell(), os.SEEK_DATA)
                except OSError:
                    break
                chunk = file.read(1 << 20)
                pages = ((offset + at, chunk[at : at + 4096]) for at in range(0, len(chunk), 4096))
                whole.update(b"".join(b"%d %s" % each for each in pages if each[1].strip(b"\0")))
    return whole.hexdigest()


def export(fleet_folder: Path, id: str, and_import: bool) -> Answer:
    with coppice.connect(
        fleet_folder, patience=PATIENCE_S
    ) as fleet, TemporaryDirectory() as folder:
        cluster = fleet.get(id)
        files = cluster.export(Path(folder) / "export")
        answer = {"files": hash_of_files(files), "digest": cluster.digest()}
        if and_import:
            with fleet.import_(files, paused=True, ttl=600) as imported:
                answer["imported"] = imported.digest()
    return answer


class LongClient(FleetClient):
    def _fork(self, request: str, cluster: str, n: int, **settings: Any) -> Answer:
        labels = {"request": request}
        if "at" in settings:
            settings["at"] = coppice.Moment(*settings["at"])
        group = self._cluster(cluster).fork(n, labels=labels, request_id=request, **settings)
        moment = group.cut.moment
        return {
            "made": self._remember(group),
            "clock_ns": moment.instant_ns,
            "moment": [moment.instant_ns, moment.input_count],
            "frames": group.cut.frames_in_flight,
        }

    def _prune(
        self, request: str, clusters: list[str], force: bool, recursive: bool = False
    ) -> Answer:
        """A recursive one names only the first, and the rest are its descendants."""
        named = self._group(clusters[:1] if recursive else clusters)
        return {"pruned": named.prune(force, recursive, missing_ok=False, request_id=request)}

    def _trade(self, cluster: str) -> Answer:
        probe.install(self._cluster(cluster))
        probe.start_packets(self._cluster(cluster))
        return {}

    def _tally(self, request: str, cluster: str) -> Answer:
        total: Counter[str] = Counter()
        for result in self._cluster(cluster).exec("probe settle", timeout=60, request_id=request):
            total.update(json.loads(result.check().stdout))
        return {"packets": dict(total)}

    def _export(self, cluster: str, after: str, and_import: bool) -> Answer:
        """In a process of its own. Among the load's threads it would take minutes."""
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
            return process.submit(export, self._folder, cluster, and_import).result()

    def _hoard(self, request: str, cluster: str, after: str, file: str, kib: int) -> Answer:
        """The guest makes up the large ones, and the others are sent to it."""
        machine, path = file.split(":")
        if kib <= 1024:
            data = random.Random(request).randbytes(kib << 10)
            self._cluster(cluster)[machine].write(path, data)
            return {"md5": hashlib.md5(data).hexdigest()}
        script = f"mkdir -p $(dirname {path}); head -c {kib}K /dev/urandom | tee {path} | md5sum"
        result = self._cluster(cluster)[machine].exec(script, request_id=request)
        return {"md5": result.check().stdout.split()[0]}

    def _count(self, cluster: str, after: str) -> Answer:
        script = f"find {' '.join(FOLDERS)} -type f 2>/dev/null | xargs -r md5sum"
        files = {
            f"{result.machine}:{line.split()[1]}": line.split()[0]
            for result in self._cluster(cluster).exec(script)
            for line in result.check().stdout.splitlines()
        }
        nodes = "docker node ls --format '{{.Hostname}} {{.Status}} {{.ManagerStatus}}'"
        return {"files": files, "swarm": self._cluster(cluster)["m0"].exec(nodes).check().stdout}

    def _events(self, after_revision: int) -> Answer:
        events = itertools.islice(self._fleet.events(after_revision), 50)
        return {"events": [[each.revision, each.kind, list(each.clusters)] for each in events]}

    def _budgets(self) -> Answer:
        hosts = self._fleet.hosts()
        return {"bytes": {host.name: [host.used_bytes, host.budget_bytes] for host in hosts}}


class LongLoad(WideLoad):
    """Three more threads. A story that is broken off, as the checker will see, begins again."""

    client_type: type[FleetClient] = LongClient

    def __enter__(self) -> "LongLoad":
        super().__enter__()
        threads = ThreadPoolExecutor(3)
        for story in self._follow_packets, self._follow_hoards:
            self._work.append(threads.submit(self._tell, story))
        self._listening = True
        self._listener = threads.submit(self._follow_events)
        threads.shutdown(wait=False)
        return self

    def __exit__(self, *failure: object) -> None:
        self._listening = False  # First, since it needs the others to make its last events.
        wait([self._listener], timeout=PATIENCE_S)
        super().__exit__(*failure)

    def _tell(self, story: Callable[[random.Random], None]) -> None:
        rng = random.Random(f"{self._seed} {story.__name__}")
        while not self._stopping.wait(1):
            try:
                story(rng)
            except Exception:
                traceback.print_exc()

    def _ask(self, kind: str, **arguments: Any) -> Answer:
        answer = self.patient.call(kind, **arguments)
        assert answer is not None, f"{kind} {arguments} failed: see the history"
        return answer

    def _child(self, parent: str, **settings: Any) -> str:
        return self._ask("fork", request=new_request(), cluster=parent, n=1, **settings)["made"][0]

    def _discard(self, *clusters: str, **how: bool) -> None:
        self._ask("prune", request=new_request(), clusters=clusters, force=True, **how)

    def _follow_packets(self, rng: random.Random) -> None:
        """A live cluster is cut in mid-exchange. Its own side of each cut comes from a replay."""
        market = self._child(self._root, clock="stepped")
        self._ask("trade", cluster=market)
        for round in itertools.count(1):
            if self._stopping.wait(0.5):
                return
            self._ask("advance", request=new_request(), cluster=market)
            parent = self._child(market, clock="live")
            self._stopping.wait(rng.uniform(0, 0.3))
            cuts = [self._cut(rng, parent) for _ in range(4)]
            self._ask("tally", request=new_request(), cluster=parent)
            family = [parent]
            for copies, moment in cuts:
                alike = [*copies, self._child(parent, paused=True, at=moment)]
                family += alike
                self._ask("digests", clusters=alike, after=copies[0])
                if round % 12 == 1 and copies is cuts[0][0]:
                    for id, and_import in (alike[-2], False), (alike[-1], round % 24 == 1):
                        self.patient.call(
                            "export", cluster=id, after=copies[0], and_import=and_import
                        )
                if self.patient.call("resume", request=new_request(), clusters=copies) is not None:
                    for id in copies:
                        self._ask("tally", request=new_request(), cluster=id)
            self._discard(*family, recursive=True)

    def _cut(self, rng: random.Random, parent: str) -> tuple[list[str], list[int]]:
        """Onto two chosen hosts, or anywhere if one of those is drained."""
        hosts = [client.via for client in self._answering(rng)[:2]]
        arguments = dict(cluster=parent, n=2, paused=True, clock="stepped")
        answer = self.patient.call("fork", request=new_request(), hosts=hosts, **arguments)
        answer = answer or self._ask("fork", request=new_request(), **arguments)
        return answer["made"], answer["moment"]

    def _follow_hoards(self, rng: random.Random) -> None:
        """A Swarm gathers files, and leaves protected forks behind. Their ancestors are pruned."""
        [root] = self._ask("create", request=new_request(), environment="swarm")["made"]
        cluster, after = self._child(root, clock="stepped"), ""
        self._discard(root)
        keepsakes: list[tuple[str, str]] = []
        while not self._stopping.wait(1):
            file = f"m{rng.randrange(5)}:{rng.choice(FOLDERS)}/{rng.randrange(2)}"
            arguments = dict(request=new_request(), cluster=cluster, after=after, file=file)
            if self.patient.call("hoard", kib=rng.choice([1, 20, 100, 1024, 6144]), **arguments):
                after = arguments["request"]
            if rng.random() < 0.15:
                parent, cluster = cluster, rng.choice(group := self._spread(rng, cluster))
                keepsakes.append((next(id for id in group if id != cluster), after))
                self._ask("protect", request=new_request(), cluster=keepsakes[-1][0])
                self._discard(parent, *(set(group) - {cluster, keepsakes[-1][0]}))
            if len(keepsakes) > MOST_KEEPSAKES:  # The first two stay to the end.
                self._discard(keepsakes.pop(rng.randrange(2, len(keepsakes)))[0])
            if rng.random() < 0.3:
                id, until = rng.choice([*keepsakes, (cluster, after)])
                self._ask("count", cluster=id, after=until)
            self.patient.call("budgets")
        for id, until in [*keepsakes, (cluster, after)]:
            self._ask("count", cluster=id, after=until)

    def _follow_events(self) -> None:
        revision = 0
        while self._listening:
            answer = self.patient.call("events", after_revision=revision)
            revision = answer["events"][-1][0] if answer else 0
