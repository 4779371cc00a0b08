"""An etcd that is known to lose confirmed writes is refused."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from outages import free_address, kill
from waiting import PATIENCE_S

from coppice.local import PROGRAM, LocalFleet

UNSOUND = "3.4.16"


@pytest.fixture
def unsound_path(tmp_path: Path) -> dict[str, str]:
    """An environment whose etcd is the installed one, but for the version that it gives."""
    real = Path(str(shutil.which("etcd")))
    version = subprocess.check_output([real, "--version"]).split()[2]
    (tmp_path / "bin").mkdir()
    copy = tmp_path / "bin/etcd"
    copy.write_bytes(real.read_bytes().replace(version, UNSOUND.encode()))
    copy.chmod(0o755)
    return {**os.environ, "PATH": f"{copy.parent}:{os.defpath}"}


def run(env: dict[str, str], *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [str(PROGRAM), *arguments]
    return subprocess.run(command, env=env, capture_output=True, text=True, timeout=PATIENCE_S)


def test_up_refuses_it_and_leaves_the_fleet_as_it_was(unsound_path: dict[str, str]) -> None:
    with LocalFleet("1GiB") as local:
        local.down()
        files = {path: path.stat().st_mtime_ns for path in local.dir.glob("etcd/**/member/*/*")}
        done = local.run("up", env=unsound_path)
        assert done.returncode == 1 and f"version {UNSOUND}, which can lose" in done.stderr
        assert files and files == {path: path.stat().st_mtime_ns for path in files}
        assert f"version {UNSOUND}" in local.run("doctor", env=unsound_path).stdout
        local.up()


def test_a_member_refuses_it(unsound_path: dict[str, str], tmp_path: Path) -> None:
    members = [free_address() for _ in range(3)]
    env = {**unsound_path, "COPPICE_DIR": str(tmp_path / "fleet")}
    options = [f"--dir={tmp_path}/fleet", f"--hosts={free_address()}"]
    run(env, "init-fleet", *options, f"--etcd={','.join(members)}").check_returncode()
    done = run(env, "etcd", f"--dir={tmp_path}/member", f"--listen={members[0]}")
    assert done.returncode == 1 and f"version {UNSOUND}, which can lose" in done.stderr


def test_hosts_and_doctor_refuse_it_when_it_runs(
    unsound_path: dict[str, str], tmp_path: Path
) -> None:
    """A script keeps the version from `up`, as if the members had been started by other means."""
    script = tmp_path / "etcd"
    script.write_text(f'#!/bin/sh\n[ "$1" = --version ] || exec {tmp_path}/bin/etcd "$@"\n')
    script.chmod(0o755)
    with LocalFleet("1GiB") as local:
        local.down()
        done = local.run("up", env={"PATH": f"{tmp_path}:{os.defpath}"})
        assert done.returncode == 1 and f"version {UNSOUND}, which can lose" in done.stderr

        local.up()
        kill(local, "etcd0")
        local.up({"PATH": f"{tmp_path}:{os.defpath}"})
        assert f"has version {UNSOUND}, which can lose writes" in local.run("doctor").stdout
