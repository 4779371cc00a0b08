"""Work that never ends by itself, and ways to see that it has been ended."""

import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from waiting import PATIENCE_S, eventually

import coppice

SLEEP = "echo begun; echo once >> /run/runs; exec sleep infinity"
YEAR_S = 365 * 86400
# Calls on a `cluster`, with the request id `name`, as Python source.
CALLS = {
    "exec": f"cluster.exec({SLEEP!r}, 'm0', request_id=name)",
    "advance": f"cluster.advance({YEAR_S}, request_id=name)",
}
# Tells a call that ends at its deadline from one that waits for something else.
LATE_S = PATIENCE_S / 6


def now_ns(cluster: coppice.Cluster) -> int:
    return cluster.status().moment.instant_ns


def stands_still(cluster: coppice.Cluster) -> bool:
    before = now_ns(cluster)
    time.sleep(0.3)
    return now_ns(cluster) == before


def await_running(cluster: coppice.Cluster, since_ns: int) -> None:
    eventually(lambda: now_ns(cluster) > since_ns + 10**9, "the work moves its clock")


def is_sleeping(cluster: coppice.Cluster) -> bool:
    return cluster["m0"].exec("sleep 0.2; grep -qsx sleep /proc/*/comm").ok


def cancels(cluster: coppice.Cluster) -> list[str]:
    return [each.detail for each in cluster.history() if each.kind == "cancel"]


@contextmanager
def client(folder: Path, ids: list[str], call: str) -> Iterator[subprocess.Popen[bytes]]:
    """Another process that makes the call, on a group of these clusters."""
    script = f"""
import coppice, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
fleet = coppice.connect({str(folder)!r})
cluster = fleet.group(map(fleet.get, {ids!r}))
name = {ids[0]!r}
{call}
"""
    with subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()
