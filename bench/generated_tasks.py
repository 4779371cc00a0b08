"""Sweeps generated tasks: does each start score 0 and its fix 1, what do they cost, and can a fixed
script earn anything?

It prints a line for each seed, and exits with 1 if any reward was wrong. The fleet must have one
host, on this machine, and no other work.
"""

import statistics
import sys
import time
from collections.abc import Sequence
from typing import Any

import figures
from scoring import cpu_s

import coppice
from coppice import rl

MACHINES = [f"m{n}" for n in range(5)]
EVERY_SERVICE = "for s in $(docker service ls -q); do docker service update -d {} $s; done"
EVERY_UNIT = "for u in $(ls /srv); do systemctl unmask $u; systemctl restart $u; done"
FLUSH = "for t in raw mangle; do iptables -t $t -F; done; iptables -F INPUT; iptables -F OUTPUT"
RESET_NETWORK = """sysctl net.ipv4.conf.{eth0,docker_gwbridge}.forwarding=1
                   ip link set docker_gwbridge up; tc qdisc del dev docker_gwbridge root"""
SCRIPTS = {
    "restart every unit": [f"{m}: {EVERY_UNIT}" for m in MACHINES],
    "flush every firewall": [f"{m}: {FLUSH}" for m in MACHINES],
    "reset every network": [f"{m}: {RESET_NETWORK}" for m in MACHINES],
    "roll every service back": [EVERY_SERVICE.format("--rollback")],
    "power-cycle every machine": [f"power-cycle {m}" for m in MACHINES],
    "wait two minutes": ["wait 120"],
}
SCRIPTS["the first four"] = [action for script in list(SCRIPTS.values())[:4] for action in script]


def try_task(fleet: coppice.Fleet, task: rl.Task, scripts: Sequence[str]) -> dict[str, Any]:
    [host] = fleet.hosts()
    found: dict[str, Any] = {}

    def score(what: str, actions: Sequence[str]) -> None:
        with start.fork()[0] as episode:
            for action in actions:
                episode.act(action)
            before = cpu_s(host.engine_pid)
            result = episode.score()
            found[what], found[f"{what} cpu_s"] = result.reward, cpu_s(host.engine_pid) - before
            if what == "fixed" and result.reward != 1:
                print(episode.transcript(), result, sep="\n", file=sys.stderr)

    began, cpu_before = time.monotonic(), cpu_s(host.engine_pid)
    with rl.start(fleet, task) as start:
        found["start_s"] = time.monotonic() - began
        found["start_cpu_s"] = cpu_s(host.engine_pid) - cpu_before
        score("untouched", [])
        if task.faults:
            score("fixed", task.fix)
        for name in scripts:
            score(name, SCRIPTS[name])
    began = time.monotonic()
    with rl.start(fleet, task):
        found["cached_start_s"] = time.monotonic() - began
    fleet.list({"task": task.name}).prune()
    return found


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("-n", type=int, default=200, help="how many seeds, from --seed on")
    parser.add_argument("--split", choices=rl.KINDS, default="train")
    parser.add_argument("--script", action="append", choices=SCRIPTS, default=[])
    options = parser.parse_args()
    tasks = [rl.draw(options.seed + index, options.split) for index in range(options.n)]
    runs, wrong = [], []
    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        for task in tasks:
            runs.append(run := try_task(fleet, task, options.script))
            print(task.name, task.faults, {k: round(v, 2) for k, v in run.items()}, flush=True)
            if run["untouched"] != (not task.faults) or run.get("fixed", 1) != 1:
                wrong.append(task.name)
    found: dict[str, Any] = {"distinct_fixes": len({tuple(task.fix) for task in tasks})}
    for key in dict.fromkeys(key for run in runs for key in run):
        values = [run[key] for run in runs if key in run]
        found[key] = round(
            statistics.median(values) if "start" in key else statistics.fmean(values), 3
        )
    figures.report(options, found | {"wrong": wrong})
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
