"""Times variants of a fork's stream on one ageing tree. It needs stream-variants.patch.

Run it as bench/tails.py, with the mode `aged`.
"""

import random
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "bench"))
import tails  # noqa: E402


def variants(options, fleet, measured):
    rng, seen = random.Random(options.seed), defaultdict(list)
    parent = fleet.client.create("swarm", host=fleet.names[0])
    operator = tails.Operator(tails.SwarmState(), rng)

    def counters(name):
        return Counter(next(h.counters for h in fleet.client.hosts() if h.name == name))

    def roll(count):
        for command in operator.commands(count):
            tails.check(command, parent[command.machine].exec(command.script, timeout=600))
            parent.advance(1)

    def fork(variant, hosts):
        Path("/tmp/variant").write_text(variant)
        began = time.perf_counter()
        group = parent.fork(4 * len(hosts), hosts=hosts)
        assert {result.stdout for result in group.exec(["/bin/echo", "x"])} == {"x\n"}
        return group, round(1000 * (time.perf_counter() - began))

    for _ in range(options.generations):
        roll(35)
        parent.advance(60)
        names = ["unsteered,nonoise", "unsteered", "nonoise", "all", "wide"]
        others = [name for name in fleet.names if name != parent.host]
        for i, (variant, host) in enumerate(zip(rng.sample(names, 5), rng.sample(others, 5))):
            (group, _), listing = fork(variant, [host]), operator.list_nodes()
            before, began = counters(host), time.perf_counter()
            tails.check(listing, group[0][listing.machine].exec(listing.script))
            ms = round(1000 * (time.perf_counter() - began))
            used = counters(host) - before
            seen[variant].append(f"{ms}/{used['page_faults']}/{used['peer_waits']}")
            time.sleep(1)
            if i < 4:
                group.prune()
        group.keep([group[0]])
        parent.prune(force=True)
        parent = group[0]
    others = [name for name in fleet.names if name != parent.host]
    for variant in ["whole", "staged", "staged", "whole"] * 3:
        roll(3)
        time.sleep(1)
        group, ms = fork(variant, others)
        seen[variant].append(str(ms))
        group.prune()
    measured |= {variant: " ".join(each) for variant, each in sorted(seen.items())}


tails.MODES["aged"] = variants, {"overcommit": 100}
sys.exit(tails.main())
