"""The training load for hours, on a fleet of this machine, to show what creeps up.

It takes the options of training.py. Every half minute it notes what the fleet's processes hold, as
the kernel reports it, and it ends with a row for each sixth of the run.
"""

import os
import sys
import threading
from contextlib import suppress
from pathlib import Path

import figures
import training
from figures import note, percentile
from tally import Tally

import coppice

LOOK_EVERY_S = 30
PARTS = 6
LEVELS = "daemon_mib", "engine_mib", "etcd_mib", "store_mib", "etcd_disk_mib", "files", "threads"


def status(pids: list[int], field: str) -> int:
    texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
    return sum(int(text.split(f"\n{field}:")[1].split()[0]) for text in texts)


def disk_mib(folder: Path, pattern: str) -> int:
    total = 0
    for file in folder.glob(pattern):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total >> 20


def etcd_pids(folder: Path) -> list[int]:
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "comm").read_text() == "etcd\n":
                if str(folder) in (process / "cmdline").read_text():
                    pids.append(int(process.name))
    return pids


def levels(fleet: coppice.Fleet, folder: Path) -> dict[str, int]:
    """Each is a sum over the whole fleet."""
    hosts = fleet.hosts()
    daemons, engines = [host.pid for host in hosts], [host.engine_pid for host in hosts]
    etcds = etcd_pids(folder)
    return {
        "daemon_mib": status(daemons, "VmRSS") >> 10,
        "engine_mib": status(engines, "VmRSS") >> 10,
        "etcd_mib": status(etcds, "VmRSS") >> 10,
        "store_mib": disk_mib(folder, "hosts/*/store/*"),
        "etcd_disk_mib": disk_mib(folder, "**/member/snap/db"),
        "files": sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in daemons + engines + etcds),
        "threads": status(daemons + engines, "Threads"),
    }


def watch(folder: Path, tally: Tally, done: threading.Event) -> None:
    with coppice.connect(folder) as fleet:
        while not done.wait(LOOK_EVERY_S):
            try:
                now = levels(fleet, folder)
            except (coppice.Error, OSError) as error:
                note(f"cannot see the fleet: {error}")
                continue
            note("  ".join(f"{name} {level}" for name, level in now.items()))
            for name, level in now.items():
                tally.note(name, level)


def row(tally: Tally, since: float, until: float) -> dict[str, float]:
    def at(percent: int, name: str) -> float:
        return percentile(tally.values(name, since, until), percent)

    counts = {"forks": len(tally.values("ready", since, until)), "clusters": at(50, "clusters")}
    times = {
        f"{name}_p{percent}_ms": round(1000 * at(percent, name), 1)
        for name in ("ready", "usable", "command")
        for percent in (50, 99)
    }
    return counts | {name: at(50, name) for name in LEVELS} | times


def main() -> int:
    options = training.parse_command_line(figures.command_line(__doc__))
    tally, done = Tally(), threading.Event()
    with figures.fleet_folder(options) as folder:
        watcher = threading.Thread(target=watch, args=(folder, tally, done), daemon=True)
        watcher.start()
        measured = training.measure(options, folder, tally)
        done.set()
        watcher.join()
    began, length = min(tally.samples["began"])[0], options.seconds / PARTS
    for part in range(PARTS):
        since = began + part * length
        measured[f"to minute {(part + 1) * length / 60:.0f}"] = row(tally, since, since + length)
    figures.report(options, measured)
    return 1 if measured["rollouts"]["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(main())
