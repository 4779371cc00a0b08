"""A fleet on one machine that behaves like one on many.

Each host is pinned to cores of its own, and is behind a link of a real network's delay and speed
(links.cc). etcd, the links and the client share the last cores. Calls to etcd are not delayed.
The host that `up` starts is drained, and is only there for clients to find the others.
"""

import argparse
import os
import shutil
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

from control_plane import read_etcd

import coppice
from coppice.local import PROGRAM, LocalFleet

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
JOINS_WITHIN_S = 120
SETTLES_WITHIN_S = 60


def add_options(parser: argparse.ArgumentParser) -> None:
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--service-cores", type=int, default=max(1, cores // 8), help="for etcd")
    parser.add_argument("--spare-cores", type=int, default=0, help="a host's, beyond --threads")
    parser.add_argument("--link-mb-s", type=float, default=112)
    parser.add_argument("--round-trip-ms", type=float, default=1.3, help="0 leaves out the links")
    parser.add_argument("--host-options", default="", help="more for `coppice host`")
    parser.add_argument("--logs", help="keep the hosts' logs in this folder")


@dataclass
class PinnedFleet:
    dir: Path
    client: coppice.Fleet
    names: list[str]
    cores: list[int]
    """Those of the hosts."""
    logs: Path

    def idle_seconds(self) -> float:
        """The sum for the hosts' cores, since the machine started."""
        wanted = {f"cpu{core}" for core in self.cores}
        rows = map(str.split, Path("/proc/stat").read_text().splitlines())
        return TICK_S * sum(int(row[4]) + int(row[5]) for row in rows if row[0] in wanted)

    def warm_up(self, environment: str) -> None:
        """As in a fleet that has been up for a while, each host has run the environment's code."""
        with ThreadPoolExecutor(len(self.cores)) as pool:
            roots = self.client.group(
                pool.map(
                    lambda name: self.client.create(environment, host=name, clock="stepped"),
                    self.names,
                )
            )
        roots.exec("docker node ls; docker ps; sleep 1")
        roots.prune()
        for _ in range(SETTLES_WITHIN_S):
            before = self._host_cpu_seconds()
            time.sleep(1)
            if self._host_cpu_seconds() - before < 0.3 * len(self.cores):
                return

    def _host_cpu_seconds(self) -> float:
        hosts = self.client.hosts()
        return sum(cpu_seconds(pid) for host in hosts for pid in (host.pid, host.engine_pid))

    def read_meters(self) -> dict[str, Counter[str]]:
        """Each serving host's counters and CPU time, and etcd's under the name "etcd"."""
        meters = {"etcd": read_etcd(self.dir)}
        for host in self.client.hosts():
            if host.serving and host.name in self.names:
                meters[host.name] = Counter(host.counters) + cpu_by_thread(host)
        return meters


def cpu_seconds(task: int | str) -> float:
    """Of a process, or of a thread named PID/task/TID."""
    fields = Path(f"/proc/{task}/stat").read_text().rpartition(")")[2].split()
    return TICK_S * (int(fields[11]) + int(fields[12]))


def cpu_by_thread(host: coppice.Host) -> Counter[str]:
    """In ms, for each process, and for the threads of each name that are still there."""
    used: Counter[str] = Counter()
    for process, pid in ("daemon", host.pid), ("engine", host.engine_pid):
        used[f"cpu {process}"] = round(1000 * cpu_seconds(pid))
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                name = Path(f"/proc/{pid}/task/{thread}/comm").read_text().strip(" -_0123456789\n")
                used[f"cpu {process}/{name}"] += round(1000 * cpu_seconds(f"{pid}/task/{thread}"))
    return used


def links_program() -> Path:
    """It is this checkout's, so that the hosts and the client may be of an earlier build."""
    checkout = Path(__file__).resolve().parents[1]
    for build in PROGRAM.parents[1], checkout / "build", checkout / "build/testing":
        if (program := build / "bench/bench-links").exists():
            return program
    raise SystemExit("build the target bench-links, or use --round-trip-ms 0")


def spawn(
    stack: ExitStack,
    command: list[str],
    log: Path,
    variables: dict[str, str],
    files: tuple[int, ...] = (),
) -> int:
    """Starts a process that is killed when `stack` unwinds, and returns its id."""
    with open(log, "w") as output:
        process = subprocess.Popen(
            command,
            env=os.environ | variables,
            stdout=output,
            stderr=output,
            pass_fds=files,
            start_new_session=True,
        )
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process.pid


def unused_port(stack: ExitStack) -> int:
    """No other program is given the port while `stack` lasts, but a host may listen on it."""
    holder = stack.enter_context(socket.socket())
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return int(holder.getsockname()[1])


def start_hosts(stack: ExitStack, fleet: PinnedFleet, options: argparse.Namespace) -> None:
    variables = {"COPPICE_DIR": str(fleet.dir), "COPPICE_LOG": "debug"}
    links: dict[int, str] = {}
    for number, name in enumerate(fleet.names):
        first = number * options.threads
        count = options.threads + options.spare_cores
        cores = {fleet.cores[(first + i) % len(fleet.cores)] for i in range(count)}
        store = fleet.dir / name / "store"
        shutil.copytree(fleet.dir / "hosts/h0/store", store, copy_function=os.link)
        port = unused_port(stack)
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
        advertised = listener.getsockname()[1] if options.round_trip_ms else port
        command = ["taskset", "-c", ",".join(map(str, cores)), str(PROGRAM), "host"]
        command += [f"--name={name}", f"--dir={store.parent}", f"--memory={options.memory}"]
        command += [f"--threads={options.threads}", f"--overcommit={options.overcommit}"]
        command += [f"--listen=127.0.0.1:{port}", f"--advertise=127.0.0.1:{advertised}"]
        command += options.host_options.split()
        pid = spawn(stack, command, fleet.logs / f"{name}.log", variables)
        links[listener.fileno()] = f"{listener.fileno()}:{port}:{pid}"
    if options.round_trip_ms:
        command = [str(links_program()), str(options.link_mb_s), str(options.round_trip_ms)]
        pid = spawn(stack, [*command, *links.values()], fleet.logs / "links.txt", {}, tuple(links))
        with suppress(PermissionError):  # A wire does not wait for a CPU.
            os.sched_setscheduler(pid, os.SCHED_FIFO, os.sched_param(1))


@contextmanager
def start(options: argparse.Namespace) -> Iterator[PinnedFleet]:
    """If --hosts times --threads is more than the cores that are left, hosts share them."""
    cores = sorted(os.sched_getaffinity(0))
    of_hosts, of_services = cores[: -options.service_cores], cores[-options.service_cores :]
    options.hosts = options.hosts or max(len(of_hosts) // options.threads, 2)
    names = [f"a{number:03}" for number in range(options.hosts)]
    with ExitStack() as stack:
        logs = Path(options.logs or stack.enter_context(tempfile.TemporaryDirectory()))
        logs.mkdir(parents=True, exist_ok=True)
        local = LocalFleet("3GiB")
        local._options.append("--etcd-members=3")
        os.sched_setaffinity(0, of_services)
        stack.callback(os.sched_setaffinity, 0, cores)
        stack.enter_context(local)
        client = stack.enter_context(local.connect())
        client.create(options.environment, paused=True).prune()
        fleet = PinnedFleet(
            local.dir, client, names, of_hosts[: len(names) * options.threads], logs
        )
        start_hosts(stack, fleet, options)
        deadline = time.monotonic() + JOINS_WITHIN_S
        while sum(host.serving for host in client.hosts()) <= len(names):
            if time.monotonic() > deadline:
                raise SystemExit("some hosts did not start. Use --logs to see why")
            time.sleep(0.2)
        client.drain("h0")
        yield fleet
