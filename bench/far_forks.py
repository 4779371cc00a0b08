"""Forks that span hosts, from a parent that is far from its environment.

Unless --dir names a real fleet, the hosts are on this machine, each behind a relay that gives it a
link of --link-mb-s and --round-trip-ms. Each round makes a new parent, so no host has its pages.
"""

import argparse
import multiprocessing
import os
import queue
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from figures import command_line, milliseconds, note, report

import coppice
from coppice.local import PROGRAM, LocalFleet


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


def total(fleet: coppice.Fleet, counter: str) -> int:
    return sum(host.counters.get(counter, 0) for host in fleet.hosts())


def await_total(fleet: coppice.Fleet, counter: str, wanted: int) -> None:
    while total(fleet, counter) != wanted:
        time.sleep(0.1)


def one_round(fleet: coppice.Fleet, base: coppice.Cluster, hosts: list[str], options) -> dict:
    [parent] = base.fork(1, reseed=True, hosts=hosts[:1])
    # Random digits, which compress to a little under half, much as a guest's real pages do.
    fill = "head -c {}M /dev/urandom | basenc --base16 -w0 > /var/tmp/hoard"
    size_mib = options.dirty_mib // len(parent.machines) // 2
    for result in parent.exec(fill.format(size_mib), timeout=600):
        result.check()
    check = "tail -c 1M /var/tmp/hoard | md5sum"
    expected = parent["m0"].exec(check).check().stdout
    parent.exec("true")
    time.sleep(options.idle)
    figures = {"replay_cpu_s": parent.status().activity.replay_seconds}

    counters = ["peer_sent_bytes", "peer_waits"]
    before = [total(fleet, counter) for counter in counters]
    began = time.monotonic()
    group = parent.fork(options.group, hosts=hosts)
    figures["ready_s"] = time.monotonic() - began
    assert all(result.ok for result in group.exec("true"))
    figures["usable_s"] = time.monotonic() - began
    figures["usable_sent_mb"] = (total(fleet, counters[0]) - before[0]) / 1e6
    figures["usable_waits"] = total(fleet, counters[1]) - before[1]

    worked, waits = time.monotonic(), total(fleet, counters[1])
    assert all(result.ok for result in group.exec(options.command, machine="m0"))
    figures["command_s"] = time.monotonic() - worked
    figures["command_waits"] = total(fleet, counters[1]) - waits
    assert {result.stdout for result in group.exec(check, machine="m0")} == {expected}
    if not options.hurry:
        await_total(fleet, "open_loans", 0)
        figures["independent_s"] = time.monotonic() - began
        figures["all_sent_mb"] = (total(fleet, counters[0]) - before[0]) / 1e6
    (group + [parent]).prune()
    return {name: round(value, 3) for name, value in figures.items()}


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(hosts=4, threads=4)
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--dirty-mib", type=int, default=1024, help="written by each parent")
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
        rounds = []
        for _ in range(options.rounds):
            rounds.append(one_round(fleet, base, hosts[: options.hosts], options))
            note(str(rounds[-1]))
    summary: dict[str, Any] = {name: [figures[name] for figures in rounds] for name in rounds[0]}
    for name in ("ready", "usable"):
        summary[f"{name}_ms"] = milliseconds(summary.pop(f"{name}_s"))
    report(options, summary)


if __name__ == "__main__":
    main()
