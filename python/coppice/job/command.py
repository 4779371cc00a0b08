"""Runs the user's command until it ends, the job's time is nearly over, or a signal comes."""

import math
import os
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

from . import slurm
from .meeting import POLL_SECONDS
from .options import JobError, Options
from .saves import Saves
from .servers import say

OUT_OF_TIME = 75  # EX_TEMPFAIL: the work is unfinished, so submit the job again.
DEFAULT_RESERVE_SECONDS = 300
ASK_EVERY_SECONDS = 60  # A running job's time limit can be changed.
# Slurm kills a job 30 s after it signals it, by default, and the save needs most of that.
GRACE_AFTER_SIGNAL_SECONDS = 5
KILLED_WITHIN_SECONDS = 1  # A process that nobody reaps stays in its group.


class TimeLimit:
    def __init__(self, options: Options) -> None:
        left = slurm.seconds_left()
        self.reserve_seconds = options.reserve_seconds or min(DEFAULT_RESERVE_SECONDS, left / 4)
        if left <= self.reserve_seconds:
            raise JobError(f"the job has {left:.0f} s left, which is no more than --reserve")
        self._ask_every_seconds = min(ASK_EVERY_SECONDS, options.save_every_seconds)
        self._note(left)

    def _note(self, left_seconds: float) -> None:
        self._stop_at = time.monotonic() + left_seconds - self.reserve_seconds
        self._ask_at = time.monotonic() + self._ask_every_seconds

    def is_near(self) -> bool:
        if time.monotonic() >= self._ask_at:
            self._ask_at = time.monotonic() + self._ask_every_seconds
            with suppress(JobError):  # While Slurm's controller is busy, its last answer holds.
                self._note(slurm.seconds_left())
        return time.monotonic() >= self._stop_at


def _start(command: list[str], options: Options, fleet: Path) -> "subprocess.Popen[bytes]":
    env = {**os.environ, "COPPICE_DIR": str(fleet), "PYTHONPATH": options.python_path}
    if not options.python_path:
        del env["PYTHONPATH"]
    try:
        # A mere process group would be stopped if it read from the terminal.
        return subprocess.Popen(command, env=env, start_new_session=True)
    except OSError as error:
        raise JobError(f"cannot run {command[0]}: {error.strerror}") from None


def _signal_group(process: "subprocess.Popen[bytes]", number: int) -> bool:
    """Returns whether any of the command's processes is left."""
    process.poll()
    try:
        os.killpg(process.pid, number)
    except ProcessLookupError:
        return False
    return True


def _stop(process: "subprocess.Popen[bytes]", grace_seconds: float) -> None:
    """The command may be a script that ends at once, while its trainer still protects clusters."""
    kill_at = time.monotonic() + grace_seconds
    _signal_group(process, signal.SIGTERM)
    while _signal_group(process, 0 if time.monotonic() < kill_at else signal.SIGKILL):
        if time.monotonic() > kill_at + KILLED_WITHIN_SECONDS:
            return
        time.sleep(POLL_SECONDS)


def run_command(
    command: list[str],
    options: Options,
    fleet: Path,
    limit: TimeLimit,
    saves: Saves,
    signalled: threading.Event,
) -> int:
    """Returns the job's exit code."""
    process = _start(command, options, fleet)
    save_at = time.monotonic() + options.save_every_seconds
    while process.poll() is None and not signalled.is_set():
        if limit.is_near():
            say(f"the job ends in {math.ceil(limit.reserve_seconds)} s. Stopping the command")
            _stop(process, limit.reserve_seconds / 4)
            return OUT_OF_TIME
        if time.monotonic() >= save_at:
            saves.begin()
            save_at = time.monotonic() + options.save_every_seconds
        time.sleep(POLL_SECONDS)
    if signalled.is_set():
        say("the job was signalled. Stopping the command")
        _stop(process, GRACE_AFTER_SIGNAL_SECONDS)
        return OUT_OF_TIME
    return process.returncode if process.returncode >= 0 else 128 - process.returncode
