"""A fleet on a testbed goes through faults under load. It is then audited, and emptied.

    cd tests
    ../build/bin/python -m history.trial FOLDER kill_host pause_host+kill_leader ...

Partitions need it to be run under testbed.ISOLATE. The history and the logs stay in FOLDER.
"""

import argparse
import operator
import os
import random
import re
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import nullcontext
from pathlib import Path

from earlier_release import earlier_clients
from waiting import eventually

import coppice
from coppice.local import PROGRAM

from . import checker, record
from .faults import Faults, await_everyone
from .fleet_load import PATIENCE_S, FleetLoad
from .load import audit
from .long_load import LongLoad
from .testbed import Testbed
from .training_load import TrainingLoad
from .wide_load import WideLoad

CRASHES = ".*(?:invariant broken|ended by SIG(?!KILL)|has hung).*"


def assert_nothing_is_left(fleet: coppice.Fleet) -> None:
    fleet.list().prune(force=True)

    def empty(host: coppice.Host) -> bool:
        return not any([host.cluster_count, host.reserved_bytes, host.counters["pool_bytes"]])

    eventually(lambda: all(map(empty, fleet.hosts())), "no host holds a page or a reservation")
    assert fleet.check().problems == []


def verdict(history: Path, finished: bool) -> tuple[list[record.Call], dict[str, list[str]]]:
    calls = record.read(history)
    broken = checker.broken_promises(calls)
    if not finished:
        broken.pop("a_patient_client_always_gets_an_answer", None)
    return calls, broken


def judge(history: Path, finished: bool) -> None:
    calls, broken = verdict(history, finished)
    print(checker.report(calls, broken), flush=True)
    assert not broken, f"promises were broken: see {history}"


def exit_once_broken(bed: Testbed, history: Path) -> None:
    """A fleet with a bug may also hang, and would then take minutes to give up."""
    while not (found := verdict(history, finished=False))[1]:
        time.sleep(2)
    print(checker.report(*found), flush=True)
    try:
        bed.__exit__()
    finally:
        os._exit(1)


def drawn(plan: list[str], minutes: float, rng: random.Random) -> Iterator[str]:
    """All of its steps in a random order, again and again."""
    end = time.monotonic() + 60 * minutes
    while True:
        for step in rng.sample(plan, len(plan)):
            if time.monotonic() > end:
                return
            yield step


def go_through(faults: Faults, load: FleetLoad, plan: Iterable[str]) -> None:
    faults.await_answers(200)
    for step in plan:
        print(step, flush=True)
        faults.make(*step.split("+"))
    before = load.progress()
    eventually(
        lambda: load.has_had(0) and all(map(operator.gt, load.progress(), before)),
        "training, and each other story, has gone on",
    )


def run(bed: Testbed, history: Path, options: argparse.Namespace) -> None:
    rng = random.Random(options.seed)
    recorder = record.Recorder(history)
    if options.stop_early:
        threading.Thread(target=exit_once_broken, args=(bed, history), daemon=True).start()
    with coppice.connect(bed.fleet, patience=PATIENCE_S) as fleet:
        await_everyone(bed, fleet)
        terms = bed.fleet, recorder, "minimal", rng.getrandbits(32)
        wide = options.load
        with wide(*terms, toil_mib=2) if wide else FleetLoad(*terms) as load:
            faults = Faults(bed, fleet, load, recorder, rng)
            try:
                plan, minutes = options.plan, options.minutes
                go_through(faults, load, drawn(plan, minutes, rng) if minutes else plan)
            except Exception:
                print("exit codes:", {each: each.exit_code for each in bed.machines}, flush=True)
                judge(history, finished=False)  # A wrong answer may be why it is stuck.
                raise
        try:
            faults.await_health()
            audit(load.patient, history)
        finally:
            judge(history, finished=True)
        assert_nothing_is_left(fleet)
    for host in bed.hosts:
        assert not re.findall(CRASHES, host.log.read_text(errors="replace")), f"see {host.log}"


def main() -> None:
    parser = argparse.ArgumentParser(
        "history.trial", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("plan", nargs="*", help="names from faults.py; A+B makes both at once")
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--members", type=int, default=3, help="of etcd")
    parser.add_argument("--memory", default="8GiB", help="each host's budget")
    parser.add_argument("--program", type=Path, default=PROGRAM, help="until it is upgraded")
    for name, load in {"wide": WideLoad, "long": LongLoad, "training": TrainingLoad}.items():
        words = f"the load of {name}_load.py"
        parser.add_argument(f"--{name}", dest="load", action="store_const", const=load, help=words)
    parser.add_argument("--minutes", type=float, help="draws on the plan at random for this long")
    parser.add_argument("--threads", type=int, default=3, help="each host's")
    parser.add_argument("--stop-early", action="store_true", help="at the first wrong answer")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    options = parser.parse_intermixed_args()
    print(f"seed {options.seed}", flush=True)

    options.folder.mkdir(parents=True, exist_ok=True)
    history = options.folder / "history"
    shape = options.hosts, options.members, options.memory
    with Testbed(options.folder.resolve(), *shape, options.program, options.threads) as bed:
        with nullcontext() if options.program == PROGRAM else earlier_clients():
            run(bed, history, options)


if __name__ == "__main__":
    main()
