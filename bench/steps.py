"""Says where the time of forks and commands went, from the lines `steps` in hosts' logs.

    steps.py LOG...

Hosts log the steps of slow requests, and with COPPICE_LOG=debug those of all.
"""

import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from figures import percentile

SLOWEST_SHOWN = 3
SLOWEST_PART = 0.02
# A cluster's first two commands are timed as `usable` and `node_list` by the training load.
NTH_COMMAND = "first command", "second command"
# A fork across hosts has one offer of its cut, and a replica of that on each other host.
KINDS = {"Fork": "fork", "Offer": "offer", "Replica": "replica"}


@dataclass
class Request:
    kind: str
    at: float
    where: str
    cluster: str
    ms: dict[str, float]
    """A step that was repeated has the sum."""
    text: str

    @property
    def total_ms(self) -> float:
        return sum(self.ms.values())


def read(logs: Iterable[Path]) -> Iterator[Request]:
    for log in logs:
        for line in log.read_text().splitlines(keepends=True):
            if '"message":"steps"' not in line or not line.endswith("}\n"):
                continue
            entry = json.loads(line)
            ms: dict[str, float] = defaultdict(float)
            for step, each in re.findall(r"(\w+) ([\d.]+)", entry["ms"]):
                ms[step] += float(each)
            at = datetime.fromisoformat(entry["time"]).timestamp()
            where = f"{entry['time'][11:23]} {entry['host']} {entry['cluster'][:8]}"
            kind = KINDS.get(entry["method"], "command")
            yield Request(kind, at, where, entry["cluster"], dict(ms), entry["ms"])


def by_kind(requests: Iterable[Request]) -> dict[str, list[Request]]:
    kinds = defaultdict(list)
    commands: Counter[str] = Counter()
    for request in sorted(requests, key=lambda each: each.at):
        kinds[request.kind].append(request)
        if request.kind == "command":
            if commands[request.cluster] < len(NTH_COMMAND):
                kinds[NTH_COMMAND[commands[request.cluster]]].append(request)
            commands[request.cluster] += 1
    return kinds


def explain(logs: Iterable[Path], since: float = 0) -> None:
    """`since` is a Unix time."""
    for kind, requests in by_kind(each for each in read(logs) if each.at >= since).items():
        requests.sort(key=lambda each: -each.total_ms)
        slowest = requests[: max(1, round(SLOWEST_PART * len(requests)))]
        print(f"{kind}, n={len(requests)}: each step's mean/p50/p99 (mean of the slowest 2%), ms")
        for step in dict.fromkeys(step for each in requests for step in each.ms):
            ms = [each.ms.get(step, 0) for each in requests]
            figures = sum(ms) / len(ms), percentile(ms, 50), percentile(ms, 99)
            tail = sum(ms[: len(slowest)]) / len(slowest)
            print(f"  {step} {'/'.join(f'{each:.1f}' for each in figures)} ({tail:.0f})", end="")
        print()
        for request in requests[:SLOWEST_SHOWN]:
            print(f"    {request.total_ms:.0f} ms, {request.where}: {request.text}")


if __name__ == "__main__":
    explain(map(Path, sys.argv[1:]))
