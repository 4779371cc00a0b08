"""Pressing Tab, in real shells on real terminals."""

import os
import pty
import select
import subprocess
from collections.abc import Iterator

import pytest
from waiting import eventually

from coppice.local import PROGRAM

SHELLS = {
    "bash": (["bash", "--norc", "--noprofile", "-i"], "source <(coppice completion bash)"),
    "zsh": (
        ["zsh", "-f", "-i"],
        "bindkey -e; autoload -U compinit; compinit -uD; source <(coppice completion zsh)",
    ),
}


class Shell:
    def __init__(self, terminal: int) -> None:
        self.terminal = terminal

    def enter(self, keys: str) -> str:
        """Types a line, and returns what was shown until the next could be typed."""
        os.write(self.terminal, f"{keys}\n".encode())
        shown = bytearray()

        def prompted() -> bool:
            while select.select([self.terminal], [], [], 0)[0]:
                shown.extend(os.read(self.terminal, 4096))
            return b"DONE" in shown and b"ready>" in shown.rpartition(b"DONE")[2]

        eventually(prompted, f"the shell has run {keys!r}")
        return shown.decode(errors="replace")

    def complete(self, line: str) -> str:
        """What the line is after a Tab."""
        start, end = "\x01", "\x05"
        shown = self.enter(f"{line}\t_{start}echo BEG''IN {end} DO''NE")
        return shown.rpartition("BEGIN ")[2].partition("_ DONE")[0]


@pytest.fixture(params=SHELLS)
def shell(request, local, tmp_path) -> Iterator[Shell]:
    command, set_up = SHELLS[request.param]
    env = {"PATH": f"{PROGRAM.parent}:/usr/bin", "HOME": str(tmp_path), "TERM": "xterm"}
    env |= {"COPPICE_DIR": str(local.dir)}
    ours, theirs = pty.openpty()
    with subprocess.Popen(
        ["setsid", "--ctty", *command],
        env=env,
        cwd=tmp_path,
        stdin=theirs,
        stdout=theirs,
        stderr=theirs,
    ) as process:
        try:
            shell = Shell(ours)
            shell.enter(f"{set_up}; PS1='rea''dy> '; echo DO''NE")
            yield shell
        finally:
            process.kill()
            os.close(ours)
            os.close(theirs)


def test_tab_completes(shell, fleet, tmp_path):
    cluster = fleet.create("minimal", paused=True).id
    (tmp_path / "some-file").touch()
    for typed, completed in {
        "unpr": "unprotect ",
        "fork --res": "fork --reseed ",
        "fork --clock st": "fork --clock stepped ",
        "create mini": "create minimal ",
        "import some": "import some-file ",
        "drain ": "drain h0 ",
        "fork -n 3 ": f"fork -n 3 {cluster} ",
        f"prune other {cluster[:2]}": f"prune other {cluster} ",
        f"exec {cluster[:4]} m3": f"exec {cluster[:4]} m3 ",
        f"cp {cluster[:2]}": f"cp {cluster}:",
        f"cp {cluster}:m2": f"cp {cluster}:m2:",
        "fork --dir nowhere ": "fork --dir nowhere some-file ",
    }.items():
        # It offers no clusters if the fleet is slow to answer.
        eventually(
            lambda: shell.complete(f"coppice {typed}") == f"coppice {completed}",
            f"{typed!r} becomes {completed!r}",
        )
