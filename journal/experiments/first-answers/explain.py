"""Says what the last sibling of each of probe.py's forks waited for.

Usage: explain.py FORKS HOST_LOG..., with the benchmarks on PYTHONPATH.
The hosts must have run with COPPICE_LOG=debug.
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

import steps
from figures import percentile

SAME_FORK_S = 0.5  # Machines' clocks differ by less than this.

by_cluster = defaultdict(list)
for request in sorted(steps.read(map(Path, sys.argv[2:])), key=lambda each: each.at):
    by_cluster[request.kind, request.cluster].append(request)


def steps_of(kind: str, cluster: str, at: float, host: str = "") -> dict[str, float]:
    near = [
        each
        for each in by_cluster[kind, cluster]
        if at - SAME_FORK_S < each.at < at + 3 and (not host or each.where.split()[1] == host)
    ]
    return {f"{kind}.{step}": ms for step, ms in near[0].ms.items()} if near else {}


rows = []
for fork in map(json.loads, Path(sys.argv[1]).read_text().splitlines()):
    last, host, usable = max(fork["answers"], key=lambda answer: answer[2])
    at, waited = fork["at"] + fork["waited"], fork["waited"]
    command = steps_of("command", last, at)
    row = {"usable": 1000 * (usable - waited), "ready": 1000 * (fork["ready"] - waited)}
    row["first_answer"] = 1000 * (min(answer[2] for answer in fork["answers"]) - waited)
    row["unexplained"] = row["usable"] - row["ready"] - sum(command.values())
    row |= {"client_cpu": 1000 * fork["cpu"], "burst": fork["burst"]}
    row["hosts"] = len({answer[1] for answer in fork["answers"]})
    row["share"] = sum(answer[1] == host for answer in fork["answers"])
    row |= steps_of("fork", fork["parent"], at) | steps_of("offer", fork["parent"], at)
    row |= steps_of("replica", fork["parent"], at, host) | command
    rows.append((row | {"node_list": 1000 * fork["node_list"]}, f"{fork['host']} to {host}"))

rows.sort(key=lambda each: -each[0]["usable"])
for kind, size in ("lone forks", 1), ("forks in bursts", 3):
    some = [(row, where) for row, where in rows if row["burst"] == size]
    slowest = [where for _, where in some[:6]]
    print(f"{len(some)} {kind}: p50, p90, and the slowest:", *slowest, sep=" | ")
    for name in dict.fromkeys(name for row, _ in reversed(some) for name in row):
        values = [row.get(name, 0) for row, _ in some]
        cells = percentile(values, 50), percentile(values, 90), *values[: len(slowest)]
        if max(cells) > size:
            print(f"{name:22}", *(f"{each:5.0f}" for each in cells))
