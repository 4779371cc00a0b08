"""What `score()` costs for each bundled task: untouched, just repaired, and repaired a while ago.

It reports the median of the engine's CPU seconds, of the guest seconds that the judge ran for, and
of the guest instructions in billions. The fleet must have one host, on this machine, and no other
work.
"""

import statistics
from pathlib import Path

import figures

import coppice
from coppice import rl

SETTLED_S = 30
FORK_BOMB = "perl -e 'fork and exit; close STDOUT; close STDERR; fork while 1'"


def cpu_s(pid: int) -> float:
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(each.read_text().split()[0]) for each in threads) / 1e9


def score_once(episode: rl.Episode, engine_pid: int) -> dict[str, float]:
    """Judges it as `Episode.score` does, though a sibling may have been judged."""
    before_s = cpu_s(engine_pid)
    score, cost = rl.task_checks._score(episode)
    return {
        "reward": score.reward,
        "cpu_s": cpu_s(engine_pid) - before_s,
        "wall_s": cost.wall_seconds,
        "guest_s": cost.guest_seconds,
    }


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--task", action="append", choices=rl.TASKS, help="[default: all]")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--fork-bomb", action="store_true", help="add one on m0, after the repair")
    options = parser.parse_args()
    found = {}
    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        [host] = fleet.hosts()

        def measure(episode: rl.Episode, state: str) -> None:
            runs = [score_once(episode, host.engine_pid) for _ in range(options.repeats)]
            medians = {key: round(statistics.median(r[key] for r in runs), 2) for key in runs[0]}
            found[f"{episode.task.name} {state}"] = medians

        for name in options.task or rl.TASKS:
            with rl.start(fleet, name, seed=options.seed) as episode:
                measure(episode, "untouched")
                for action in episode.task.fix:
                    episode.act(action)
                measure(episode, "repaired")
                episode.cluster.advance(SETTLED_S)
                measure(episode, "settled")
                if options.fork_bomb:
                    episode.act(FORK_BOMB)
                    measure(episode, "fork bomb")
    figures.report(options, found)


if __name__ == "__main__":
    main()
