"""Samples a local fleet's processes and this one from /proc: CPU time, memory, disk and waits."""

import os
import threading
import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from glob import glob
from pathlib import Path
from typing import NamedTuple

import coppice

_PERIOD_S = 0.25
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")


class Sample(NamedTuple):
    """Each figure is a total so far, but for `resident_bytes`."""

    time_s: float
    cpu_s: dict[str, float]
    """By kind of process."""
    cores_s: dict[str, float]
    """What the kernel says that the cores did, whoever used them."""
    resident_bytes: int
    written_bytes: int
    sent_bytes: int


def _cpu_s(pid: int) -> float:
    """By the process's CPU clock, which also counts its threads that have ended."""
    return time.clock_gettime(~pid << 3 | 2)


def _cores_s() -> dict[str, float]:
    ours = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    ticks: Counter[str] = Counter()
    # The kernel does the work of packets in soft interrupts.
    columns = ["computing"] * 3 + ["idle", "disk", "computing", "sending", "stolen"]
    for line in Path("/proc/stat").read_text().splitlines():
        name, *counts = line.split()
        if name in ours:
            for column, count in zip(columns, counts):
                ticks[column] += int(count)
    return {column: count / _TICKS_PER_S for column, count in ticks.items()}


def _sent_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()[2:]
    return sum(int(line.partition(":")[2].split()[8]) for line in lines)


def _with_descendants(pid: int) -> list[int]:
    children: list[int] = []
    for listing in glob(f"/proc/{pid}/task/*/children"):
        with suppress(OSError):  # The thread has ended.
            children += map(int, Path(listing).read_text().split())
    return [pid, *(each for child in children for each in _with_descendants(child))]


class ProcessMeter:
    """Samples from the start of its `with` block to the end. Its own CPU time is left out."""

    def __init__(self, folder: Path, hosts: Iterable[coppice.Host]) -> None:
        self.samples: list[Sample] = []
        self._kinds = {os.getpid(): "client"}
        for host in hosts:
            self._kinds |= {host.pid: "daemon", host.engine_pid: "engine"}
        members = [int(each.read_text().split()[0]) for each in folder.glob("run/etcd*.pid")]
        if not members:
            raise SystemExit(f"{folder} has no members of etcd. Use a fleet of `coppice up`.")
        self._kinds |= {pid: "etcd" for member in members for pid in _with_descendants(member)}
        self._own_cpu_s = 0.0
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_ended)

    def __enter__(self) -> "ProcessMeter":
        self._sample()
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._ended.set()
        self._thread.join()
        self._sample()

    def at(self, time_s: float) -> Sample:
        return min(self.samples, key=lambda sample: abs(sample.time_s - time_s))

    def _sample_until_ended(self) -> None:
        while not self._ended.wait(_PERIOD_S):
            self._sample()
            self._own_cpu_s = time.thread_time()

    def _sample(self) -> None:
        cpu_s = dict.fromkeys(["engine", "daemon", "etcd"], 0.0) | {"client": -self._own_cpu_s}
        resident = written = 0
        for pid, kind in self._kinds.items():
            cpu_s[kind] += _cpu_s(pid)
            resident += int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * _PAGE_BYTES
            if kind != "engine":  # It has no files, and only root may read its counts.
                counts = Path(f"/proc/{pid}/io").read_text()
                written += int(counts.split("write_bytes:")[1].split()[0])
        self.samples.append(
            Sample(time.monotonic(), cpu_s, _cores_s(), resident, written, _sent_bytes())
        )
