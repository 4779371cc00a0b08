"""Forks that span hosts, from a parent that is far from its environment.

Unless --dir names a real fleet, the hosts are on this machine, as pinned_fleet.py starts them. Each
round makes a new parent, so no host has its pages.
"""

import random
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import pinned_fleet
from figures import command_line, milliseconds, note, report
from rollout import Operator, SwarmState

import coppice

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
    pinned_fleet.add_options(parser)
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
    options = parser.parse_args()

    with ExitStack() as stack:
        folder = options.dir or stack.enter_context(pinned_fleet.start(options)).dir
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
