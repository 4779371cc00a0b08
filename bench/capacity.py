"""Finds the capacity: the highest offered rate at which 95% of the rollouts offered are good.

It takes the options of training.py, and runs that --trials times, each on a new fleet unless it is
given one. It starts at --rate, goes up or down by half until it has a rate on each side, and then
bisects. Each commit has a capacity of its own, so run it once for each.
"""

import math
import sys

import figures
import training
from tally import Tally

GOOD_SHARE = 0.95
STRIDE = 1.5


def main() -> int:
    parser = figures.command_line(__doc__)
    parser.add_argument("--trials", type=int, default=4, help="rates to try")
    options = training.parse_command_line(parser)
    held, missed = 0.0, math.inf
    trials = {}
    for _ in range(options.trials):
        with figures.fleet_folder(options) as folder:
            measured = training.measure(options, folder, Tally())
        trials[f"at {options.rate:.0f}"] = measured["good"] | measured["rollouts"]
        figures.note(f"at {options.rate:.0f} an hour: {measured['good']}")
        if measured["good"]["share"] >= GOOD_SHARE:
            held = options.rate
        else:
            missed = options.rate
        if held and missed < math.inf:
            options.rate = math.sqrt(held * missed)
        else:
            options.rate = held * STRIDE or missed / STRIDE
    bounds = {"at_least": round(held), "below": None if missed == math.inf else round(missed)}
    figures.report(options, trials | {"capacity": bounds})
    return 1 if any(trial["wrong_answers"] for trial in trials.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
