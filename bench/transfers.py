"""How fast bytes get into and out of a machine: files, and a forwarded port.

Every round moves new random data, in a fresh fork, and is checked by SHA-256 at the far end. A time
ends when the last byte is where it was going: in the guest's file, or in this process.
"""

import hashlib
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import figures

import coppice
from coppice.local import PROGRAM

FILE = "/root/data"
SINK, SOURCE = 7001, 7002
SERVERS = f"""
    systemd-socket-activate -a --inetd -l {SINK} sh -c 'cat >{FILE}; echo done' 2>/dev/null &
    systemd-socket-activate -a --inetd -l {SOURCE} cat {FILE} 2>/dev/null &
    until [ $(ss -ltn | grep -c :700) = 2 ]; do sleep 0.01; done"""


def exchange(port: int, data: bytes) -> bytes:
    with socket.create_connection(("127.0.0.1", port)) as peer:
        peer.sendall(data)
        peer.shutdown(socket.SHUT_WR)
        return peer.makefile("rb").read()


class Ways:
    """Each way in, paired with its way out, as functions that return how long they took."""

    def __init__(self, folder: Path, copy: coppice.Cluster, scratch: Path) -> None:
        self._dir = f"--dir={folder}"
        self._copy = copy
        self.machine = copy.machines[0]
        self._file = scratch / "data"

    def python_file(self, data: bytes) -> Iterator[float]:
        return self._files(
            data,
            lambda: self.machine.upload(self._file, FILE),
            lambda: self.machine.download(FILE, self._file),
        )

    def cli_file(self, data: bytes) -> Iterator[float]:
        def cp(*paths: object) -> None:
            subprocess.run([PROGRAM, "cp", self._dir, *map(str, paths)], check=True)

        there = f"{self._copy.id}:{self.machine}:{FILE}"
        return self._files(data, lambda: cp(self._file, there), lambda: cp(there, self._file))

    def python_port(self, data: bytes) -> Iterator[float]:
        with self.machine.forward(SINK) as sink, self.machine.forward(SOURCE) as source:
            yield from self._ports(data, sink.port, source.port)

    def cli_port(self, data: bytes) -> Iterator[float]:
        with self._cli_forward(SINK) as sink, self._cli_forward(SOURCE) as source:
            yield from self._ports(data, sink, source)

    def _files(
        self, data: bytes, up: Callable[[], None], down: Callable[[], None]
    ) -> Iterator[float]:
        self._file.write_bytes(data)
        yield timed(up)
        self._check_arrived(data)
        self._file.unlink()
        yield timed(down)
        assert self._file.read_bytes() == data

    def _ports(self, data: bytes, sink: int, source: int) -> Iterator[float]:
        answers = []
        yield timed(lambda: answers.append(exchange(sink, data)))
        self._check_arrived(data)
        yield timed(lambda: answers.append(exchange(source, b"")))
        assert answers == [b"done\n", data]

    def _check_arrived(self, data: bytes) -> None:
        there = self.machine.exec(["sha256sum", FILE]).check().stdout.split()[0]
        assert there == hashlib.sha256(data).hexdigest()

    @contextmanager
    def _cli_forward(self, port: int) -> Iterator[int]:
        words = [str(PROGRAM), "forward", self._dir, "--json", self._copy.id, self.machine]
        with subprocess.Popen([*words, str(port)], stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                yield json.loads(process.stdout.readline())["port"]
            finally:
                process.terminate()


def timed(work: Callable[[], None]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--megabytes", type=int, default=100)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--clock", default="live", choices=["live", "stepped"])
    options = parser.parse_args()

    rates: dict[str, list[float]] = {}
    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        base = fleet.create(options.environment, "stepped", progress=figures.note)
        base.machines[0].exec(SERVERS).check()
        ways = [Ways.python_file, Ways.cli_file, Ways.python_port, Ways.cli_port]
        for way in options.rounds * ways:
            [copy] = base.fork(1, clock=options.clock)
            with tempfile.TemporaryDirectory() as scratch:
                data = os.urandom(options.megabytes * 10**6)
                inward, outward = way(Ways(folder, copy, Path(scratch)), data)
            for name, seconds in ("in", inward), ("out", outward):
                rates.setdefault(f"{way.__name__}_{name}", []).append(options.megabytes / seconds)
            copy.prune()
        base.prune()

    summaries: dict[str, Callable] = {"worst": min, "median": statistics.median, "best": max}
    figures.report(
        options,
        {
            f"{way}_MB_s": {name: round(of(each), 1) for name, of in summaries.items()}
            for way, each in rates.items()
        },
    )


if __name__ == "__main__":
    main()
