"""The table of each check's measured times."""

from pathlib import Path
from typing import NamedTuple


class Timing(NamedTuple):
    wall_s: float
    cpu_s: float


def read_timings(path: Path) -> dict[str, Timing]:
    rows = (line.split("\t") for line in path.read_text().splitlines()[1:])
    return {name: Timing(float(wall_s), float(cpu_s)) for name, wall_s, cpu_s in rows}


def write_timings(path: Path, timings: dict[str, Timing]) -> None:
    rows = (f"{name}\t{t.wall_s:.0f}\t{t.cpu_s:.0f}\n" for name, t in sorted(timings.items()))
    path.write_text("check\twall_s\tcpu_s\n" + "".join(rows))
