"""Looks for rare wrong rewards of the bundled tasks, which the one seed of a run of CI would miss.

Each seed gives a start, which must earn 0, and some episodes that wait for a random time before
and after the reference fix, which must earn 1. Clocks are stepped, so a seed repeats its episodes.
It prints each wrong episode, and exits with 1 if there was any.
"""

import random
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import figures

import coppice
from coppice import rl

LONGEST_WAIT_BEFORE_S, LONGEST_WAIT_AFTER_S = 600, 60


def wrong_episodes(
    fleet: coppice.Fleet, name: str, seed: int, episodes: int, exports: Path | None
) -> list[str]:
    wrong = []
    rng = random.Random(f"{name} {seed}")
    with rl.start(fleet, name, seed=seed) as start:
        for index in range(episodes + 1):
            fix = start.task.fix if index else []
            # Most races are in the first seconds.
            before_s = LONGEST_WAIT_BEFORE_S * rng.random() ** 3
            after_s = LONGEST_WAIT_AFTER_S * rng.random() ** 3
            with start.fork()[0] as episode:
                episode.cluster.advance(before_s)
                for action in fix:
                    episode.act(action)
                episode.cluster.advance(after_s)
                score = episode.score()
                if score.reward == bool(fix):
                    continue
                wrong.append(f"{name}-{seed}-{index}")
                figures.note(f"{wrong[-1]} waited for {before_s:.3f} s and {after_s:.3f} s")
                figures.note(f"{episode.transcript()}\n{score}")
                if exports:
                    episode.cluster.export(exports / wrong[-1])
    figures.note(f"{name}, seed {seed}: {len(wrong)} wrong")
    return wrong


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("tasks", nargs="*", default=list(rl.TASKS), help="[default: all]")
    parser.add_argument("-n", type=int, default=20, help="how many seeds, from --seed on")
    parser.add_argument("--episodes", type=int, default=5, help="fixed ones, for each start")
    parser.add_argument("--jobs", type=int, default=4, help="starts at once")
    parser.add_argument("--exports", help="keep wrong episodes in this folder, at over 1 GB each")
    options = parser.parse_args()
    exports = Path(options.exports) if options.exports else None
    starts = [(name, options.seed + index) for index in range(options.n) for name in options.tasks]

    def sweep(start: tuple[str, int]) -> list[str]:
        return wrong_episodes(fleet, *start, options.episodes, exports)

    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        with ThreadPoolExecutor(options.jobs) as threads:
            wrong = [each for found in threads.map(sweep, starts) for each in found]
    figures.report(options, {"episodes": len(starts) * (options.episodes + 1), "wrong": wrong})
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
