"""What a fleet's coordination costs as it grows: many hosts on one machine, with tiny guests.

Each step forks a parent, runs a few commands in every copy, keeps one and prunes the rest. Clocks
are stepped, so guests cost nothing between commands. etcd's own counters give the traffic, first of
the idle fleet, and then for each rollout beyond that. Try --hosts 30, 100 and 300.
"""

import argparse
import asyncio
import os
import random
import shutil
import ssl
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from figures import (
    Traffic,
    command_line,
    local_fleet,
    milliseconds,
    note,
    peak_resident_mib,
    report,
    summary,
)

import coppice
from coppice.local import LocalFleet

FIRST_HOSTS = 3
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


def read_daemons(hosts: list[coppice.Host]) -> Counter[str]:
    """Their engines are left out, since those run the guests."""
    stats = [Path(f"/proc/{host.pid}/stat").read_text().split() for host in hosts]
    ticks = sum(int(stat[13]) + int(stat[14]) for stat in stats)
    return Counter(daemons_cpu_ms=1000 * ticks // os.sysconf("SC_CLK_TCK"))


def count_each(hosts: list[coppice.Host], kind: str) -> int:
    """The mean number of `task`s or `fd`s that a host and its engine have."""
    pids = [pid for host in hosts for pid in (host.pid, host.engine_pid)]
    return round(sum(len(os.listdir(f"/proc/{pid}/{kind}")) for pid in pids) / len(hosts))


async def train(options: argparse.Namespace, folder: Path, base_id: str) -> dict[str, Any]:
    times: dict[str, list[float]] = {"keep": [], "usable": [], "ready": []}
    hosts: list[float] = []

    async def run_steps(parent: coppice.aio.Cluster) -> None:
        for _ in range(options.steps):
            began = time.perf_counter()
            group = await parent.fork(options.group)
            times["ready"].append(time.perf_counter() - began)
            hosts.append(len({cluster.host for cluster in group}))
            for command in range(options.commands):
                word = f"{random.getrandbits(64):x}\n"
                assert {r.stdout for r in await group.exec(["echo", word.strip()])} == {word}
                if command == 0:
                    times["usable"].append(time.perf_counter() - began)
            began = time.perf_counter()
            [winner] = await group.keep(random.choice(group))
            times["keep"].append(time.perf_counter() - began)
            await parent.prune(force=True)
            parent = winner

    async with coppice.aio.connect(folder) as fleet:
        parents = await (await fleet.get(base_id)).fork(options.trainers)
        await asyncio.gather(*map(run_steps, parents))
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
    return base.id


def measure(options: argparse.Namespace, folder: Path, base_id: str) -> dict[str, Any]:
    with coppice.connect(folder) as fleet:
        await_environment(fleet)
        base = fleet.get(base_id)
        hosts = fleet.hosts()

        def read() -> Counter[str]:
            return read_etcd(folder) + read_daemons(hosts)

        before = read()
        time.sleep(options.idle)
        idle = {name: count / options.idle for name, count in (read() - before).items()}

        traffic = Traffic(fleet)
        before, began = read(), time.perf_counter()
        figures = asyncio.run(train(options, folder, base.id))
        used, seconds = read() - before, time.perf_counter() - began
        rollouts = options.trainers * options.steps * options.group
        each = {name: (used[name] - idle.get(name, 0) * seconds) / rollouts for name in used}
        each["kib_between_hosts"] = 1024 * traffic.mib_since_last() / rollouts
        resident_mib = peak_resident_mib(hosts) // len(hosts)
        held = {"threads": count_each(hosts, "task"), "descriptors": count_each(hosts, "fd")}
        base.prune(force=True, recursive=True)
    return {
        "rollouts_an_hour": round(3600 * rollouts / seconds),
        "a_host": {"peak_mib": resident_mib} | held,
        "idle_a_second": {name: round(count, 1) for name, count in idle.items()},
        "a_rollout": {name: round(count, 2) for name, count in each.items()},
    } | figures


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(hosts=30, memory="512MiB", threads=2, environment=None)
    parser.add_argument("--trainers", type=int, default=2, help="steps under way at once")
    parser.add_argument("--steps", type=int, default=50, help="of each trainer")
    parser.add_argument("--commands", type=int, default=3, help="in each rollout")
    parser.add_argument("--idle", type=float, default=10, help="seconds to watch the idle fleet")
    options = parser.parse_args()
    random.seed(options.seed)
    if options.dir:
        parser.error("it starts a fleet of its own")
    with local_fleet(options, FIRST_HOSTS) as local:
        figures = measure(options, local.dir, grow(options, local))
    report(options, figures)


if __name__ == "__main__":
    main()
