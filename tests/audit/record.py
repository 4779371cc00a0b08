"""What clients sent and got back, as lines of JSON. One line begins a call, and another ends it."""

import itertools
import json
import math
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = open(path, "w", buffering=1)
        self._lock = threading.Lock()
        self._numbers = itertools.count(1)
        self._began = time.monotonic()
        self._logs: dict[tuple[int, str], int] = {}

    def now(self) -> float:
        return time.monotonic() - self._began

    def begin(self, op: str, on: list[str], **args: Any) -> int:
        with self._lock:
            n = next(self._numbers)
            who = threading.current_thread().name
            self._write(n=n, op=op, on=on, who=who, t0=self.now(), args=args)
        return n

    def end(self, n: int, out: Any = None, error: str = "", message: str = "") -> None:
        with self._lock:
            self._write(n=n, t1=self.now(), out=out, error=error, message=message)

    def note(self, op: str, out: Any, **args: Any) -> None:
        self.end(self.begin(op, [], **args), out)

    def log(self, tokens: list[str]) -> int:
        """Numbers a guest's list of tokens. Lists share their beginnings, to save room."""
        node = 0
        with self._lock:
            for token in tokens:
                if (node, token) not in self._logs:
                    self._logs[node, token] = len(self._logs) + 1
                    self._write(log=len(self._logs), after=node, token=token)
                node = self._logs[node, token]
        return node

    def _write(self, **fields: Any) -> None:
        self._file.write(json.dumps(fields, separators=(",", ":")) + "\n")


@dataclass
class Call:
    n: int
    op: str
    on: list[str]
    who: str
    t0: float
    args: dict[str, Any]
    t1: float = math.inf
    out: Any = None
    error: str = "Unanswered"
    message: str = ""

    def __str__(self) -> str:
        on = ",".join(self.on[:6]) + ("..." if len(self.on) > 6 else "")
        end = f"{self.error}: {self.message[:240]}" if self.error else "ok"
        when = f"{self.t0:.2f}-{self.t1:.2f} s"
        return f"#{self.n} {self.op}({on}) {str(self.args)[:300]} at {when} -> {end}"


def read(path: Path) -> tuple[list[Call], dict[int, tuple[int, str]]]:
    """The calls, and for each list's number, the list before it and its last token."""
    calls: dict[int, Call] = {}
    logs: dict[int, tuple[int, str]] = {}
    for line in path.read_text().split("\n")[:-1]:
        entry = json.loads(line)
        if "log" in entry:
            logs[entry["log"]] = entry["after"], entry["token"]
        elif "op" in entry:
            calls[entry["n"]] = Call(**entry)
        else:
            vars(calls[entry["n"]]).update(entry)
    return list(calls.values()), logs
