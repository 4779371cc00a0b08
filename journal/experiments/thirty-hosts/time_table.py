"""Says where the time of a run of bench/training.py went, on its machines and in its forks.

Usage: time_table.py TALLY FOLDER..., with the benchmarks on PYTHONPATH. Each folder is a machine's,
with the meter.txt of run-again.sh, and a host's also with its host.log.
"""

import bisect
import json
import math
import sys
from collections import Counter
from pathlib import Path

import steps
from figures import percentile

STATES = "user", "nice", "system", "idle", "disk", "irq", "packets", "stolen"
APART_S = 1.5  # A group's first commands end within this long of its fork.


def ranks(values: list[float], *percents: int) -> str:
    return "/".join(f"{percentile(values, each):.0f}" for each in percents)


samples = json.loads(Path(sys.argv[1]).read_text())["samples"]
began, arriving = min(samples["began"])
folders = [Path(each) for each in sys.argv[2:]]

print("machine: busy part of its cores, stolen part of that, MB/s sent, least GiB available")
ticks: Counter[str] = Counter()
for folder in folders:
    rows = [line.split() for line in (folder / "meter.txt").read_text().splitlines()]
    first, *_, last = rows = [row for row in rows if began <= int(row[0]) <= began + arriving]
    used = {state: int(last[4 + i]) - int(first[4 + i]) for i, state in enumerate(STATES)}
    busy = sum(used.values()) - used["idle"] - used["disk"]
    sent = (int(last[1]) - int(first[1])) / (int(last[0]) - int(first[0])) / 1e6
    least = min(int(row[2]) for row in rows) / 2**20
    parts = f"{busy / sum(used.values()):.2f} {used['stolen'] / busy:.2f}"
    print(f"  {folder.name}: {parts} {sent:.1f} {least:.1f}")
    if (folder / "host.log").exists():
        ticks.update(used)
print(
    "hosts' cores, %:",
    {state: round(100 * n / ticks.total(), 1) for state, n in ticks.items()},
)

logs = [folder / "host.log" for folder in folders if (folder / "host.log").exists()]
kinds = steps.by_kind(each for each in steps.read(logs) if each.at >= began)
forks, firsts = kinds["fork"], kinds["first command"]
times = [each.at for each in firsts]
groups: list[list[steps.Request]] = []  # Of forks that came together.
for fork in forks:
    if groups and fork.at - groups[-1][-1].at < APART_S:
        groups[-1].append(fork)
    else:
        groups.append([fork])

for name, together in ("lone forks", False), ("forks that came together", True):
    rows = []
    for group in (each for each in groups if (len(each) > 1) == together):
        span = group[0].at - 0.1, group[-1].at + APART_S - 0.1
        commands = firsts[slice(*(bisect.bisect(times, each) for each in span))]
        totals, last = [each.total_ms for each in commands], max(commands, key=lambda c: c.total_ms)
        row = {f"siblings' p{rank}": percentile(totals, rank) for rank in (50, 90, 100)}
        row |= {f"the last's {step}": ms for step, ms in last.ms.items()}
        rows.append((row, last.where.split()[1]))
    print(f"{len(rows)} times, {name}: first commands in their hosts, p50/p90/p99, ms")
    for column in rows[0][0] if rows else ():
        print(f"  {column} {ranks([row[column] for row, _ in rows], 50, 90, 99)}")
    print(
        "  hosts that were last most often:",
        Counter(host for _, host in rows).most_common(5),
    )

print("the slowest forks: usable, ready, forks within 1.5 s, and the slowest first command then")
answered = [each for each in samples["usable"] if math.isfinite(each[1])]
for at, seconds in sorted(answered, key=lambda each: -each[1])[:12]:
    asked = at - seconds
    _, ready = min(samples["ready"], key=lambda each: abs(each[0] - each[1] - asked))
    near = sum(abs(other - took - asked) < APART_S for other, took in samples["usable"])
    commands = firsts[bisect.bisect(times, asked - 0.1) : bisect.bisect(times, at + 0.1)]
    last = max(commands, key=lambda each: each.total_ms)
    print(f"  {1000 * seconds:.0f} {1000 * ready:.0f} {near} {last.where}: {last.text}")
