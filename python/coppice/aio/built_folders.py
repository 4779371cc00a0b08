"""Has the `coppice` program build and pull an environment's images, on this machine."""

import os
import shutil
import sys
import tempfile
import uuid
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from .. import errors
from ..arguments import BundledEnvironment
from ..program import PROGRAM
from . import program_calls

if sys.version_info >= (3, 11):
    import tomllib
else:
    import tomli as tomllib

_NEW_LOCK = """\
# The day of the first build. It is the guests' date, unless environment.toml has a
# `date` or a `base`.
date = "{}"
"""


@asynccontextmanager
async def built(
    folder: Path, arch: str, progress: Callable[[str], object] | None
) -> AsyncIterator[Path]:
    """Gives the folder to send, which is `folder` itself if there is nothing to build or pull."""
    if not _needs_building(folder):
        pin_date(folder, progress)
        yield folder
        return
    if not shutil.which(PROGRAM):
        raise errors.BadEnvironment(
            f"{folder} uses build, pull, pack or a base of your own, which need the `coppice` "
            "program on PATH. Or run `coppice build FOLDER OUTPUT` on another machine, and create "
            "from OUTPUT"
        )
    with tempfile.TemporaryDirectory(prefix="coppice-") as scratch:
        output = Path(scratch, "built")
        options = ["--arch", arch] if arch else []
        command = ["build", *options, "--", str(folder), str(output)]
        if (done := await program_calls.run(command, progress)).returncode != 0:
            raise errors.BadEnvironment(f"\n{done.stderr}".rpartition("\ncoppice: ")[2].strip())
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


def own_base(folder: Path) -> Path | None:
    """The folder of its `base`, unless that is a bundled environment."""
    name = (_read_toml(folder / "environment.toml") or {}).get("base")
    if not isinstance(name, str) or not ("/" in name or name in (".", "..")):
        return None
    return folder / ".built/base" if (folder / ".built").exists() else folder / name


def pin_date(folder: Path, progress: Callable[[str], object] | None = None) -> str:
    """Pins today's date as `coppice create` does. Gives the pinned date, or "" if none applies."""
    lock = folder / "environment.lock"
    settings = _read_toml(folder / "environment.toml")
    if settings is None or settings.keys() & {"date", "base"}:
        return ""
    if not lock.exists() and not (folder / ".built").exists():
        draft = folder / f".environment.lock.{uuid.uuid4().hex}"
        try:
            draft.write_text(_NEW_LOCK.format(datetime.now(timezone.utc).date()))
            draft.replace(lock)
        except OSError as error:
            if progress:
                progress(
                    "today's date cannot be pinned, so the guests' is 2030-01-01. "
                    f"Put a `date` in environment.toml: {error}"
                )
    return str((_read_toml(lock) or {}).get("date", ""))


def _read_toml(path: Path) -> dict[str, Any] | None:
    try:
        return tomllib.loads(path.read_text("utf-8-sig"))
    except (OSError, RecursionError, ValueError):
        return None  # The host, or the upload, says what is wrong.


def _needs_building(folder: Path) -> bool:
    keys = {key for entry in _entries(folder) for key in entry}
    has_work = keys & {"build", "pack", "pull"} or own_base(folder)
    return bool(has_work) and not (folder / ".built").exists()


def _entries(folder: Path) -> list[dict[str, Any]]:
    """Those of its lists of images and files."""
    settings = _read_toml(folder / "environment.toml") or {}
    lists = [settings.get("images"), settings.get("files")]
    entries = [each for one in lists for each in (one if isinstance(one, list) else [one])]
    return [each for each in entries if isinstance(each, dict)]
