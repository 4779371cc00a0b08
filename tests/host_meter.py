"""What a host holds, above all as the kernel and the file system report it."""

import threading
from contextlib import suppress
from pathlib import Path

from small_disk import store_of

import coppice

MIB = 1 << 20


def status_bytes(pid: int, field: str) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next((int(line.split()[1]) * 1024 for line in lines if line.startswith(field)), 0)


def weigh(fleet: coppice.Fleet, cluster: coppice.Cluster) -> coppice.Activity:
    return next(each for each in fleet.activity(weigh=True) if each.cluster == cluster.id)


class HostMeter:
    """As a context manager, it also watches for the peak of resident memory."""

    def __init__(self, fleet: coppice.Fleet) -> None:
        self._fleet = fleet
        [self.host] = fleet.hosts()
        # Through the process, which may have mounts of its own.
        self.store = store_of(self.host)
        self._peak_bytes = 0
        self._stop = threading.Event()
        self._watcher = threading.Thread(target=self._watch)

    def resident_bytes(self) -> int:
        return sum(status_bytes(pid, "VmRSS") for pid in (self.host.pid, self.host.engine_pid))

    def disk_bytes(self) -> int:
        total = 0
        for file in self.store.iterdir():
            with suppress(FileNotFoundError):
                total += file.stat().st_size
        return total

    def assert_engine_survives(self) -> None:
        """A host heals after a crash of its engine, so no client would notice one."""
        [host] = self._fleet.hosts()
        assert host.engine_pid == self.host.engine_pid, "the engine has crashed"

    def assert_within_budget(self) -> None:
        # The kernel's own peak misses nothing between samples, but is of one process.
        peak = max(self._peak_bytes, status_bytes(self.host.engine_pid, "VmHWM"))
        print(f"resident memory peaked at {peak / self.host.budget_bytes:.1%} of the budget")
        assert peak <= 1.05 * self.host.budget_bytes

    def __enter__(self) -> "HostMeter":
        self._watcher.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._watcher.join()

    def _watch(self) -> None:
        with suppress(OSError):
            while not self._stop.wait(0.005):
                self._peak_bytes = max(self._peak_bytes, self.resident_bytes())
