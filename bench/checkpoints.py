"""What checkpoints and copies cost under the training load, and the recovery that they buy.

It starts a fleet and runs training.py against it, with every argument that it does not know itself.
It reports the CPU time of the daemons and the engines, and the bytes that they store and send.

With --kill-at it kills the first host at that time, and at once asks each cluster that was in use
there for a command. A host that is alone is started again. The clusters that were not in use are
asked afterwards, one by one. The run ends there.
"""

import argparse
import asyncio
import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

from figures import command_line, local_fleet, report, summary

import coppice
from coppice.local import LocalFleet

COUNTERS = ["checkpoints_taken", "standbys_sent", "saved_pages", "store_collections"]
BYTE_COUNTERS = ["peer_call_bytes", "peer_sent_bytes", "standby_sent_bytes"]
LOOK_EVERY_S = 2


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def totals(hosts: list[coppice.Host]) -> dict[str, float]:
    sums: dict[str, float] = {
        "daemon_cpu_s": sum(cpu_seconds(host.pid) for host in hosts),
        "engine_cpu_s": sum(cpu_seconds(host.engine_pid) for host in hosts),
    }
    for name in COUNTERS:
        sums[name] = sum(host.counters.get(name, 0) for host in hosts)
    for name in BYTE_COUNTERS:
        sums[name.replace("bytes", "mib")] = sum(h.counters.get(name, 0) for h in hosts) / 2**20
    return sums


def stored_mib(hosts: list[coppice.Host]) -> float:
    sizes = subprocess.run(
        ["du", "-sk", *(Path(host.dir) / "store" for host in hosts)], capture_output=True, text=True
    )
    return sum(int(line.split()[0]) for line in sizes.stdout.splitlines()) / 1024


async def kill_and_ask(local: LocalFleet) -> dict[str, Any]:
    async with coppice.aio.connect(local.dir) as fleet:
        victim, *others = await fleet.hosts()
        running = [each for each in await fleet.list() if not each.paused]
        clusters = {each.id: each for each in running if each.host == victim.name}
        activities = [each for each in await fleet.activity() if each.cluster in clusters]
        used = [each for each in activities if each.in_use]
        unused = [each for each in activities if not each.in_use]

        async def answer_time(activity: coppice.Activity, since: float) -> list[float]:
            try:
                result = await clusters[activity.cluster]["m0"].exec(["echo", activity.cluster])
            except coppice.NotFound:
                return []  # The trainer has pruned it.
            assert result.stdout == activity.cluster + "\n"
            return [time.perf_counter() - since]

        killed = time.perf_counter()
        os.kill(victim.pid, signal.SIGKILL)
        if not others:
            await asyncio.sleep(0.2)
            await asyncio.to_thread(local.up)
        at_once = await asyncio.gather(*(answer_time(each, killed) for each in used))
        later = [await answer_time(each, time.perf_counter()) for each in unused]

    def figures(group: list[coppice.Activity], times: list[list[float]]) -> dict[str, float]:
        replay_s = [each.replay_seconds for each in group]
        costs = {
            "replay_cpu_s": round(sum(replay_s), 1),
            "most": round(max(replay_s, default=0), 1),
        }
        return {"n": len(group)} | costs | summary([each for some in times for each in some])

    return {
        "in_use_answered_s": figures(used, at_once),
        "unused_answered_s": figures(unused, later),
    }


def measure(options: argparse.Namespace, rest: list[str], local: LocalFleet) -> dict[str, Any]:
    command = [sys.executable, str(Path(__file__).with_name("training.py")), "--json", *rest]
    command += [f"--dir={local.dir}", f"--seed={options.seed}", f"--group={options.group}"]
    command += [f"--environment={options.environment}"]
    figures: dict[str, Any] = {}
    with local.connect() as fleet:
        fleet.create(options.environment).pause()  # So that loading it is not counted.
        time.sleep(LOOK_EVERY_S)
        spent = Counter({name: -value for name, value in totals(fleet.hosts()).items()})
        stored = []
        end = time.perf_counter() + (options.kill_at or float("inf"))
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as training:
            try:
                while training.poll() is None and time.perf_counter() < end:
                    stored.append(stored_mib(fleet.hosts()))
                    time.sleep(LOOK_EVERY_S)
                spent.update(totals(fleet.hosts()))
                if options.kill_at:
                    figures = asyncio.run(kill_and_ask(local))
                else:
                    figures = {"rollouts": json.loads(training.communicate()[0])["rollouts"]}
            finally:
                if training.poll() is None:
                    os.killpg(training.pid, signal.SIGKILL)
    spent_figures = {name: round(value, 1) for name, value in spent.items()}
    return {"spent": spent_figures, "stored_mib": summary(stored)} | figures


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("--kill-at", type=float, default=0, metavar="SECONDS")
    parser.set_defaults(overcommit=1, group=4)
    options, rest = parser.parse_known_args()
    with local_fleet(options, options.hosts or 1) as local:
        figures = measure(options, rest, local)
    report(options, figures)


if __name__ == "__main__":
    main()
