"""A throwaway fleet on this machine, for tests, benchmarks and experiments."""

import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from .blocking import Fleet, connect
from .errors import Error
from .program import BUILD as BUILD  # noqa: F401
from .program import PROGRAM as PROGRAM


class LocalFleet:
    """Runs `coppice up` in a temporary folder. On the way out it stops the fleet and removes that.

    Its arguments are the options of `coppice up`, and `env` is added to the environment of the
    fleet's processes. `program` is the `coppice` to run, if not this package's own.
    """

    dir: Path
    """The fleet's folder, which others may take as $COPPICE_DIR."""
    program: Path
    """The `coppice` that `up` and the other commands run. Change it to try an upgrade."""

    def __init__(
        self,
        memory: str | None = None,
        hosts: int = 1,
        threads: int | None = None,
        env: Mapping[str, str] | None = None,
        program: str | os.PathLike[str] | None = None,
        overcommit: float | None = None,
        outside: Iterable[str] = (),
        objects: str | os.PathLike[str] | None = None,
    ) -> None:
        self.program = Path(program or PROGRAM)
        if not shutil.which(self.program):
            raise Error("a local fleet needs the `coppice` program. Put its folder on PATH.")
        self.dir = Path(tempfile.mkdtemp(prefix="coppice-"))
        self._env = dict(env or {})
        options = {"hosts": hosts, "memory": memory, "threads": threads, "overcommit": overcommit}
        self._options = [f"--{name}={value}" for name, value in options.items() if value]
        self._options += [f"--outside={reach}" for reach in outside]
        self._options += [f"--objects={os.fspath(objects)}"] if objects else []

    def __enter__(self) -> "LocalFleet":
        try:
            self.up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.run("down", "--force")  # A clean stop would make checkpoints, only to be removed.
        shutil.rmtree(self.dir)

    def connect(self, patience: float = 120) -> Fleet:
        """Like `coppice.connect`, to this fleet."""
        return connect(self.dir, patience=patience)

    def up(self, env: Mapping[str, str] | None = None) -> None:
        """Starts whatever is not running, with `env` added to its environment."""
        self.json("up", *self._options, env=env)

    def down(self) -> None:
        """Checkpoints every cluster, and stops the fleet. `up` brings it back."""
        self.json("down")

    def run(
        self, *arguments: object, env: Mapping[str, str] | None = None, stdin: str = ""
    ) -> subprocess.CompletedProcess[str]:
        """Runs the `coppice` command on this fleet."""
        return subprocess.run(
            [self.program, *map(str, arguments)],
            env={**os.environ, **self._env, **(env or {}), "COPPICE_DIR": str(self.dir)},
            input=stdin,
            capture_output=True,
            text=True,
        )

    def json(self, command: str, *arguments: object, env: Mapping[str, str] | None = None) -> Any:
        """Runs a `coppice` command that must succeed, and returns what it reports."""
        done = self.run(command, "--json", *arguments, env=env)
        if done.returncode != 0:
            raise Error(f"`coppice {command}` failed: {done.stderr}{done.stdout}")
        return json.loads(done.stdout or "null")
