"""Times forks at the client, one after another, and checks that each copy is of the latest state.

  idle         of a running cluster that has nothing to do
  loaded       of the same, on a host that also runs training.py's light load at --rate
  storm        of one whose machines all rewrite memory as fast as they can. Unless --paused, the
               last group is still storming while the next is forked
  bursts       the same, but each machine rewrites --burst-mib once after every --quiet-ms
  spilling     of an idle one, by turns alone and beside a hog that spills; use --memory 4GiB
  far          of one that is --dirty-mib from its environment, over --spread hosts; "fresh" forks
               are the first since all of that was written anew, and "again" are the rest
  commands     of one copy, and an operator's command in it, on each kind of clock
  round-trip   of one copy, and then --forks shell commands in it, which echo a new word
  generations  of a first generation and a 500th, alternately, with a command in each
  recovery     how soon one cluster answers after kill -9 of its host, and how soon 60 do
"""

import argparse
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from figures import (
    MISS,
    Traffic,
    command_line,
    fleet_folder,
    local_fleet,
    milliseconds,
    note,
    peak_resident_mib,
    report,
    summary,
)

import coppice
from coppice.local import BUILD


@dataclass
class Setting:
    options: argparse.Namespace
    hosts: list[str]
    traffic: Traffic | None  # If there are several.
    callers: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(512))

    def spread(self, parent: coppice.Cluster) -> list[str]:
        """The parent's host and some others, or none if placement is left to the fleet."""
        if not self.options.spread:
            return []
        others = [name for name in self.hosts if name != parent.host]
        return [parent.host, *random.sample(others, self.options.spread - 1)]


def echo(cluster: coppice.Cluster, token: str) -> list[str]:
    return [result.check().stdout for result in cluster.exec(["/bin/echo", token])]


@dataclass
class ForkTimes:
    """Seconds from asking for a fork until it is ready, and until it is usable."""

    setting: Setting
    sent_mib: list[float] = field(default_factory=list)
    hosts: list[float] = field(default_factory=list)
    ready: list[float] = field(default_factory=list)
    usable: list[float] = field(default_factory=list)
    pause: list[float] = field(default_factory=list)
    command: list[float] = field(default_factory=list)
    prune: list[float] = field(default_factory=list)

    def measure(self, parent: coppice.Cluster, verify: str | None = None) -> None:
        options = self.setting.options
        sampled = (len(self.ready) + 1) % options.usable_every == 0
        checked = sampled or not options.paused
        machine, mark = random.choice(parent.machines), f"{random.getrandbits(64):x}"
        if checked:
            began = time.perf_counter()
            machine.exec(f"echo {mark} > /run/mark").check()
            self.command.append(time.perf_counter() - began)
        else:
            time.sleep(random.expovariate(50))  # So that the parent has written something.

        if self.setting.traffic:
            self.setting.traffic.mib_since_last()
        began = time.perf_counter()
        if not (group := self.fork(parent)):
            return

        if sampled and not options.paused:
            tokens = [f"{mark}-{index}" for index in range(len(group))]
            echoes = list(self.setting.callers.map(echo, group, tokens))
            self.usable.append(time.perf_counter() - began)
            assert echoes == [[token + "\n"] * len(parent.machines) for token in tokens]
        witness = random.choice(group)
        if checked:
            if options.paused:
                witness.resume()
            assert witness[machine].read("/run/mark").decode() == mark + "\n"
        if self.setting.traffic:
            self.sent_mib.append(self.setting.traffic.mib_since_last())
        if verify:
            witness.exec(verify, random.choice(parent.machines).name)[0].check()
        self.prune_group(group)

    def fork(self, parent: coppice.Cluster) -> coppice.Group | None:
        options, hosts = self.setting.options, self.setting.spread(parent)
        began = time.perf_counter()
        try:
            group = parent.fork(options.group, paused=options.paused, hosts=hosts)
        except coppice.Error as error:
            note(f"missed: {error}")
            self.ready.append(MISS)
            self.usable.append(MISS)
            return None
        self.ready.append(time.perf_counter() - began)
        self.pause.append(group.cut.parent_pause)
        self.hosts.append(len({cluster.host for cluster in group}))
        return group

    def prune_group(self, group: coppice.Group) -> None:
        began = time.perf_counter()
        group.prune()
        self.prune.append(time.perf_counter() - began)
        if len(self.ready) % 100 == 0:
            note(f"{len(self.ready)} forks")

    def figures(self, prefix: str = "") -> dict[str, Any]:
        names = "command", "prune", "pause", "usable", "ready"
        times = {f"{prefix}{name}_ms": milliseconds(getattr(self, name)) for name in names}
        if not self.setting.traffic:
            return times
        sent = {f"{prefix}hosts": summary(self.hosts), f"{prefix}sent_mib": summary(self.sent_mib)}
        return sent | times


def idle(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    options = setting.options
    times = ForkTimes(setting)
    for _ in range(options.forks):
        times.measure(parent)
    each = [round(1000 * seconds, 1) for seconds in sorted(times.ready)]
    return {"ready_ms_each": each} | times.figures()


def loaded(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    options = setting.options
    seconds = options.warm_up + options.forks * options.gap
    load = {"dir": options.dir, "rate": options.rate, "seconds": seconds, "seed": options.seed}
    load |= {"environment": options.environment, "group": 8, "wait": 30, "linger": 30}
    command = [sys.executable, str(Path(__file__).with_name("training.py")), "--json"]
    command += [f"--{name}={value}" for name, value in load.items()]
    times = ForkTimes(setting)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as training:
        first_due = time.monotonic() + options.warm_up
        for count in range(options.forks):
            time.sleep(max(first_due + count * options.gap - time.monotonic(), 0))
            times.measure(parent)
        trained = json.loads(training.communicate()[0])
    return {"load_rollouts": trained["rollouts"]} | times.figures()


def round_trip(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    figures = {}
    clocks: list[coppice.arguments.Clock] = ["live", "stepped"]
    for clock in clocks:
        [child] = parent.fork(1, clock=clock)
        seconds = []
        for _ in range(setting.options.forks):
            time.sleep(random.expovariate(100))
            machine, word = random.choice(child.machines), f"{random.getrandbits(64):x}"
            began = time.perf_counter()
            assert machine.exec(f"echo {word}").check().stdout == word + "\n"
            seconds.append(time.perf_counter() - began)
        child.prune()
        figures[f"{clock}_round_trip_ms"] = milliseconds(seconds)
    return figures


def far(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    options = setting.options
    for machine in parent.machines:
        machine.upload(BUILD / "test/probe", "/usr/local/bin/probe")
    fresh, again = ForkTimes(setting), ForkTimes(setting)
    for count in range(options.forks):
        if is_fresh := count % options.fresh_every == 0:
            note(f"writing {options.dirty_mib} MiB")
            seed = f"$(({random.getrandbits(60)} + $(hostname | cksum | cut -d' ' -f1)))"
            noise = f"/dev/shm/noise {options.dirty_mib // len(parent.machines)} {seed}"
            assert all(result.check() for result in parent.exec(f"probe write {noise}"))
        (fresh if is_fresh else again).measure(
            parent, f"probe verify {noise}" if is_fresh else None
        )
    ready = {"ready_ms": milliseconds(fresh.ready + again.ready)}
    return fresh.figures("fresh_") | again.figures("again_") | ready


def storm(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    options = setting.options
    for machine in parent.machines:
        machine.upload(BUILD / "test/probe", "/usr/local/bin/probe")
    command = f"probe memory {options.storm_mib}"
    if options.scenario == "bursts":
        command = f"probe bursts {options.burst_mib} {options.quiet_ms}"
    note(f"starting `{command}` on each machine")
    assert all(result.check() for result in parent.exec(command))
    if options.paused:
        return idle(setting, parent)

    # A command can wait for a guest to rewrite all of its memory, so most forks run none. The
    # parent's clock shows that none of their cuts is older than the last.
    times = ForkTimes(setting)
    running = parent.fork(options.group)
    for count in range(1, options.forks + 1):
        time.sleep(random.expovariate(1 / options.gap))
        if count % options.usable_every == 0:
            times.measure(parent)
        elif group := times.fork(parent):
            assert group.cut.moment.instant_ns >= running.cut.moment.instant_ns
            times.prune_group(running)
            running = group
    return times.figures()


def spilling(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    options = setting.options
    [hog] = parent.fork(1)
    for machine in hog.machines:
        machine.upload(BUILD / "test/probe", "/usr/local/bin/probe")
        seed = random.getrandbits(60)
        write = f"probe write /dev/shm/noise 1500 $(({seed} + $(date +%s)))"
        machine.exec(f"while {write}; do :; done </dev/null >/dev/null 2>&1 &").check()

    def saved_mib() -> float:
        return sum(host.counters["saved_pages"] for host in fleet.hosts()) / 256

    quiet, busy = ForkTimes(setting), ForkTimes(setting)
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


def commands(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    expected = {"docker node ls": "Leader", "docker run --rm web:1 true": ""}
    figures = {}
    clocks: list[coppice.arguments.Clock] = ["live", "stepped"]
    for (command, answer), clock in itertools.product(expected.items(), clocks):
        seconds = []
        for _ in range(setting.options.forks):
            [child] = parent.fork(1, clock=clock)
            began = time.perf_counter()
            assert answer in child["m0"].exec(command).check().stdout
            seconds.append(time.perf_counter() - began)
            child.prune()
        figures[f"{command}, {clock}_ms"] = milliseconds(seconds)
    return figures


def generations(setting: Setting, parent: coppice.Cluster) -> dict[str, Any]:
    options = setting.options
    [last] = parent.fork(1)
    while last.generation < options.generations:
        random.choice(last.machines).exec("head -c 64K /dev/urandom >> /root/line").check()
        [child] = last.fork(1)
        last.prune()
        last = child
    [first] = parent.fork(1)
    parent.prune()
    early, late = ForkTimes(setting), ForkTimes(setting)
    for _ in range(options.forks):
        early.measure(first)
        late.measure(last)
    return early.figures("gen_1_") | late.figures(f"gen_{last.generation}_")


def recovery(options: argparse.Namespace) -> dict[str, Any]:
    times: dict[str, list[float]] = {"serving": [], "one_cluster": [], "all_clusters": []}
    with local_fleet(options) as local, local.connect() as fleet:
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
    scenarios = {
        "idle": idle,
        "loaded": loaded,
        "storm": storm,
        "bursts": storm,
        "far": far,
        "spilling": spilling,
        "commands": commands,
        "round-trip": round_trip,
        "generations": generations,
    }
    parser = command_line(__doc__)
    parser.add_argument("scenario", nargs="?", default="idle", choices=[*scenarios, "recovery"])
    parser.add_argument("--forks", type=int, default=1000)
    parser.add_argument("--usable-every", type=int, default=1, help="time usable on every Nth fork")
    parser.add_argument("--paused", action="store_true", help="run one copy of every Nth fork only")
    parser.add_argument("--gap", type=float, default=0.5, help="seconds, in `loaded` and `storm`")
    parser.add_argument("--rate", type=float, default=2200, help="of the load, in rollouts an hour")
    parser.add_argument("--warm-up", type=float, default=120, help="seconds of load before a fork")
    parser.add_argument("--spread", type=int, help="share each group among this many hosts")
    parser.add_argument("--dirty-mib", type=int, default=1024)
    parser.add_argument("--fresh-every", type=int, default=10, help="forks between writings")
    parser.add_argument("--storm-mib", type=int, default=2048)
    parser.add_argument("--burst-mib", type=int, default=256)
    parser.add_argument("--quiet-ms", type=int, default=20, help="guest time between bursts")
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
        names = [host.name for host in fleet.hosts() if host.serving and not host.drained]
        parent = fleet.create(options.environment, progress=note)
        setting = Setting(options, names, Traffic(fleet) if len(names) > 1 else None)
        figures = scenarios[options.scenario](setting, parent)
        parent.prune(recursive=True, missing_ok=True)
        figures = {"peak_resident_mib": peak_resident_mib(fleet.hosts()), **figures}
    report(options, figures)


if __name__ == "__main__":
    main()
