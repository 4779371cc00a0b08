"""What a move costs a cluster's clients, and what rebalancing gains.

stop       One cluster moves back and forth while a client gives it one short command after another.
rebalance  A group is placed on one host while it is cheap, and then every sibling gets busier.
           Run it with COPPICE_REBALANCE=off too.

With --cpus, each host of a fleet on this machine is confined to its own CPUs.
"""

import argparse
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from figures import Traffic, command_line, fleet_folder, milliseconds, report, summary

import coppice

# It computes for `rounds`, and rests for 50 ms.
BUSY = """perl -e 'exit if fork; close STDOUT; close STDERR;
    for (;;) {{ $x += $_ for 1 .. {rounds}; select $u, $u, $u, .05 }}'"""


def confine(fleet: coppice.Fleet, cpus: list[int]) -> None:
    hosts = fleet.hosts()
    for index, host in enumerate(hosts):
        for pid in host.pid, host.engine_pid:
            for thread in Path(f"/proc/{pid}/task").iterdir():
                os.sched_setaffinity(int(thread.name), cpus[index :: len(hosts)])


class Caller:
    """Gives a cluster numbered commands, and checks that each has run once."""

    def __init__(self, cluster: coppice.Cluster, rest_s: float) -> None:
        self.calls: list[tuple[float, float, int]] = []  # Begun, ended, and the guest's clock.
        self._cluster, self._rest_s = cluster, rest_s

    def call_until(self, done: threading.Event) -> None:
        while not done.wait(self._rest_s):
            began = time.monotonic()
            result = self._cluster["m0"].exec("read n < /run/n; echo $((n+1)) > /run/n; echo $n")
            assert result.stdout == f"{len(self.calls)}\n" and result.ended_ns
            self.calls.append((began, time.monotonic(), result.ended_ns))

    def waits(self, start: float = 0, end: float = float("inf")) -> list[float]:
        return [ended - began for began, ended, _ in self.calls if ended > start and began < end]

    def pace(self, start: float = 0) -> float:
        """From the last answer before `start`."""
        calls = self.calls[max(sum(call[1] < start for call in self.calls) - 1, 0) :]
        return (calls[-1][2] - calls[0][2]) / 1e9 / (calls[-1][1] - calls[0][1])


def total(fleet: coppice.Fleet, counter: str) -> int:
    return sum(host.counters.get(counter, 0) for host in fleet.hosts())


def stop(fleet: coppice.Fleet, root: coppice.Cluster, options: argparse.Namespace) -> Any:
    if options.rounds:
        root["m1"].exec(BUSY.format(rounds=options.rounds)).check()
    hosts = [host.name for host in fleet.hosts() if host.name != root.host] + [root.host]
    caller, done, moves = Caller(root, 0.02), threading.Event(), []
    with ThreadPoolExecutor() as threads:
        calling = threads.submit(caller.call_until, done)
        time.sleep(5)
        before = caller.waits(time.monotonic() - 4)
        traffic = Traffic(fleet)
        for host in itertools.islice(itertools.cycle(hosts), options.moves):
            began = time.monotonic()
            if options.by_drain:
                fleet.drain(drained := fleet.get(root.id).host)
                fleet.drain(drained, undo=True)
            else:
                fleet.get(root.id).move(host)
            moves.append((began, time.monotonic()))
            time.sleep(3)
        done.set()
        calling.result()
    return {
        "cores": round(root.status().activity.account.cores, 2),
        "command_at_rest_ms": milliseconds(before),
        "worst_command_of_a_move_ms": milliseconds([max(caller.waits(a, b + 2)) for a, b in moves]),
        "move_ms": milliseconds([ended - began for began, ended in moves]),
        "mib_a_move": round(traffic.mib_since_last() / len(moves), 1),
        "pace": round(caller.pace(), 3),
    }


def rebalance(fleet: coppice.Fleet, root: coppice.Cluster, options: argparse.Namespace) -> Any:
    """The other hosts are drained during the fork, as if they had been full then."""
    others = [host.name for host in fleet.hosts() if host.name != root.host]
    for host in others[: len(others) if options.all_on_one else -1]:
        fleet.drain(host)
    root["m2"].exec(BUSY.format(rounds=options.rounds_before)).check()
    group = root.fork(options.group)
    root.pause()
    for host in others:
        fleet.drain(host, undo=True)
    callers, done = [Caller(cluster, 2) for cluster in group], threading.Event()

    def cores() -> float:
        return round(sum(cluster.status().activity.account.cores for cluster in group), 2)

    def hosts() -> dict[str, int]:
        names = [fleet.get(cluster.id).host for cluster in group]
        return {name: names.count(name) for name in sorted(set(names))}

    with ThreadPoolExecutor(len(callers)) as threads:
        calling = [threads.submit(caller.call_until, done) for caller in callers]
        time.sleep(15)
        figures: dict[str, Any] = {"cores_before": cores(), "hosts_before": hosts()}
        traffic, began = Traffic(fleet), time.monotonic()
        group.exec(BUSY.format(rounds=options.rounds), "m1")
        time.sleep(options.seconds)
        done.set()
        for each in calling:
            each.result()
    paces = [caller.pace(began) for caller in callers]
    return figures | {
        "cores_after": cores(),
        "hosts_after": hosts(),
        "pace": summary(paces) | {"min": round(min(paces), 3)},
        "spread": round(max(paces) - min(paces), 3),
        "good": sum(pace >= 0.95 for pace in paces),
        "command_ms": milliseconds([wait for caller in callers for wait in caller.waits(began)]),
        "moves": total(fleet, "moves_out"),
        "mib_sent": round(traffic.mib_since_last(), 1),
    }


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("scenario", choices=["stop", "rebalance"])
    parser.add_argument("--rounds", type=int, default=0, help="how busy a cluster becomes")
    parser.add_argument("--rounds-before", type=int, default=0, help="how busy the parent is")
    parser.add_argument("--moves", type=int, default=10)
    parser.add_argument("--by-drain", action="store_true", help="which earlier releases can do too")
    parser.add_argument("--all-on-one", action="store_true", help="or else, on two hosts")
    parser.add_argument("--seconds", type=float, default=60, help="for which the group is busy")
    parser.add_argument("--cpus", type=int, nargs="+")
    options = parser.parse_args()
    with fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        root = fleet.create(options.environment)
        root["m0"].exec("echo 0 > /run/n").check()
        if options.cpus:
            confine(fleet, options.cpus)
        scenario = stop if options.scenario == "stop" else rebalance
        try:
            report(options, scenario(fleet, root, options))
        finally:
            root.prune(recursive=True)


if __name__ == "__main__":
    main()
