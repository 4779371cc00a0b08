"""Whether one etcd carries a large fleet's requests: real hosts with tiny guests, and stand-ins.

Forks and commands are offered at random moments, whatever the answers take, and each command is
sent by itself. The stand-ins (stand_ins.cc) take a share of --rates, with 60 clusters a host and
35 commands a rollout. The real hosts have their share of the commands, but fork once a second, so
that there are forks enough to time. etcd's own counters give the traffic.
"""

import argparse
import asyncio
import os
import random
import shutil
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from figures import MISS, command_line, local_fleet, milliseconds, note, report, summary

import coppice
from coppice.local import BUILD, LocalFleet

FIRST_HOSTS = 3
COMMANDS_A_ROLLOUT = 35
GROUPS_AT_ONCE = 4
# In one process, all would wait for the one thread that polls gRPC's sockets.
STAND_INS_A_PROCESS = 10
METRICS = {
    "etcd_server_proposals_committed_total": "transactions",
    "etcd_mvcc_put_total": "puts",
    "etcd_mvcc_range_total": "reads",
    "etcd_debugging_mvcc_events_total": "watch_events",
    "process_cpu_seconds_total": "etcd_cpu_ms",
    "etcd_network_client_grpc_sent_bytes_total": "bytes_to_hosts",
}
REPLICATED = "transactions", "puts"  # Every member counts each of these.


def read_etcd(folder: Path) -> Counter[str]:
    tls = ssl.create_default_context(cafile=folder / "tls/etcd/ca.pem")
    tls.load_cert_chain(folder / "tls/etcd/cert.pem", folder / "tls/etcd/key.pem")
    members = (folder / "etcd-endpoints").read_text().split()
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    counts: Counter[str] = Counter()
    for index, member in enumerate(members):
        with opener.open(f"https://{member}/metrics") as page:
            for metric, _, value in (line.decode().partition(" ") for line in page):
                if metric in METRICS and (index == 0 or METRICS[metric] not in REPLICATED):
                    counts[METRICS[metric]] += int(
                        float(value) * (1000 if "seconds" in metric else 1)
                    )
    return counts


def cpu_ms(pids: list[int]) -> int:
    stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return 1000 * sum(int(stat[13]) + int(stat[14]) for stat in stats) // os.sysconf("SC_CLK_TCK")


async def offer(
    rate: float, seconds: float, job: Callable[[float], Coroutine[Any, Any, None]]
) -> None:
    """Tells each job when it was due."""
    due = began = time.perf_counter()
    async with asyncio.TaskGroup() as jobs:
        while (due := due + random.expovariate(rate)) < began + seconds:
            await asyncio.sleep(due - time.perf_counter())
            jobs.create_task(job(due))


async def train(
    options: argparse.Namespace, folder: Path, base_id: str, commands_a_second: float
) -> dict[str, Any]:
    times: dict[str, list[float]] = {"ready": [], "command": []}
    hosts: list[float] = []
    running: Counter[str] = Counter()  # Commands, by group.

    async def step(due: float) -> None:
        parent = random.choice(groups[-1])
        try:
            groups.append(await parent.fork(options.group))
        except coppice.Error as refusal:
            note(str(refusal)[:300])
            return times["ready"].append(MISS)
        times["ready"].append(time.perf_counter() - due)
        hosts.append(len({cluster.host for cluster in groups[-1]}))
        oldest = groups.pop(0)
        await asyncio.sleep(1)  # A fork of it may be on its way.
        while running[oldest[0].group_id]:
            await asyncio.sleep(0.1)
        await oldest.prune()

    async def command(due: float) -> None:
        cluster, word = random.choice(random.choice(groups)), f"{random.getrandbits(64):x}"
        running[cluster.group_id] += 1
        assert (await cluster["m0"].exec(["echo", word])).stdout == word + "\n"
        running[cluster.group_id] -= 1
        times["command"].append(time.perf_counter() - due)

    async with coppice.aio.connect(folder) as fleet:
        base = await fleet.get(base_id)
        groups = [await base.fork(options.group) for _ in range(GROUPS_AT_ONCE)]
        await asyncio.gather(
            offer(1, options.seconds, step), offer(commands_a_second, options.seconds, command)
        )
        for group in groups:
            await group.prune()
    figures = {f"{name}_ms": milliseconds(seconds) for name, seconds in times.items()}
    return {"hosts_a_group": summary(hosts)} | figures


def await_environment(fleet: coppice.Fleet) -> None:
    while not all(host.counters.get("environments_held") for host in fleet.hosts()):
        time.sleep(1)


def grow(options: argparse.Namespace, local: LocalFleet) -> str:
    """Hosts share the environment's files by hard links, or 300 would fill a disk with copies."""
    with local.connect() as fleet, tempfile.TemporaryDirectory() as environment:
        Path(environment, "environment.toml").write_text('memory = "256MiB"\n')
        base = fleet.create(environment, clock="stepped", progress=note)
        await_environment(fleet)
    for i in range(FIRST_HOSTS, options.hosts):
        stores = [local.dir / f"hosts/h{each}/store" for each in (0, i)]
        shutil.copytree(stores[0], stores[1], copy_function=os.link)
    local.json("up", f"--hosts={options.hosts}")
    with local.connect() as fleet:
        await_environment(fleet)
    return base.id


def measure(
    options: argparse.Namespace, local: LocalFleet, base_id: str, stand_ins: list[Any], rate: int
) -> dict[str, Any]:
    daemons = [int(path.read_text().split()[0]) for path in local.dir.glob("run/h*.pid")]

    def read() -> Counter[str]:
        used = Counter(
            daemons_cpu_ms=cpu_ms(daemons),
            stand_ins_cpu_ms=cpu_ms([each.pid for each in stand_ins]),
        )
        return read_etcd(local.dir) + used

    real_rate = rate * options.hosts / (options.hosts + options.stand_ins)
    before, began = read(), time.perf_counter()
    for each in stand_ins:
        print((rate - real_rate) / len(stand_ins), options.seconds, file=each.stdin, flush=True)
    figures = asyncio.run(train(options, local.dir, base_id, real_rate * COMMANDS_A_ROLLOUT / 3600))
    used, seconds = read() - before, time.perf_counter() - began
    figures["a_second"] = {name: round(count / seconds) for name, count in used.items()}
    times: dict[str, list[float]] = {}
    for each in stand_ins:
        while line := each.stdout.readline().strip():
            took, name = line.split(maxsplit=1)
            times.setdefault(name, []).append(float(took))
    figures |= {f"{name}, ms": milliseconds(times[name]) for name in sorted(times)}
    return {f"{rate}: {name}": figure for name, figure in figures.items()}


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(hosts=30, memory="512MiB", threads=2, environment=None)
    parser.add_argument("--stand-ins", type=int, default=270, help="a multiple of ten")
    parser.add_argument("--rates", type=int, nargs="+", default=[200_000], help="rollouts an hour")
    parser.add_argument("--seconds", type=float, default=100, help="at each rate")
    options = parser.parse_args()
    random.seed(options.seed)
    if options.dir:
        parser.error("it starts a fleet of its own")
    figures: dict[str, Any] = {}
    with local_fleet(options, FIRST_HOSTS) as local:
        base_id = grow(options, local)
        program = [BUILD / "bench/bench-stand-ins", local.dir, STAND_INS_A_PROCESS]
        pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        stand_ins: list[Any] = []
        try:
            for first in range(0, options.stand_ins, STAND_INS_A_PROCESS):
                stand_ins.append(subprocess.Popen(list(map(str, [*program, first])), **pipes))
                assert stand_ins[-1].stdout.readline() == "\n", "the stand-ins have failed"
            for rate in options.rates:
                figures |= measure(options, local, base_id, stand_ins, rate)
        finally:
            for each in stand_ins:
                each.kill()
    report(options, figures)


if __name__ == "__main__":
    main()
