"""How long a full fleet takes to say `Overloaded`.

Each host is given live clusters in use until they claim a third more than it can promise. A client
then asks for a live group ten times a second. `inspect` is the yardstick: a call that does nothing.
"""

import math
import time
from concurrent.futures import ThreadPoolExecutor

from figures import MISS, command_line, fleet_folder, milliseconds, report

import coppice


def overfill(fleet: coppice.Fleet, parent: coppice.Cluster) -> list[coppice.Group]:
    """Resuming is not subject to admission."""
    cores = parent.status().activity.account.background_cores
    groups = []
    for host in fleet.hosts():
        count = math.ceil(host.counters["claimable_millicores"] / 1000 * 4 / 3 / cores)
        groups.append(parent.fork(count, clock="live", paused=True, hosts=[host.name]))
        groups[-1].resume()
    return groups


def time_refusal(parent: coppice.Cluster, count: int) -> float:
    began = time.perf_counter()
    try:
        parent.fork(count, clock="live").prune()
    except coppice.Overloaded:
        return time.perf_counter() - began
    return MISS


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("--refusals", type=int, default=200)
    parser.set_defaults(overcommit=1, group=8)
    options = parser.parse_args()
    with fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        parent = fleet.create(options.environment, "stepped")
        for _ in range(5):
            parent.advance(2)
            time.sleep(0.6)
        groups = overfill(fleet, parent)
        refusals, yardsticks = [], []
        with ThreadPoolExecutor(len(groups)) as pool:
            for group in groups:
                pool.submit(group.exec, "sleep 1d", "m0")
            time.sleep(5)
            for _ in range(options.refusals):
                refusals.append(time_refusal(parent, options.group))
                began = time.perf_counter()
                parent.status()
                yardsticks.append(time.perf_counter() - began)
                time.sleep(0.1)
            for group in groups:
                group.prune()
        parent.prune()
    figures = {"refusal_ms": milliseconds(refusals), "inspect_ms": milliseconds(yardsticks)}
    report(options, {"clusters": sum(map(len, groups)), **figures})


if __name__ == "__main__":
    main()
