"""Times forks of one running Swarm across pinned hosts, with one change turned off at a time.

    build/bin/python journal/experiments/fork_ablations.py --threads 4 --memory 12GiB --group 24

Apply fork-ablations.patch first. Its hosts look for files in /tmp/coppice-without.
"""

import random
import statistics
import sys
import time
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "bench"))

import figures  # noqa: E402
import pinned_fleet  # noqa: E402
from rollout import Operator, SwarmState  # noqa: E402
from tails import check  # noqa: E402

SWITCHES = Path("/tmp/coppice-without")


def main() -> None:
    parser = figures.command_line(__doc__)
    pinned_fleet.add_options(parser)
    parser.add_argument("--rounds", type=int, default=9)
    options = parser.parse_args()
    rng = random.Random(options.seed)
    # Each is what to turn off, and for how long the parent idles before the fork.
    names = "nothing", "relay", "short-scout", "pause", "nothing shell", "short-scout shell"
    plan = [(name, 1) for name in names] * options.rounds
    plan += [("hashing-ahead", 10)] * (options.rounds // 3)
    rng.shuffle(plan)
    SWITCHES.mkdir(exist_ok=True)
    times: dict[str, list[tuple[float, float]]] = defaultdict(list)
    with pinned_fleet.start(options) as fleet:
        fleet.warm_up(options.environment)
        parent = fleet.client.create(options.environment, host=fleet.names[0])
        operator = Operator(SwarmState(), rng)
        for command in operator.commands(15):
            check(command, parent[command.machine].exec(command.script, timeout=600))
        for name, idle_s in [("first", 1), *plan]:
            switch = SWITCHES / name.split()[0]
            switch.touch()
            time.sleep(idle_s)
            token, listing = f"{rng.getrandbits(64):x}", operator.list_nodes()
            echo = f"/bin/echo {token}" if "shell" in name else ["/bin/echo", token]
            began = time.perf_counter()
            group = parent.fork(options.group, hosts=fleet.names)
            assert {each.stdout for each in group.exec(echo)} == {token + "\n"}
            usable_s = time.perf_counter() - began
            far = rng.choice([each for each in group if each.host != parent.host])
            check(listing, far[listing.machine].exec(listing.script))
            times[name].append((usable_s, time.perf_counter() - began))
            group.prune()
            switch.unlink()
    for name, pairs in sorted(times.items()):
        usable, listed = (sorted(round(1000 * s) for s in each) for each in zip(*pairs))
        print(f"without {name}: usable", *usable, "node ls", statistics.median(listed))


if __name__ == "__main__":
    main()
