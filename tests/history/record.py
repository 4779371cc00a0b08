"""A history on disk. The order of its lines says what came before what."""

import json
import math
import os
import threading
import time
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

CLOCK_ERROR_S = 0.5  # Between machines.
SILENCING = "cut_off", "mute", "kill_quorum", "pause_quorum"


@dataclass
class Call:
    """One request, with all of its automatic retries."""

    kind: str
    arguments: dict[str, Any]
    began: float
    ended: float = math.inf
    """Infinite if no answer came, so that it may take effect at any time, or never."""
    answer: dict[str, Any] = field(default_factory=dict)
    error: str = ""
    via: str = ""
    """In a fleet: the one host that its client tried, or "patient" if that would try any."""
    began_s: float = 0
    ended_s: float = math.inf
    """By the client's steady clock. Only a time to live is judged by these."""

    @property
    def ok(self) -> bool:
        return self.ended < math.inf and not self.error

    def __getitem__(self, name: str) -> Any:
        return self.answer[name] if name in self.answer else self.arguments[name]

    def __str__(self) -> str:
        via = f" via {self.via}" if self.via else ""
        return f"{self.kind} {self.arguments}{via} (lines {self.began} to {self.ended})"


class Recorder:
    """Appends to a history. With `durable`, a request is on disk before it is sent."""

    def __init__(self, path: Path, durable: bool = False) -> None:
        self._file = open(path, "ab", buffering=0)
        lengths = [len(line) for line in whole_lines(path)]
        self._file.truncate(sum(lengths))
        self._lines = len(lengths)
        self._durable = durable
        self._lock = threading.Lock()

    def begin(self, kind: str, arguments: dict[str, Any], via: str = "") -> int:
        number = self._append({"kind": kind, "arguments": arguments, "via": via})
        if self._durable:
            os.fdatasync(self._file.fileno())
        return number

    def end(self, began: int, answer: dict[str, Any], error: str = "") -> None:
        self._append({"began": began, "answer": answer, "error": error})

    def note(self, text: str) -> None:
        """For a person who reads the history, such as when a fault was made."""
        self._append({"note": text})

    def _append(self, entry: dict[str, Any]) -> int:
        with self._lock:
            entry["time"] = round(time.time(), 3)  # For matching it with logs.
            entry["steady_s"] = time.monotonic()
            self._file.write(json.dumps(entry).encode() + b"\n")
            self._lines += 1
            return self._lines


def whole_lines(path: Path) -> Iterator[bytes]:
    """A power loss may have torn the last."""
    with open(path, "rb") as file:
        yield from (line for line in file if line.endswith(b"\n"))


def read(path: Path, fault_logs: Iterable[Path] = ()) -> list[Call]:
    calls: dict[int, Call] = {}
    times = []
    for number, line in enumerate(whole_lines(path), start=1):
        entry = json.loads(line)
        times.append(entry["time"])
        if "kind" in entry:
            calls[number] = Call(entry["kind"], entry["arguments"], number, via=entry["via"])
            calls[number].began_s = entry["steady_s"]
        elif "began" in entry:
            call = calls[entry["began"]]
            call.ended, call.answer, call.error = number, entry["answer"], entry["error"]
            call.ended_s = entry["steady_s"]
    return [*calls.values(), *faults_in(fault_logs, times)]


def faults_in(logs: Iterable[Path], times: list[float]) -> Iterator[Call]:
    """What server.py did on each machine, placed among the lines that were written at `times`."""
    parts = defaultdict(list)
    for log in logs:
        for entry in map(json.loads, log.read_text().splitlines()):
            if "turn" in entry:
                parts[entry["turn"], entry["name"]].append(entry)

    def call(kind: str, arguments: dict[str, Any], began: float, ended: float) -> Call:
        return Call(kind, arguments, bisect(times, began) + 0.5, bisect(times, ended) + 0.5)

    for (_, name), entries in parts.items():
        began, ended = max(e["began"] for e in entries), min(e["ended"] for e in entries)
        yield call("fault", {"name": name}, began - CLOCK_ERROR_S, ended + CLOCK_ERROR_S)
        victims = entries[0]["victims"]
        if name in SILENCING and len(entries) == len(victims):
            hosts = [f"{each}:7400" for each in victims] if len(victims) == 1 else "all"
            silence = {"hosts": hosts, "relays": False}
            yield call("silence", silence, began + CLOCK_ERROR_S, ended - CLOCK_ERROR_S)
