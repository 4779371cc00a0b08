"""No command harms a fleet of several machines through its folder, and none advises that."""

import shutil
import subprocess
from pathlib import Path

import pytest
from outages import free_address

import coppice
from coppice.local import PROGRAM


def run(folder: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [str(PROGRAM), *arguments, f"--dir={folder}"]
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def init_fleet(folder: Path) -> subprocess.CompletedProcess[str]:
    return run(folder, "init-fleet", f"--hosts={free_address()}")


@pytest.fixture(params=["whole", "a client's", "no endpoints", "no credentials"])
def folder(request, tmp_path) -> Path:
    """The folder of a fleet of several machines, all of which are down."""
    assert init_fleet(tmp_path).returncode == 0
    if request.param != "whole":
        (tmp_path / "etcd-endpoints").unlink()
    if request.param == "no endpoints":
        (tmp_path / "endpoints").unlink()
    if request.param == "no credentials":
        shutil.rmtree(tmp_path / "tls")
    return tmp_path


def test_up_down_and_init_fleet_refuse_it_and_change_nothing(folder):
    def contents() -> dict[Path, bytes | bool]:
        return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}

    before = contents()
    up = run(folder, "up", "--threads=1")
    down = run(folder, "down", "--force")
    for refused in (up, down):
        assert refused.returncode != 0 and "`coppice host` on its machines" in refused.stdout
    assert init_fleet(folder).returncode != 0
    assert contents() == before


def test_nothing_advises_up_for_it(folder):
    for command in ("status", "doctor", "tree"):
        said = run(folder, command, "--patience=0.2").stdout
        assert "coppice up" not in said
        if (folder / "etcd-endpoints").exists():
            assert "Start `coppice host` on its machine" in said
    with pytest.raises(coppice.Unavailable) as raised, coppice.connect(folder, patience=0) as fleet:
        fleet.list()
    assert "coppice up" not in str(raised.value)
