"""How much of a reward is noise?

Siblings take the very same actions, and differ only in how long the agent thinks before each. Any
spread in their rewards is noise, which a trainer would take for a difference in skill. With a
stepped clock there must be none, and this exits with 1 if there is.
"""

import argparse
import dataclasses
import json
import random
import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import matplotlib
from matplotlib.figure import Figure

from coppice import rl
from coppice.arguments import Clock
from coppice.local import LocalFleet

# A rollback replaces one replica at a time, so what this agent hands in is still on the move.
ACTIONS = [
    "docker service ps web",
    "docker service rollback --detach web",
    "sleep 7",
    "docker service ls",
    "curl -sm 1 localhost",
]

# The bundled task waits for things to settle. This one pays for each replica that is up at once.
RUNNING = "docker service ls --format '{{.Replicas}}' | cut -d/ -f1"
TASK = dataclasses.replace(
    rl.TASKS["bad-deploy"],
    goals={f"{n} up": rl.succeeds(f"test $({RUNNING}) -ge {n}", "m0") for n in range(1, 6)},
    keep={},
    settle=[0.001],
)


def play(start: rl.Episode, clock: Clock, thoughts: list[list[float]]) -> dict[str, Any]:
    began_ns, began = start.cluster.clock_ns()["m0"], time.monotonic()
    # No pause for thought may stop a live clock, since that would hide the noise.
    episodes = start.fork(len(thoughts), clock=clock, idle=max(max(each) for each in thoughts) + 10)

    def act(episode: rl.Episode, pauses: list[float]) -> tuple[float, float]:
        for pause, action in zip(pauses, ACTIONS):
            time.sleep(pause)
            episode.act(action)
        episode.cluster.pause()
        return (episode.cluster.clock_ns()["m0"] - began_ns) / 1e9, time.monotonic() - began

    with ThreadPoolExecutor(len(episodes)) as threads:
        times = list(threads.map(act, episodes, thoughts))
        rewards = [score.reward for score in threads.map(rl.Episode.score, episodes)]
        states = set(threads.map(lambda episode: episode.cluster.digest(), episodes))
    for episode in episodes:
        episode.close()
    return {
        "rewards": rewards,
        "deviation": statistics.pstdev(rewards),
        "end_states": len(states),
        "transcripts": len({episode.transcript() for episode in episodes}),
        "guest_seconds": [round(guest_s, 4) for guest_s, _ in times],
        "pace": round(statistics.median(guest_s / wall_s for guest_s, wall_s in times), 2),
    }


def summary(found: dict[str, Any]) -> str:
    return (
        f"reward {statistics.fmean(found['rewards']):.2f} ± {found['deviation']:.2f}, "
        f"distinct end states: {found['end_states']}, transcripts: {found['transcripts']}"
    )


def plot(found: dict[Clock, dict[str, Any]], thought_s: list[float], path: Path) -> None:
    matplotlib.rcParams.update({"svg.fonttype": "none", "font.size": 9})
    figure = Figure((9, 3.4), layout="constrained")
    figure.suptitle(f"{len(thought_s)} siblings take the same actions, after thinking for a while")
    for axes, (clock, each), colour in zip(figure.subplots(1, 2), found.items(), ("C2", "C1")):
        axes.scatter(thought_s, each["rewards"], color=colour, alpha=0.5, linewidths=0, gid=clock)
        axes.set_title(f"{clock} clock\n{summary(each)}", fontsize=9)
        axes.set(xlabel="seconds spent thinking", ylabel="reward", ylim=(-0.05, 1.05))
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(path)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--siblings", type=int, default=48)
    parser.add_argument("--think", type=float, default=5, help="the most seconds before an action")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--memory", help="the host's budget, such as 16GiB")
    parser.add_argument("--plot", type=Path, default=Path("reward_spread.svg"))
    parser.add_argument("--json", type=Path, help="where to write every figure")
    options = parser.parse_args()
    print(f"repeat with --seed={options.seed}", flush=True)
    dice = random.Random(options.seed)
    thoughts = [[dice.uniform(0, options.think) for _ in ACTIONS] for _ in range(options.siblings)]

    found: dict[Clock, dict[str, Any]] = {}
    clocks: list[Clock] = ["stepped", "live"]
    # A small machine runs the live siblings slowly, and says so, where it would refuse them.
    with LocalFleet(options.memory, overcommit=100) as local, local.connect() as fleet:
        with rl.start(fleet, TASK, progress=print) as start:
            for clock in clocks:
                found[clock] = play(start, clock, thoughts)
                print(f"{clock:8} {summary(found[clock])}", flush=True)
    print(f"Live guests ran at {found['live']['pace']} of wall pace. Below 1, CPU was short.")

    plot(found, [sum(pauses) for pauses in thoughts], options.plot)
    if options.json:
        options.json.write_text(json.dumps(found) + "\n")
    stepped = found["stepped"]
    return (stepped["deviation"], stepped["end_states"], stepped["transcripts"]) == (0, 1, 1)


if __name__ == "__main__":
    sys.exit(0 if main() else "The stepped siblings differ. That is a bug in Coppice: report it.")
