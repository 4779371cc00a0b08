"""The host and the members of etcd that one task runs."""

import signal
import subprocess
import sys
import threading
from pathlib import Path

from ..program import PROGRAM
from .options import JobError

RESTART_SECONDS = 0.5
MEMBER_STOP_SECONDS = 20
CLEAN_EXIT_CODES = (0, 3)  # The second is that of a host whose disk is still needed.


def say(text: str) -> None:
    print(f"coppice job: {text}", file=sys.stderr, flush=True)


def run_coppice(*arguments: object) -> None:
    """What it reports goes to standard error, since standard output is the command's."""
    words = [str(PROGRAM), *map(str, arguments)]
    if subprocess.run(words, stdin=subprocess.DEVNULL, stdout=sys.stderr).returncode != 0:
        raise JobError(f"`coppice {arguments[0]}` failed")


class Server:
    """Runs `coppice ARGUMENTS`, and again whenever it ends.

    Slurm signals every process of a job that it cancels. The fleet must come back after that, for
    the last save.
    """

    def __init__(self, arguments: list[str], log: Path, stop_signal: signal.Signals) -> None:
        self._arguments = arguments
        self._log = log
        self._stop_signal = stop_signal
        self._stopping = threading.Event()
        self._process = self._start()
        self._keeper = threading.Thread(target=self._keep_running, daemon=True)
        self._keeper.start()

    def _start(self) -> "subprocess.Popen[bytes]":
        with self._log.open("ab") as log:
            command = [str(PROGRAM), *self._arguments]
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def _keep_running(self) -> None:
        said = ""
        while not self._stopping.wait(RESTART_SECONDS):
            if (code := self._process.poll()) is None:
                continue
            last_line = self._log.read_text(errors="replace").strip().rpartition("\n")[2]
            if code not in CLEAN_EXIT_CODES and last_line != said:
                say(f"`coppice {self._arguments[0]}` ended with {code}. {self._log}: {last_line}")
                said = last_line
            self._process = self._start()

    def begin_to_stop(self) -> None:
        self._stopping.set()
        self._keeper.join()
        self._process.send_signal(self._stop_signal)

    def await_stop(self) -> None:
        try:
            self._process.wait(MEMBER_STOP_SECONDS)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
