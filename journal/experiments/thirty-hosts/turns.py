"""Prints one row of figures for each turn of run-again.sh, and one for each build's turns together.

Usage: turns.py TURN..., with the benchmarks on PYTHONPATH. A turn is a folder named NUMBER-BUILD.
It has light.tally, and for each machine a folder with its meter.txt, such as host3 or etcd1.
"""

import json
import math
import sys
from collections import defaultdict
from pathlib import Path

from figures import percentile
from tally import Tally

STATES = "user", "nice", "system", "idle", "disk", "irq", "packets", "stolen"


def note_machines(turn: Path, tally: Tally) -> None:
    began, arriving = min(tally.samples["began"])
    for meter in turn.glob("*/meter.txt"):
        rows = [line.split() for line in meter.read_text().splitlines()]
        first, *_, last = [row for row in rows if began <= int(row[0]) <= began + arriving]
        used = {state: int(last[4 + i]) - int(first[4 + i]) for i, state in enumerate(STATES)}
        busy = sum(used.values()) - used["idle"] - used["disk"]
        role = meter.parent.name.rstrip("0123456789")
        tally.note(f"{role} busy", busy / sum(used.values()))
        tally.note(f"{role} stolen", used["stolen"] / busy)


def print_row(name: str, tally: Tally) -> None:
    def ranks(kind: str, scale: int, *percents: int) -> str:
        return "/".join(f"{scale * percentile(tally.values(kind), each):.0f}" for each in percents)

    usable, waits = tally.values("usable"), tally.values("wait")
    busy = tally.values("host busy")
    cells = [
        f"{len(usable)} forks, {usable.count(math.inf)} missed",
        f"{sum(each > 0 for each in waits)} waited, {max(waits):.0f} s at most",
        *(f"{kind} {ranks(kind, 1000, 50, 90, 99, 100)}" for kind in ("usable", "ready")),
        *(f"{kind} {ranks(kind, 1000, 50, 99)}" for kind in ("node_list", "command")),
        f"hosts in a group {ranks('hosts', 1, 50, 99)}",
        f"good {sum(tally.values('good')):.0f} of {sum(tally.values('offered')):.0f}",
        f"wrong {sum(tally.values('wrong_answers')):.0f}",
        f"busy {100 * sum(busy) / len(busy):.0f}%",
        *(f"{r} stolen {ranks(f'{r} stolen', 100, 50, 100)}%" for r in ("host", "etcd", "client")),
    ]
    print(name, *cells, sep=" | ")


builds: defaultdict[str, Tally] = defaultdict(Tally)
for folder in map(Path, sys.argv[1:]):
    turn = Tally()
    turn.add(json.loads((folder / "light.tally").read_text())["samples"])
    note_machines(folder, turn)
    print_row(folder.name, turn)
    builds[folder.name.partition("-")[2]].add(turn.samples)
for build, together in builds.items():
    print_row(build, together)
