"""Draws what training.py, tally.py and forks.py printed with --json, as a small SVG file.

  series   one training run over time: rollouts, clusters, times and pace
  forks    for each run, the share of its forks that took longer than a given time to be ready
  scaling  training runs on fleets of different sizes

A run's name is its file's. A refused fork is slower than any time, so its curve never comes down.
"""

import argparse
import json
import math
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, NullFormatter
from tally import PERIOD_S

Runs = dict[str, dict[str, Any]]

GOAL_MS = 200
SMOOTHING = 6  # Periods over which a rate is taken.
STYLE = {
    "svg.fonttype": "none",  # Text stays text, which keeps the file small.
    "svg.hashsalt": "coppice",
    "font.size": 9,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.grid": True,
    "axes.titlelocation": "left",
    "axes.titlesize": 10,
    "grid.color": "#eeeeee",
    "legend.frameon": False,
    "lines.linewidth": 1.3,
}
PLAIN = FuncFormatter(lambda value, _: f"{value:,g}")


def logarithmic(axes: Any, side: str) -> None:
    axes.set(**{f"{side}scale": "log"})
    getattr(axes, f"{side}axis").set(major_formatter=PLAIN, minor_formatter=NullFormatter())


def series(figure: Figure, runs: Runs) -> None:
    [run] = runs.values()

    def column(name: str) -> list[float]:
        return [math.nan if row[name] is None else row[name] for row in run["series"]]

    minutes = [second / 60 for second in column("second")]
    figure.set_size_inches(8, 7)
    rate, clusters, times, pace = panels = figure.subplots(4, sharex=True)
    for outcome in "finished", "refused", "failed":
        counts = column(outcome)
        spans = [counts[max(0, i + 1 - SMOOTHING) : i + 1] for i in range(len(counts))]
        rate.plot(minutes, [3600 / PERIOD_S * sum(s) / len(s) for s in spans], label=outcome)
    rate.set_title("Rollouts an hour, over the last minute")
    rate.yaxis.set_major_formatter(PLAIN)

    if "live_clusters" in run["series"][0]:
        live = column("live_clusters")
    else:  # A run from when all clusters had equal shares, and those in a rollout stood for all.
        live = [count * share for count, share in zip(column("clusters"), column("live_share"))]
    clusters.plot(minutes, column("clusters"), label="all")
    clusters.plot(minutes, live, label="live")
    clusters.set(title="Clusters", ylim=0)

    for name in "ready", "usable":
        times.plot(minutes, column(f"{name}_p99_ms"), ".", label=name)
    times.axhline(GOAL_MS, color="grey", linestyle=":", label="goal for ready")
    times.set_title(f"The slowest fork of each {PERIOD_S} s, in ms")
    logarithmic(times, "y")

    pace.plot(minutes, column("pace"), label="median")
    pace.set(title="Guest seconds a wall second", ylim=(0, 1.1), xlabel="minutes")

    hosts = column("hosts")
    for axes in panels:
        axes.legend(loc="upper left", bbox_to_anchor=(1, 1))
        for minute, before, after in zip(minutes, hosts, hosts[1:]):
            if after < before:
                axes.axvline(minute, color="black", linewidth=0.7, linestyle="--")


def forks(figure: Figure, runs: Runs) -> None:
    figure.set_size_inches(8, 3.2)
    axes = figure.subplots()
    for name, run in runs.items():
        times = run["ready_ms_each"]
        slower = {ms: 100 * (1 - i / len(times)) for i, ms in enumerate(times) if ms is not None}
        axes.step(list(slower), list(slower.values()), label=f"{name} (n = {len(times):,})")
    axes.axhline(1, color="grey", linestyle=":", label="p99")
    axes.set(title="Percent of forks that took at least this long to be ready", xlabel="ms")
    logarithmic(axes, "x")
    logarithmic(axes, "y")
    axes.legend()


def scaling(figure: Figure, runs: Runs) -> None:
    ordered = sorted(runs.values(), key=lambda run: run["hosts"])
    hosts = [run["hosts"] for run in ordered]
    rates = [run["steady_rollouts_an_hour"] for run in ordered]
    figure.set_size_inches(8, 3)
    rate, times = figure.subplots(1, 2)
    rate.plot(hosts, rates, "o-", label="measured")
    in_proportion = [0, rates[0] * hosts[-1] / hosts[0]]
    rate.plot([0, hosts[-1]], in_proportion, ":", color="grey", label="in proportion")
    rate.set_title("Rollouts an hour")
    rate.yaxis.set_major_formatter(PLAIN)
    for rank in "p99", "p50":
        times.plot(hosts, [run["ready_ms"][rank] or math.nan for run in ordered], "o-", label=rank)
    times.set_title("Ready, in ms")
    for axes in rate, times:
        axes.set(xlabel="hosts", xticks=hosts, xlim=0, ylim=0)
        axes.legend()


def main() -> None:
    plots = {"series": series, "forks": forks, "scaling": scaling}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("plot", choices=plots)
    parser.add_argument("svg", type=Path)
    parser.add_argument("runs", type=Path, nargs="+", metavar="RUN.json")
    options = parser.parse_args()
    if options.plot == "series" and len(options.runs) > 1:
        parser.error("a series is of one run. Add up several machines' with tally.py")
    runs = {path.stem.replace("-", " "): json.loads(path.read_text()) for path in options.runs}
    with matplotlib.rc_context(STYLE):
        figure = Figure(layout="constrained")
        plots[options.plot](figure, runs)
        figure.savefig(options.svg, metadata={"Date": None})


if __name__ == "__main__":
    main()
