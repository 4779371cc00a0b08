"""Forks that span hosts, from a parent that is far from its environment.

Unless --dir names a real fleet, the hosts are on this machine, each behind a relay that gives it a
link of --link-mb-s and --round-trip-ms. Each round makes a new parent, so no host has its pages.
"""

import argparse
import multiprocessing
import os
import queue
import random
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from figures import command_line, milliseconds, note, report
from rollout import Operator, SwarmState

import coppice
from coppice.local import PROGRAM, LocalFleet

# Random digits compress to a little over half, and random bytes not at all.
FILL = {
    "digits": "head -c $(({} * 512))K /dev/urandom | basenc --base16 -w0",
    "bytes": "head -c {}M /dev/urandom",
}
# `cksum` costs an emulated CPU more than a fast link takes to bring its input, and `dd` does not.
READERS = {"dd": "dd of=/dev/null bs=1M", "cksum": "cksum"}
PHASE_COUNTERS = (
    "borrow_",
    "cuts_borrowed",
    "peer_demand_",
    "preload_",
    "checkpoint_sent",
    "standby_sent",
)


class Direction:
    """One way of a link, which all of its connections share."""

    def __init__(self, bytes_per_s: float, delay_s: float) -> None:
        self._bytes_per_s, self._delay_s = bytes_per_s, delay_s
        self._free_at = 0.0
        self._lock = threading.Lock()

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        on_the_wire: queue.Queue[tuple[float, bytes]] = queue.Queue(8)

        def deliver() -> None:
            with suppress(OSError):
                while (piece := on_the_wire.get())[1]:
                    time.sleep(max(0, piece[0] - time.monotonic()))
                    sink.sendall(piece[1])
                sink.shutdown(socket.SHUT_WR)

        threading.Thread(target=deliver, daemon=True).start()
        with suppress(OSError):
            while data := source.recv(1 << 16):
                with self._lock:
                    self._free_at = max(self._free_at, time.monotonic())
                    self._free_at += len(data) / self._bytes_per_s
                    due = self._free_at + self._delay_s
                on_the_wire.put((due, data))
        on_the_wire.put((0, b""))


def relay(listener: socket.socket, port: int, options: argparse.Namespace) -> None:
    with suppress(PermissionError):
        os.nice(-10)  # A wire does not wait for a CPU.
    inward, outward = (
        Direction(options.link_mb_s * 1e6, options.round_trip_ms / 2000) for _ in range(2)
    )
    while True:
        caller = listener.accept()[0]
        with suppress(OSError):
            host = socket.create_connection(("127.0.0.1", port))
            for way, source, sink in [(inward, caller, host), (outward, host, caller)]:
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=way.carry, args=[source, sink], daemon=True).start()


@contextmanager
def relayed_fleet(options: argparse.Namespace) -> Iterator[Path]:
    """The host that `up` starts is drained, and only there for clients to find the others."""
    with LocalFleet("1GiB", threads=1) as local, ExitStack() as stack:
        for number in range(options.hosts):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            with socket.create_server(("127.0.0.1", 0)) as probe:
                port = probe.getsockname()[1]
            link = multiprocessing.Process(target=relay, args=[listener, port, options])
            link.start()
            stack.callback(link.kill)
            command = [
                str(PROGRAM),
                "host",
                f"--name=far{number}",
                f"--dir={local.dir}/far{number}",
            ]
            command += [f"--memory={options.memory}", f"--threads={options.threads}"]
            command += [f"--listen=127.0.0.1:{port}", f"--overcommit={options.overcommit}"]
            command += [f"--advertise=127.0.0.1:{listener.getsockname()[1]}"]
            log = stack.enter_context(open(local.dir / f"logs/far{number}.log", "w"))
            variables = {**os.environ, "COPPICE_DIR": str(local.dir)}
            host = subprocess.Popen(command, env=variables, stdout=log, stderr=log)
            stack.callback(host.wait)
            stack.callback(host.kill)
        with local.connect() as fleet:
            while sum(host.serving for host in fleet.hosts()) <= options.hosts:
                time.sleep(0.1)
            fleet.drain("h0")
        yield local.dir


def totals(fleet: coppice.Fleet) -> Counter[str]:
    sums: Counter[str] = Counter()
    for host in fleet.hosts():
        sums.update(host.counters)
    return sums


def make_parent(base: coppice.Cluster, host: str, options, rng: random.Random) -> coppice.Cluster:
    """Like the winner of a training step: it has done a rollout, and has then been kept."""
    idle = options.stop_after or None
    [parent, *losers] = base.fork(options.group, paused=True, reseed=True, hosts=[host], idle=idle)
    for loser in losers:
        loser.prune()
    parent.resume()
    for command in Operator(SwarmState(), rng).commands(options.commands):
        parent[command.machine].exec(command.script, timeout=600).check()
    size_mib = options.dirty_mib // len(parent.machines)
    for result in parent.exec(
        f"{FILL[options.data].format(size_mib)} >{options.file}", timeout=600
    ):
        result.check()
    return parent


def one_round(fleet: coppice.Fleet, parent: coppice.Cluster, hosts: list[str], options) -> dict:
    figures: dict[str, float] = {}

    @contextmanager
    def phase(name: str) -> Iterator[None]:
        before, began = totals(fleet), time.monotonic()
        yield
        figures[f"{name}_s"] = time.monotonic() - began
        grown = totals(fleet) - before
        figures[f"{name}_sent_mb"] = grown["peer_sent_bytes"] / 1e6
        figures[f"{name}_waits"] = grown["peer_waits"]
        figures[f"{name}_faults"] = grown["page_faults"]

    checksum = f"cksum <{options.file}"
    expected = [result.check().stdout for result in parent.exec(checksum)]
    if options.uncached:
        for result in parent.exec(f"sync; dd if={options.file} iflag=nocache count=0", timeout=600):
            result.check()
    at_first = totals(fleet)
    with phase("kept"):
        if options.keep:
            parent.protect()
        time.sleep(options.idle)
    with phase("usable"):
        began = time.monotonic()
        group = parent.fork(options.group, hosts=() if options.placed else hosts)
        figures["ready_s"] = time.monotonic() - began
        figures["hosts"] = len({cluster.host for cluster in group})
        assert {result.stdout for result in group.exec(["/bin/echo", "up"])} == {"up\n"}
    with phase("command"):
        assert all(result.ok for result in group.exec(options.command, machine="m0"))
    with phase("read"):
        read = f"{READERS[options.reader]} <{options.file}"
        assert all(result.ok for result in group.exec(read, timeout=600))
    figures["read_mb_s"] = figures["read_sent_mb"] / figures["read_s"]
    figures["fork_to_read_s"] = time.monotonic() - began
    with phase("check"):
        answers = [result.stdout for result in group.exec(checksum, timeout=600)]
        assert answers == expected * len(group)
    with phase("rest"):
        while not options.hurry and totals(fleet)["open_loans"]:
            time.sleep(0.1)
    grown = totals(fleet) - at_first
    figures |= {name: grown[name] for name in at_first if name.startswith(PHASE_COUNTERS)}
    figures["all_sent_mb"] = grown["peer_sent_bytes"] / 1e6
    group.prune()
    parent.prune(force=True)
    return {name: round(value, 3) for name, value in figures.items()}


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(hosts=4, threads=4)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--dirty-mib", type=int, default=1024, help="written by each parent")
    parser.add_argument("--data", choices=FILL, default="digits")
    parser.add_argument("--file", default="/var/tmp/hoard", help="/dev/shm/hoard is only in RAM")
    parser.add_argument("--uncached", action="store_true", help="leave the file only on the disk")
    parser.add_argument("--reader", choices=READERS, default="cksum")
    parser.add_argument("--commands", type=int, default=0, help="an operator's, in each parent")
    parser.add_argument("--keep", action="store_true", help="protect each parent, as a winner is")
    parser.add_argument("--stop-after", type=float, default=0, help="each parent's `idle=`")
    parser.add_argument("--placed", action="store_true", help="let placement choose the hosts")
    parser.add_argument("--busy", action="store_true", help="fill each host with spinning guests")
    parser.add_argument("--far-only", action="store_true", help="no sibling beside the parent")
    parser.add_argument("--idle", type=float, default=3, help="seconds from then until its fork")
    parser.add_argument("--command", default="docker node ls", help="run once they are usable")
    parser.add_argument("--hurry", action="store_true", help="don't wait for the background fetch")
    parser.add_argument("--link-mb-s", type=float, default=112)
    parser.add_argument("--round-trip-ms", type=float, default=1.3)
    options = parser.parse_args()

    with ExitStack() as stack:
        folder = options.dir or stack.enter_context(relayed_fleet(options))
        fleet = stack.enter_context(coppice.connect(folder))
        hosts = [host.name for host in fleet.hosts() if host.serving and not host.drained]
        began = time.monotonic()
        base = fleet.create(options.environment, paused=True, host=hosts[0])
        stack.callback(base.prune)
        while any(
            not host.counters["environments_held"] for host in fleet.hosts() if host.name in hosts
        ):
            time.sleep(0.1)
        note(f"every host had the environment after {time.monotonic() - began:.1f} s")
        for host in hosts if options.busy else ():
            spinners = base.fork(options.threads, clock="live", hosts=[host])
            stack.callback(spinners.prune)
            spinners.exec("systemd-run sh -c 'while :; do :; done'")
        rounds = []
        rng = random.Random(options.seed)
        for _ in range(options.rounds):
            parent = make_parent(base, hosts[0], options, rng)
            rounds.append(
                one_round(fleet, parent, hosts[options.far_only : options.hosts], options)
            )
            note(str(rounds[-1]))
    summary: dict[str, Any] = {name: [figures[name] for figures in rounds] for name in rounds[0]}
    for name in ("ready", "usable"):
        summary[f"{name}_ms"] = milliseconds(summary.pop(f"{name}_s"))
    report(options, summary)


if __name__ == "__main__":
    main()
