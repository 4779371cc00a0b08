"""The process that builds images leaves nothing in the way when it, or its host, is cut short."""

import os
import subprocess
from pathlib import Path

from coppice.local import PROGRAM, LocalFleet


def with_apt_get(script: str, folder: Path) -> dict[str, str]:
    """An environment with an empty cache, in which this script stands for apt-get."""
    # A real sync would write out all that other tests have on the same disk.
    for name, text in ("apt-get", script), ("sync", f"echo $@ >> {folder}/syncs"):
        program = folder / "bin" / name
        program.parent.mkdir(exist_ok=True)
        program.write_text(f"#!/bin/sh\n{text}\n")
        program.chmod(0o755)
    return {
        "PATH": f"{program.parent}:{os.environ['PATH']}",
        "COPPICE_CACHE": str(folder / "cache"),
        "COPPICE_MIRROR": "http://127.0.0.1:1/",
    }


def test_the_builder_holds_none_of_the_hosts_sockets(tmp_path):
    """It may outlive the host, whose next process must be able to listen on the same ports."""
    held = tmp_path / "held"
    env = with_apt_get(f"ls -l /proc/$PPID/fd > {held}; exit 1", tmp_path)
    local = LocalFleet("1GiB", threads=1, env=env)
    local._options.append("--web")
    with local:
        assert local.run("create", "minimal").returncode != 0
    assert "apt/lock" in held.read_text()
    assert "socket:" not in held.read_text()


def test_what_apt_wrote_and_never_synced_is_discarded(tmp_path):
    """apt takes an empty list, or a package of the right size, for a sound one."""
    apt = tmp_path / "cache/apt"

    def build(script: str) -> None:
        env = with_apt_get(script, tmp_path)
        assert subprocess.run([PROGRAM.with_name("coppice-image")], env=env).returncode != 0

    def downloads() -> set[str]:
        return {each.name for each in [*apt.glob("debs/*.deb"), *apt.glob("var/lib/apt/lists/*_*")]}

    build(f"touch {apt}/debs/synced.deb; sleep 1.1; exit 1")
    assert f"--file-system {apt}" in (tmp_path / "syncs").read_text()
    build(f"touch {apt}/debs/unsynced.deb {apt}/var/lib/apt/lists/main_Packages; kill -9 $PPID")
    assert downloads() == {"synced.deb", "unsynced.deb", "main_Packages"}
    build("exit 1")
    assert downloads() == {"synced.deb"}
