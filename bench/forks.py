"""Times forks at the client, one after another, and checks that each copy is of the latest state.

  idle         of a running cluster that has nothing to do
  storm        of one whose machines all rewrite memory as fast as they can
  spilling     of an idle one, by turns alone and beside a hog that spills; use --memory 4GiB
  generations  of a first generation and a 500th, alternately, with a command in each
  recovery     how soon one cluster answers after kill -9 of its host, and how soon 60 do
"""

import argparse
import os
import random
import signal
import time
from dataclasses import dataclass, field
from typing import Any

from figures import MISS, command_line, fleet_folder, milliseconds, note, peak_resident_mib, report

import coppice
from coppice.local import BUILD, LocalFleet


@dataclass
class ForkTimes:
    """Seconds from asking for a fork until it is ready, and until it is usable."""

    options: argparse.Namespace
    ready: list[float] = field(default_factory=list)
    usable: list[float] = field(default_factory=list)
    pause: list[float] = field(default_factory=list)
    command: list[float] = field(default_factory=list)
    prune: list[float] = field(default_factory=list)

    def measure(self, parent: coppice.Cluster) -> None:
        machine, mark = random.choice(parent.machines), f"{random.getrandbits(64):x}"
        began = time.perf_counter()
        machine.exec(f"echo {mark} > /run/mark").check()
        self.command.append(time.perf_counter() - began)

        began = time.perf_counter()
        try:
            group = parent.fork(self.options.group)
        except coppice.Error as error:
            note(f"missed: {error}")
            self.ready.append(MISS)
            self.usable.append(MISS)
            return
        self.ready.append(time.perf_counter() - began)
        self.pause.append(group.cut.parent_pause)

        if len(self.ready) % self.options.usable_every == 0:
            results = group.exec(["/bin/true"])
            self.usable.append(time.perf_counter() - began)
            assert len(results) == len(group) * len(parent.machines)
            assert all(result.check() for result in results)
        assert random.choice(group)[machine].read("/run/mark").decode() == mark + "\n"

        began = time.perf_counter()
        group.prune()
        self.prune.append(time.perf_counter() - began)
        if len(self.ready) % 100 == 0:
            note(f"{len(self.ready)} forks")

    def figures(self, prefix: str = "") -> dict[str, Any]:
        names = "command", "prune", "pause", "usable", "ready"
        return {f"{prefix}{name}_ms": milliseconds(getattr(self, name)) for name in names}


def idle(options: argparse.Namespace, parent: coppice.Cluster) -> dict[str, Any]:
    times = ForkTimes(options)
    for _ in range(options.forks):
        times.measure(parent)
    return times.figures()


def storm(options: argparse.Namespace, parent: coppice.Cluster) -> dict[str, Any]:
    for machine in parent.machines:
        machine.upload(BUILD / "test/probe", "/usr/local/bin/probe")
    note(f"dirtying {options.storm_mib} MiB on each machine")
    assert all(result.check() for result in parent.exec(f"probe memory {options.storm_mib}"))
    return idle(options, parent)


def spilling(options: argparse.Namespace, parent: coppice.Cluster) -> dict[str, Any]:
    [hog] = parent.fork(1)
    for machine in hog.machines:
        machine.upload(BUILD / "test/probe", "/usr/local/bin/probe")
        seed = random.getrandbits(60)
        write = f"probe write /dev/shm/noise 1500 $(({seed} + $(date +%s)))"
        machine.exec(f"while {write}; do :; done </dev/null >/dev/null 2>&1 &").check()

    def saved_mib() -> float:
        return sum(host.counters["saved_pages"] for host in fleet.hosts()) / 256

    quiet, busy = ForkTimes(options), ForkTimes(options)
    rates = []
    with coppice.connect(options.dir) as fleet:
        while len(busy.ready) < options.forks:
            before = saved_mib()
            while saved_mib() == before:
                time.sleep(0.1)
            before, began = saved_mib(), time.perf_counter()
            for _ in range(100):
                busy.measure(parent)
            rates.append(round((saved_mib() - before) / (time.perf_counter() - began)))
            hog.pause()
            while (now := saved_mib()) > before + 10:
                before = now
                time.sleep(1)
            for _ in range(100):
                quiet.measure(parent)
            hog.resume()
    return {"spilled_mib_a_second": rates} | quiet.figures("quiet_") | busy.figures("spilling_")


def generations(options: argparse.Namespace, parent: coppice.Cluster) -> dict[str, Any]:
    [last] = parent.fork(1)
    while last.generation < options.generations:
        random.choice(last.machines).exec("head -c 64K /dev/urandom >> /root/line").check()
        [child] = last.fork(1)
        last.prune()
        last = child
    [first] = parent.fork(1)
    parent.prune()
    early, late = ForkTimes(options), ForkTimes(options)
    for _ in range(options.forks):
        early.measure(first)
        late.measure(last)
    return early.figures("gen_1_") | late.figures(f"gen_{last.generation}_")


def recovery(options: argparse.Namespace) -> dict[str, Any]:
    times: dict[str, list[float]] = {"serving": [], "one_cluster": [], "all_clusters": []}
    with LocalFleet(options.memory, threads=options.threads) as local, local.connect() as fleet:
        base = fleet.create(options.environment, progress=note)
        for _ in range(options.crashes):
            group = base.fork(options.clusters, reseed=True)
            write = "head -c 1M /dev/urandom | tee /root/data | md5sum"
            sums = [r.check().stdout for r in group.exec(write, machine="m0")]
            time.sleep(options.age)

            began = time.perf_counter()
            os.kill(fleet.hosts()[0].pid, signal.SIGKILL)
            local.up()
            times["serving"].append(time.perf_counter() - began)
            assert group[-1]["m0"].exec("md5sum < /root/data").stdout == sums[-1]
            times["one_cluster"].append(time.perf_counter() - began)
            assert [r.stdout for r in group.exec("md5sum < /root/data", machine="m0")] == sums
            times["all_clusters"].append(time.perf_counter() - began)
            group.prune()
    return {f"{name}_ms": milliseconds(seconds) for name, seconds in times.items()}


def main() -> None:
    scenarios = {"idle": idle, "storm": storm, "spilling": spilling, "generations": generations}
    parser = command_line(__doc__)
    parser.add_argument("scenario", nargs="?", default="idle", choices=[*scenarios, "recovery"])
    parser.add_argument("--forks", type=int, default=1000)
    parser.add_argument("--usable-every", type=int, default=1, help="time usable on every Nth fork")
    parser.add_argument("--storm-mib", type=int, default=2048)
    parser.add_argument("--generations", type=int, default=500)
    parser.add_argument("--clusters", type=int, default=60, help="how many to recover")
    parser.add_argument("--crashes", type=int, default=3)
    parser.add_argument(
        "--age", type=float, default=10, help="seconds that they run before a crash"
    )
    options = parser.parse_args()
    random.seed(options.seed)

    if options.scenario == "recovery":
        return report(options, recovery(options))
    with fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        options.dir = str(folder)
        parent = fleet.create(options.environment, progress=note)
        figures = scenarios[options.scenario](options, parent)
        parent.prune(recursive=True, missing_ok=True)
        figures = {"peak_resident_mib": peak_resident_mib(fleet.hosts()), **figures}
    report(options, figures)


if __name__ == "__main__":
    main()
