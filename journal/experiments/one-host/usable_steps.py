"""Forks as `bench/forks.py idle` does, and says when each step ended, in ms from the client's call,
and how many core-ms each process and kind of thread used until the group was usable."""

import os
import re
import statistics
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import coppice

sys.path.insert(0, str(Path(__file__).parents[3] / "bench"))
import figures  # noqa: E402


def core_ms(processes: list[tuple[str, int]]) -> Counter[str]:
    used: Counter[str] = Counter()
    for name, pid in processes:
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                kind = re.sub(r"\W|\d", "", (task / "comm").read_text()) if name == "engine" else ""
                used[f"{name}:{kind}"] += int((task / "schedstat").read_text().split()[0]) // 1000
    return used


def members_of_etcd(folder: Path) -> list[int]:
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            words = path.read_text().split("\0")
            if words[0].endswith("etcd") and str(folder) in " ".join(words):
                pids.append(int(path.parent.name))
    return pids


def echo(cluster: coppice.Cluster) -> tuple[float, float]:
    began = time.perf_counter()
    assert {each.stdout for each in cluster.exec(["/bin/echo", cluster.id])} == {cluster.id + "\n"}
    return began, time.perf_counter()


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--forks", type=int, default=50)
    options = parser.parse_args()
    callers, samples = ThreadPoolExecutor(512), defaultdict(list)
    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        parent, [host] = fleet.create(options.environment), fleet.hosts()
        processes = [("client", os.getpid()), ("daemon", host.pid), ("engine", host.engine_pid)]
        processes += [("etcd", pid) for pid in members_of_etcd(folder)]
        for count in range(options.forks):
            began = time.perf_counter()
            parent.machines[count % len(parent.machines)].exec(f"echo {count} > /run/mark").check()
            samples["one_command"].append(1000 * (time.perf_counter() - began))
            before, began = core_ms(processes), time.perf_counter()
            group = parent.fork(options.group)
            ready = time.perf_counter()
            called, answered = map(sorted, zip(*callers.map(echo, group)))
            steps = {"ready": ready, "last_call": called[-1], "first_answer": answered[0]}
            steps |= {"half": answered[len(group) // 2], "usable": answered[-1]}
            for name, at in steps.items():
                samples[name].append(1000 * (at - began))
            for name, microseconds in (core_ms(processes) - before).items():
                samples[name].append(microseconds / 1000)
            group.prune()
    print(*(f"{name} {statistics.median(each):.1f}" for name, each in samples.items()), sep="  ")


if __name__ == "__main__":
    main()
