"""The latest episodes, kept in files so that `coppice web` can show them once pruned.

Their folder is `episodes` in the fleet's, or $COPPICE_EPISODES, unless that is "off". ID.episode
has two lines of JSON: a summary to list, and the trajectory. src/cli/episode_log.cc reads it.
"""

from __future__ import annotations

import functools
import itertools
import json
import logging
import os
import tempfile
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from .task import Score
from .trajectory_format import Trajectory, failed, scored

if TYPE_CHECKING:
    from .episode import Episode

COPY_OF = "episode-copy-of"
"""The label of a copy that `attach` has made. It has the id of the first episode of its line."""

_MOST_FILES = 2000
_MOST_BYTES = 256 << 20
_TRIM_EVERY = 50
_IN_SUMMARY = "task", "level", "faults", "reward"
_recorded = itertools.count()


def record(episode: Episode, score: Score, digest: str) -> None:
    """A start that nobody has acted on is no sibling of the rollouts that are forked from it."""
    is_untouched = episode._is_start and not episode.steps
    _write(episode, scored(episode, score, digest), episode.id if is_untouched else episode._group)


def record_failure(episode: Episode, error: BaseException) -> None:
    """For one that has no reward, so that its group does not look whole."""
    _write(episode, failed(episode, error), episode._group)


def record_cut_short(episode: Episode, error: BaseException) -> None:
    """Leaves alone a reward that it had earned before that action."""
    with suppress(OSError, ValueError):
        if folder := _folder_of(episode):
            with open(folder / f"{episode.id}.episode", "rb") as saved:
                if "reward" in json.loads(saved.readline()):
                    return
    record_failure(episode, error)


def _folder_of(episode: Episode) -> Path | None:
    if (chosen := os.environ.get("COPPICE_EPISODES")) == "off":
        return None
    return Path(chosen or episode.cluster._connection._folder.path / "episodes")


def _write(episode: Episode, trajectory: Trajectory, group: str) -> None:
    """An unwritable folder costs the page its episodes, and never a trainer its score."""
    if not (folder := _folder_of(episode)):
        return
    summary = {key: trajectory[key] for key in _IN_SUMMARY if key in trajectory}
    summary |= {"id": episode.id, "group": group, "step_count": len(episode.steps)}
    if original := episode.cluster.labels.get(COPY_OF):
        summary["copy_of"] = original
    try:
        folder.mkdir(mode=0o700, exist_ok=True)
        if next(_recorded) % _TRIM_EVERY == 0:
            _trim(folder)
        with tempfile.NamedTemporaryFile(
            "w", suffix=".episode~", dir=folder, delete=False
        ) as draft:
            draft.write(f"{json.dumps(summary)}\n{json.dumps(trajectory)}\n")
        os.replace(draft.name, folder / f"{episode.id}.episode")
    except OSError as error:
        _warn_once(
            f"`coppice web` will show no episodes: cannot write to {folder}: {error.strerror}"
        )


def _trim(folder: Path) -> None:
    """Other processes may be doing the same."""
    files = []
    for path in folder.iterdir():
        with suppress(FileNotFoundError):
            if path.suffix in (".episode", ".episode~"):
                status = path.stat()
                files.append((status.st_mtime_ns, status.st_size, path))
    total = 0
    for count, (_, size, path) in enumerate(sorted(files, reverse=True)):
        total += size
        if count >= _MOST_FILES or total > _MOST_BYTES:
            path.unlink(missing_ok=True)


@functools.cache
def _warn_once(message: str) -> None:
    logging.getLogger(__name__).warning(message)
