"""A fleet's slowest forks and commands, on one machine, with every answer checked.

  swarm     the load of training.py: ready, usable, the first `docker node ls`, commands and pace
  far       one running parent, forked again and again onto other hosts that are saturated
  aged      a tree that ages quickly: each generation's first commands, faults and reads from peers
  ready     forks of 48 tiny guests on 30 hosts that are nearly full

pinned_fleet.py starts the hosts, and steps.py says where the time went. The summary comes last.
Loads are sized to the cores that this may use, so fix those with `taskset`.
To measure another commit, run this file with that build's bin/python. Builds up to 207145a log no
steps, so they give only the summary.
"""

import argparse
import asyncio
import json
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import figures
import pinned_fleet
import steps
from figures import MISS, milliseconds, note, summary
from pinned_fleet import PinnedFleet
from rollout import Command, Operator, SwarmState
from tally import Tally

import coppice

Figures = dict[str, Any]

# The engine's threads that run guests. They also do whatever a guest's page fault needs.
GUEST_THREADS = "cpu engine/guests"
ROLLOUTS_AN_HOUR_A_CORE = 160
FAR_EVERY_S = 6
# About what a winner of training.py has done by the time that it is forked.
GENERATION_COMMANDS, GENERATION_IDLES_S = 35, 60
TINY_ROLLOUT_S = 4, 10  # A cluster that is left alone for longer no longer counts as in use.
# A spare core keeps a host's overhead, which dwarfs such guests, out of its admission.
TINY_HOSTS = {"hosts": 30, "threads": 1, "spare_cores": 1, "memory": "768MiB", "overcommit": 0.3}
TINY_WORK = "systemd-run sh -c 'while sleep 0.5; do :; done'"
TINY_SETTLES_S = 10
TINY_WARM_UP_S = 10
TINY_PARENTS = 8
TINY_PRUNES_A_GROUP = 6


@contextmanager
def metered(fleet: PinnedFleet, measured: Figures) -> Iterator[None]:
    """Adds to `measured` what the hosts and etcd used meanwhile."""
    before, idle_before, began = fleet.read_meters(), fleet.idle_seconds(), time.monotonic()
    yield
    idle = (fleet.idle_seconds() - idle_before) / (time.monotonic() - began) / len(fleet.cores)
    used: Counter[str] = Counter()
    for name, meters in fleet.read_meters().items():
        used += meters - before[name]
    hosts_ms = used["cpu daemon"] + used["cpu engine"]
    for process in "cpu daemon", "cpu engine":
        named_ms = sum(ms for name, ms in used.items() if name.startswith(process + "/"))
        used[f"{process}/ended"] = used[process] - named_ms
    threads = [(name[4:], ms) for name, ms in used.most_common() if "/" in name]
    measured["cpu_s_by_thread"] = {name: round(ms / 1000, 1) for name, ms in threads[:8]}
    measured["cpu_s"] = {
        "guest_threads": round(used[GUEST_THREADS] / 1000, 1),
        "outside": round((hosts_ms - used[GUEST_THREADS]) / 1000, 1),
        "outside_share": round(1 - used[GUEST_THREADS] / hosts_ms, 3),
        "daemons": round(used["cpu daemon"] / 1000, 1),
        "etcd": round(used["etcd_cpu_ms"] / 1000, 1),
        "cores_busy": round(1 - idle, 2),
    }
    measured["between_hosts_mb"] = {"all": round(used["peer_call_bytes"] / 1e6, 1)} | {
        name.removesuffix("_sent_bytes"): round(count / 1e6, 1)
        for name, count in used.items()
        if name.endswith("_sent_bytes")
    }
    counted = "transactions", "reads", "page_faults", "peer_waits", "moves_out", "moves_failed"
    measured["counts"] = {name: used[name] for name in counted}


def swarm(options: argparse.Namespace, fleet: PinnedFleet, measured: Figures) -> None:
    options.rate = options.rate or ROLLOUTS_AN_HOUR_A_CORE * len(fleet.cores)
    options.group = options.group or min(48, max(6, len(fleet.cores) * 6 // 7))
    saved = fleet.logs / "tally.json"
    command = [sys.executable, str(Path(__file__).with_name("training.py")), f"--dir={fleet.dir}"]
    command += [f"--{name}={getattr(options, name)}" for name in "rate group seconds seed".split()]
    command += [f"--environment={options.environment}", f"--tally={saved}"]
    command += "--linger=15 --wait=30 --commands 12 30 --parents=4".split()
    with metered(fleet, measured):
        subprocess.run(command + options.training_options.split(), stdout=subprocess.DEVNULL)
    tally = Tally()
    tally.add(json.loads(saved.read_text())["samples"])
    shown = "rollouts good hosts_a_group guest_pace pace_spread_in_a_group generator_lag_ms"
    shown += " wait_ms ready_ms usable_ms node_list_ms command_ms"
    every_figure = tally.figures()
    measured |= {name: every_figure[name] for name in shown.split()}
    measured["wrong_answers"] = measured["rollouts"]["wrong_answers"]


def check(command: Command, result: coppice.Result) -> None:
    assert result.ok and command.accepts(result.stdout), f"wrong answer to {command}: {result}"
    command.remember(result.stdout.strip())


def far(options: argparse.Namespace, fleet: PinnedFleet, measured: Figures) -> None:
    rng, (home, *others) = random.Random(options.seed), fleet.names
    base = fleet.client.create(options.environment, host=home, idle=1)
    [parent] = base.fork(1, hosts=[home], reseed=True, idle=1000)
    operator = Operator(SwarmState(), rng)
    for command in operator.commands(25):
        check(command, parent[command.machine].exec(command.script, timeout=600))
    if not options.quiet_hosts:
        spinners = base.fork(options.threads * len(fleet.names), hosts=fleet.names, idle=1000)
        spinners.exec("docker node ls; systemd-run sh -c 'while :; do :; done'", machine="m0")
    if options.stopped:
        parent.protect()
        parent.pause()

    times: dict[str, list[float]] = {"ready": [], "usable": [], "node_list": []}
    with metered(fleet, measured):
        for _ in range(max(1, round(options.seconds / FAR_EVERY_S))):
            for _ in range(3):
                if not options.stopped:
                    parent["m4"].exec("true").check()
                time.sleep(FAR_EVERY_S / 3)
            token, listing = f"{rng.getrandbits(64):x}", operator.list_nodes()
            began = time.perf_counter()
            group = parent.fork(options.group or 2 * len(others), clock="live", hosts=others)
            times["ready"].append(time.perf_counter() - began)
            assert {result.stdout for result in group.exec(["/bin/echo", token])} == {token + "\n"}
            times["usable"].append(time.perf_counter() - began)
            for result in group.exec(listing.script, machine=listing.machine):
                check(listing, result)
            times["node_list"].append(time.perf_counter() - began)
            group.prune()
    measured["first_fork_ms"] = {name: round(1000 * each[0]) for name, each in times.items()}
    measured |= {f"{name}_ms": milliseconds(each) for name, each in times.items()}


def aged(options: argparse.Namespace, fleet: PinnedFleet, measured: Figures) -> None:
    """Each winner is run flat out through its rollout, and then forked onto half of the hosts."""
    rng = random.Random(options.seed)
    parent = fleet.client.create(options.environment, host=fleet.names[0])
    operator = Operator(SwarmState(), rng)
    by_generation: dict[str, list[int]] = defaultdict(list)

    def counters_of(name: str) -> Counter[str]:
        return Counter(next(host.counters for host in fleet.client.hosts() if host.name == name))

    for _ in range(options.generations):
        for command in operator.commands(GENERATION_COMMANDS):
            check(command, parent[command.machine].exec(command.script, timeout=600))
            parent.advance(1)
        parent.advance(GENERATION_IDLES_S)
        others = [name for name in fleet.names if name != parent.host]
        hosts = rng.sample(others, (len(others) + 2) // 2)
        token, listing = f"{rng.getrandbits(64):x}", operator.list_nodes()

        began = time.perf_counter()
        group = parent.fork(options.group or 4 * len(hosts), hosts=hosts)
        assert {result.stdout for result in group.exec(["/bin/echo", token])} == {token + "\n"}
        by_generation["usable_ms"].append(round(1000 * (time.perf_counter() - began)))
        winner = rng.choice(list(group))
        before, began = counters_of(winner.host), time.perf_counter()
        check(listing, winner[listing.machine].exec(listing.script))
        by_generation["node_list_ms"].append(round(1000 * (time.perf_counter() - began)))
        used = counters_of(winner.host) - before
        for name in "page_faults", "peer_waits":
            by_generation[name].append(used[name])

        group.keep([winner])
        parent.prune(force=True)
        parent = winner
    measured |= {f"{name}_by_generation": each for name, each in by_generation.items()}


def ready(options: argparse.Namespace, fleet: PinnedFleet, measured: Figures) -> None:
    """Each guest does a little steady work, so that hosts fill up and refuse as with Swarms."""
    rng, size = random.Random(options.seed), options.group or 48
    base = fleet.client.create(options.environment)
    base.exec(TINY_WORK)[0].check()
    time.sleep(TINY_SETTLES_S)
    parents = base.fork(TINY_PARENTS, hosts=fleet.names[:TINY_PARENTS])
    firsts = [parent.fork(2, hosts=[parent.host]) for parent in parents]
    time.sleep(TINY_ROLLOUT_S[0])  # So that each host learns what this family's forks cost.
    for group in firsts:
        group.prune()
    hosts = [host for host in fleet.client.hosts() if not host.drained]
    capacity = sum(host.counters["claimable_millicores"] for host in hosts)
    measured["cores_each"] = round(base.status().activity.account.background_cores, 4)
    measured["room_for"] = round(capacity / 1000 / measured["cores_each"])
    mean_s = sum(TINY_ROLLOUT_S) / 2
    options.rate = options.rate or round(options.fullness * measured["room_for"] * 3600 / mean_s)
    tally = Tally()

    async def rollouts(part: coppice.aio.Group) -> None:
        await asyncio.sleep(rng.uniform(*TINY_ROLLOUT_S))
        token = f"{rng.getrandbits(64):x}"
        assert {result.stdout for result in await part.exec(["/bin/echo", token])} == {token + "\n"}
        await part.prune()

    async def step(client: coppice.aio.Fleet, parent: coppice.aio.Cluster, due: float) -> None:
        await asyncio.sleep(due)
        began = time.perf_counter()
        try:
            group = await parent.fork(size, wait=options.wait)
        except coppice.Error as error:
            note(f"missed: {error}")
            return tally.note("ready", MISS)
        if due > TINY_WARM_UP_S:
            tally.note("ready", time.perf_counter() - began - group.cut.waited)
            tally.note("wait", group.cut.waited)
            tally.note("hosts", len({cluster.host for cluster in group}))
        parts = [list(group)[i::TINY_PRUNES_A_GROUP] for i in range(TINY_PRUNES_A_GROUP)]
        await asyncio.gather(*(rollouts(client.group(part)) for part in parts if part))

    async def offer() -> None:
        async with coppice.aio.connect(fleet.dir) as client:
            handles = [await client.get(parent.id) for parent in parents]
            count = round(options.seconds * options.rate / 3600 / size)
            plan = [(rng.choice(handles), rng.uniform(0, options.seconds)) for _ in range(count)]
            await asyncio.gather(*(step(client, parent, due) for parent, due in plan))

    with metered(fleet, measured):
        asyncio.run(offer())
    measured["hosts_a_group"] = summary(tally.values("hosts"))
    measured["forks_that_waited"] = sum(seconds > 0 for seconds in tally.values("wait"))
    measured |= {f"{name}_ms": milliseconds(tally.values(name)) for name in ("wait", "ready")}


MODES: dict[str, tuple[Callable[[argparse.Namespace, PinnedFleet, Figures], None], Figures]] = {
    "swarm": (swarm, {"seconds": 180}),
    "far": (far, {"seconds": 54, "overcommit": 100}),
    "aged": (aged, {"overcommit": 100}),
    "ready": (ready, {"seconds": 60} | TINY_HOSTS),
}


def parse_command_line() -> argparse.Namespace:
    parser = figures.command_line(__doc__)
    pinned_fleet.add_options(parser)
    parser.add_argument("mode", choices=MODES)
    parser.add_argument("--seconds", type=float, help="of load")
    parser.add_argument("--rate", type=float, help="rollouts offered an hour")
    parser.add_argument("--training-options", default="", help="swarm: more for training.py")
    parser.add_argument("--stopped", action="store_true", help="far: keep and pause the parent")
    parser.add_argument("--quiet-hosts", action="store_true", help="far: no spinning guests")
    parser.add_argument("--generations", type=int, default=24, help="aged: 24 are 40 minutes")
    parser.add_argument("--wait", type=float, default=10, help="ready: seconds to wait for room")
    parser.add_argument("--fullness", type=float, default=0.7, help="ready: on average")
    parser.add_argument("--no-steps", action="store_true", help="print only the summary")
    parser.set_defaults(group=None, threads=2, memory="6GiB", overcommit=1)
    parser.set_defaults(**MODES[parser.parse_args().mode][1])
    options = parser.parse_args()
    if options.dir:
        parser.error("this starts a fleet of its own. For a real one, use training.py")
    return options


def main() -> int:
    options = parse_command_line()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the hosts are stopped.
    measured: Figures = {}
    with ExitStack() as stack:
        if options.mode == "ready":
            options.environment = stack.enter_context(tempfile.TemporaryDirectory())
            Path(options.environment, "environment.toml").write_text('memory = "256MiB"\n')
        fleet = stack.enter_context(pinned_fleet.start(options))
        fleet.warm_up(options.environment)
        began = time.time()
        MODES[options.mode][0](options, fleet, measured)
        if not (options.no_steps or options.json):
            steps.explain((fleet.logs / f"{name}.log" for name in fleet.names), began)
    figures.report(options, measured)
    return 1 if measured.get("wrong_answers") else 0


if __name__ == "__main__":
    sys.exit(main())
