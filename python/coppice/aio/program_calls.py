"""Runs the `coppice` program, for work that only it knows how to do."""

import json
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .. import errors
from ..cancellations import Interrupted, is_cancelled
from ..program import PROGRAM
from ..v1 import coppice_pb2 as api
from . import runtime
from .connection import Connection

_POLL_S = 0.02
_LONGEST_PATIENCE_S = 10**6


async def run(
    arguments: list[str], progress: Callable[[str], object] | None = None
) -> subprocess.CompletedProcess[str]:
    """`progress` is given the lines of its stderr. If this is cancelled, so is the program."""
    with tempfile.TemporaryDirectory(prefix="coppice-") as scratch:
        out, log = Path(scratch, "out"), Path(scratch, "log")
        with out.open("wb") as stdout, log.open("wb") as stderr:
            process = subprocess.Popen(
                [str(PROGRAM), *arguments], stdin=subprocess.DEVNULL, stdout=stdout, stderr=stderr
            )
        try:
            await _follow(process, log, progress or (lambda line: None))
        finally:
            process.send_signal(signal.SIGINT)
            await runtime.off_loop(process.wait)
        printed = out.read_text(errors="replace"), log.read_text(errors="replace")
    return subprocess.CompletedProcess(arguments, process.returncode, *printed)


async def call_fleet(connection: Connection, command: str, *arguments: str) -> Any:
    """Gives the JSON that a command prints, or raises its error."""
    if not shutil.which(PROGRAM):
        raise errors.InvalidRequest(f"`{command}` needs the `coppice` program on PATH")
    patience_s = min(connection._current_patience_s(), _LONGEST_PATIENCE_S)
    options = "--json", f"--dir={connection._folder.path}", f"--patience={patience_s:f}"
    done = await run([command, *options, *arguments])
    if not done.stdout:
        raise errors.Error(f"`coppice {command}` ended with {done.returncode}: {done.stderr}")
    printed = json.loads(done.stdout)
    if done.returncode == 0:
        return printed
    reason = dict(api.Error.Reason.items()).get(printed["error"]["reason"], api.Error.CANCELLED)
    raise errors.from_message(api.Error(reason=reason, message=printed["error"]["message"]))


async def _follow(
    process: subprocess.Popen[bytes], log: Path, progress: Callable[[str], object]
) -> None:
    with log.open(errors="replace") as reader:
        while process.returncode is None:
            await runtime.sleep(_POLL_S)
            if is_cancelled():
                raise Interrupted("the call was cancelled")
            for line in [] if process.poll() else reader.read().splitlines():
                progress(line)
