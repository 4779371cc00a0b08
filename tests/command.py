"""Runs the `coppice` command on a test's fleet."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from coppice.local import PROGRAM


def output(local, *arguments, **options) -> str:
    done = local.run(*arguments, **options)
    assert done.returncode == 0, done.stderr
    return done.stdout


def spawn(local, command, *arguments, **options) -> Any:
    options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, **options}
    return subprocess.Popen([PROGRAM, command, f"--dir={local.dir}", *arguments], **options)


@contextmanager
def forwarded(local, cluster, machine: str, server: object) -> Iterator[int]:
    """The local port of a `coppice forward`, which must stop cleanly afterwards."""
    with spawn(local, "forward", "--json", cluster.id, machine, str(server)) as forward:
        try:
            yield json.loads(forward.stdout.readline())["port"]
        finally:
            forward.terminate()
    assert forward.returncode == 0
