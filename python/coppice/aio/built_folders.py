"""Has the `coppice` program build and pull an environment's images, on this machine."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

from .. import errors
from ..arguments import BundledEnvironment
from ..cancellations import Interrupted, is_cancelled
from ..program import PROGRAM
from . import runtime

if sys.version_info >= (3, 11):
    import tomllib
else:
    import tomli as tomllib

_POLL_S = 0.02


@asynccontextmanager
async def built(
    folder: Path, arch: str, progress: Callable[[str], object] | None
) -> AsyncIterator[Path]:
    """Gives the folder to send, which is `folder` itself if there is nothing to build or pull."""
    if not _needs_building(folder):
        yield folder
        return
    if not shutil.which(PROGRAM):
        raise errors.BadEnvironment(
            f"{folder} uses build, pull or pack, which need the `coppice` program on PATH. Or "
            "run `coppice build FOLDER OUTPUT` on another machine, and create from OUTPUT"
        )
    with tempfile.TemporaryDirectory(prefix="coppice-") as scratch:
        output = Path(scratch, "built")
        options = ["--arch", arch] if arch else []
        command = [str(PROGRAM), "build", *options, "--", str(folder), str(output)]
        await _run(command, Path(scratch, "log"), progress or (lambda line: None))
        yield output


def folder_of(environment: str | os.PathLike[str]) -> Path | None:
    """The folder that this names, if it is one with an environment.toml."""
    path = Path(environment)
    folder = path.parent if path.name == "environment.toml" else path
    may_be_a_folder = not isinstance(environment, BundledEnvironment)
    return folder if may_be_a_folder and (folder / "environment.toml").is_file() else None


def sources(folder: Path) -> list[Path]:
    """The paths on this machine that an environment's images and files are made from."""
    paths = []
    for entry in _entries(folder):
        named = {key: value for key, value in entry.items() if isinstance(value, str)}
        paths += [folder / named[key] for key in ("from", "pack", "build") if key in named]
        if "dockerfile" in named:
            paths.append(folder / named.get("build", "") / named["dockerfile"])
    return paths


def _needs_building(folder: Path) -> bool:
    keys = {key for entry in _entries(folder) for key in entry}
    return bool(keys & {"build", "pack", "pull"}) and not (folder / ".built").exists()


def _entries(folder: Path) -> list[dict[str, Any]]:
    """Those of its lists of images and files."""
    try:
        settings = tomllib.loads((folder / "environment.toml").read_text("utf-8-sig"))
    except (OSError, RecursionError, ValueError):
        return []  # The host, or the upload, says what is wrong.
    lists = [settings.get("images"), settings.get("files")]
    entries = [each for one in lists for each in (one if isinstance(one, list) else [one])]
    return [each for each in entries if isinstance(each, dict)]


async def _run(command: list[str], log: Path, progress: Callable[[str], object]) -> None:
    with log.open("wb") as writer, log.open(errors="replace") as reader:
        process = subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=writer
        )
        try:
            is_running = True
            while is_running:
                await runtime.sleep(_POLL_S)
                if is_cancelled():
                    raise Interrupted("the build was cancelled")
                is_running = process.poll() is None
                for line in [] if process.returncode else reader.read().splitlines():
                    progress(line)
        finally:
            process.send_signal(signal.SIGINT)
            await runtime.off_loop(process.wait)
    if process.returncode != 0:
        complaint = f"\n{log.read_text(errors='replace')}".rpartition("\ncoppice: ")[2]
        raise errors.BadEnvironment(complaint.strip())
