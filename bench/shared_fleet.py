"""What users who are within their shares feel while another user floods the fleet.

Each modest user has a live parent. About twice a second it gives that a command, and every tenth
time it forks a few copies instead, has each answer a first command, and prunes them. Every answer
is checked. A quiet phase alternates with each kind of flood, and the phases' samples are pooled:

  spin   a group of stepped copies computes on every machine
  live   live groups that compute wait their turns for room, four forks at a time
  churn  four threads fork a stepped group, give it a command and prune it, as fast as they can

`over_quiet` is the p99 of a flood over that of the quiet phases. With --as-one, everybody has the
same credential, so no shares apply. Use --threads 8 on a machine with cores to spare, so that the
clients and etcd do not compete with the guests.
"""

import argparse
import multiprocessing
import random
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from figures import MISS, command_line, cpu_seconds, local_fleet, milliseconds, note, report

import coppice

FLOODS = "spin", "live", "churn"
FLOODING_THREADS = 4
SETTLES_S = 5
SPIN = "while :; do :; done"
Samples = dict[str, list[float]]


def flood(folder: Path, parent_id: str, kind: str, size: int, stop: Event) -> None:
    """Runs in a process of its own, so that it holds up no other user's Python."""
    with coppice.connect(folder) as fleet, ThreadPoolExecutor(FLOODING_THREADS) as threads:
        parent = fleet.get(parent_id)

        def one_group() -> None:
            if kind == "spin":
                parent.fork(size).exec(SPIN)
            elif kind == "live":
                with parent.fork(max(size // 12, 1), clock="live", wait=3600) as group:
                    group.exec(SPIN, "m0", timeout=10)
            else:
                with parent.fork(size) as group:
                    group.exec("hostname")

        def repeat() -> None:
            with suppress(coppice.ClusterNotFound):
                while True:
                    with suppress(coppice.BudgetExceeded):
                        one_group()

        flooding = [
            threads.submit(repeat) for _ in range(1 if kind == "spin" else FLOODING_THREADS)
        ]
        stop.wait()
        parent.prune(recursive=True)
        for each in flooding:
            each.result()


def work(parent: coppice.Cluster, copies: int, until: float, rng: random.Random) -> Samples:
    samples: Samples = defaultdict(list)

    def timed(name: str, step: Callable[[], Any]) -> Any:
        began = time.perf_counter()
        try:
            result = step()
        except (coppice.Overloaded, coppice.BudgetExceeded):
            return samples[name].append(MISS)
        samples[name].append(time.perf_counter() - began)
        return result

    def usable_fork(word: str) -> coppice.Group:
        group = parent.fork(copies)
        assert [each.stdout for each in group.exec(["echo", word], "m0")] == [f"{word}\n"] * copies
        return group

    while time.monotonic() < until:
        time.sleep(rng.expovariate(2))
        word = f"{rng.getrandbits(32):x}"
        if rng.random() < 0.1:
            if group := timed("fork", lambda: usable_fork(word)):
                group.prune()
        else:
            done = timed("command", lambda: parent["m1"].exec(f"ls /etc >/dev/null; echo {word}"))
            assert done.stdout == f"{word}\n"
    return samples


def measure(options: argparse.Namespace, stack: ExitStack) -> dict[str, Any]:
    local = stack.enter_context(local_fleet(options, options.hosts or 1))
    credentials = Path(stack.enter_context(tempfile.TemporaryDirectory()))

    def add_user(name: str) -> Path:
        if options.as_one:
            return local.dir
        local.json("user", "add", name, f"--out={credentials / name}")
        return credentials / name

    fleets = [
        stack.enter_context(coppice.connect(add_user(f"modest{n}")))
        for n in range(options.users - 1)
    ]
    parents = [fleet.create(options.environment) for fleet in fleets]
    flooder = stack.enter_context(coppice.connect(flooders_folder := add_user("flooder")))
    root = flooder.create(options.environment, "stepped")
    hosts = flooder.hosts()
    rng = random.Random(options.seed)
    threads = stack.enter_context(ThreadPoolExecutor(len(parents)))

    def let_them_work(seconds: float) -> list[Samples]:
        until = time.monotonic() + seconds
        rngs = [random.Random(rng.random()) for _ in parents]
        return list(
            threads.map(lambda *it: work(it[0], options.copies, until, it[1]), parents, rngs)
        )

    processes = multiprocessing.get_context("spawn")
    samples: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    cores: dict[str, float] = defaultdict(float)
    for phase in ["quiet", *options.floods] * options.rounds:
        with ExitStack() as flooding:
            if phase != "quiet":
                stop = processes.Event()
                arguments = flooders_folder, root.fork(1)[0].id, phase, options.group, stop
                (process := processes.Process(target=flood, args=arguments)).start()
                flooding.callback(process.join)
                flooding.callback(stop.set)
            let_them_work(SETTLES_S)
            began, cpu_before = time.monotonic(), cpu_seconds(hosts)
            for each in let_them_work(options.seconds):
                for name, seconds in each.items():
                    samples[phase][name] += seconds
            used = (cpu_seconds(hosts) - cpu_before) / (time.monotonic() - began)
            cores[phase] += used / options.rounds
        assert phase == "quiet" or process.exitcode == 0
        note(f"{phase}: the hosts used {used:.1f} cores")

    figures: dict[str, Any] = {"host_cores": {name: round(n, 1) for name, n in cores.items()}}
    for name in "command", "fork":
        for phase, by_name in samples.items():
            figure = figures[f"{name}_ms_{phase}"] = milliseconds(by_name[name])
            figure["over_quiet"] = round(figure["p99"] / figures[f"{name}_ms_quiet"]["p99"], 2)
    return figures


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(environment="minimal", overcommit=1)
    parser.add_argument("--users", type=int, default=10, help="with the one who floods")
    parser.add_argument("--copies", type=int, default=4, help="in a modest user's fork")
    parser.add_argument("--floods", nargs="+", choices=FLOODS, default=FLOODS)
    parser.add_argument("--seconds", type=float, default=30, help="of each phase")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--as-one", action="store_true", help="give everybody one credential")
    options = parser.parse_args()
    with ExitStack() as stack:
        report(options, measure(options, stack))


if __name__ == "__main__":
    main()
