"""What an open web page and a Prometheus cost a host with a large tree, and the forks made there.

Watchers of each kind take turns, so that they meet the same noise. "api" is a page that polls the
plain API instead, with List and Hosts. "x10" is as much as ten of them.
It reports how busy each keeps the daemon's loop, and the milliseconds until a fork is ready.
"""

import itertools
import multiprocessing
import random
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import grpc
from figures import command_line, local_fleet, milliseconds, percentile, report

from coppice.fleet_folder import FleetFolder
from coppice.v1 import coppice_pb2 as api

KINDS = ["nobody", "page", "api", "page x10", "api x10", "scrapes x10"]


def questions(kind: str, cluster: str) -> list[tuple[str, object]]:
    """One second's. A page asks for its hosts every other second, so this is a little more."""
    if kind.startswith("page"):
        paths = ["/tree", "/hosts", f"/clusters/{cluster}"]
        return [("Page", api.PageRequest(path=path)) for path in paths]
    if kind.startswith("api"):
        return [
            ("List", api.ListRequest(with_pruned_ancestors=True)),
            ("Hosts", api.HostsRequest(with_activity=True)),
            ("Inspect", api.InspectRequest(cluster=cluster)),
        ]
    return [("Page", api.PageRequest(path="/metrics"))] if kind.startswith("scrapes") else []


def watch(folder: Path, cluster: str, turn) -> None:
    """In a process of its own, so that it holds up no fork in the client."""
    fleet = FleetFolder(folder)
    channel = grpc.secure_channel(fleet.endpoints()[0], fleet.credentials())
    while True:
        kind, began = KINDS[turn.value], time.monotonic()
        for method, request in questions(kind, cluster):
            channel.unary_unary(f"/coppice.v1.Coppice/{method}", lambda m: m.SerializeToString())(
                request
            )
        time.sleep(max(began + (0.1 if kind.endswith("x10") else 1) - time.monotonic(), 0))


def loop_cpu_ms(pid: int) -> float:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        if (thread / "comm").read_text() == "loop\n":
            return int((thread / "schedstat").read_text().split()[0]) / 1e6
    raise LookupError("the host has no loop")


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("--nodes", type=int, default=2000)
    parser.add_argument("--rounds", type=int, default=5)
    options = parser.parse_args()
    rng = random.Random(options.seed)
    ready, loop = defaultdict(list), defaultdict(list)
    with local_fleet(options) as local, local.connect() as fleet:
        base = fleet.create(options.environment, clock="stepped")
        for _ in range(options.nodes // options.group):
            base.fork(options.group, paused=True)
        pid = fleet.hosts()[0].pid
        processes = multiprocessing.get_context("spawn")
        turn: Any = processes.Value("i", 0)
        watcher = processes.Process(target=watch, args=(local.dir, base.id, turn), daemon=True)
        watcher.start()
        for _, kind in itertools.product(range(options.rounds), KINDS):
            turn.value = KINDS.index(kind)
            time.sleep(1)
            before = loop_cpu_ms(pid)
            time.sleep(2)
            loop[kind].append((loop_cpu_ms(pid) - before) / 2)
            for _ in range(100):
                began = time.perf_counter()
                group = base.fork(options.group, paused=True)
                ready[kind].append(time.perf_counter() - began)
                group.prune()
                time.sleep(rng.uniform(0, 0.02))
        watcher.kill()
    figures = {}
    for kind in KINDS:
        busy = {"loop_ms_a_second": round(percentile(loop[kind], 50), 1)}
        figures[kind] = busy | milliseconds(ready[kind])
    report(options, figures)


if __name__ == "__main__":
    main()
