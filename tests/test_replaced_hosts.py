"""Clients follow a fleet whose listed hosts have all been replaced."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from outages import free_address, joined, pid_of, running
from waiting import eventually

import coppice
from coppice.local import LocalFleet


def clients_folder(local: LocalFleet, folder: Path) -> Path:
    shutil.copytree(local.dir / "tls/client", folder / "tls/client")
    shutil.copy(local.dir / "endpoints", folder)
    return folder


def test_clients_turn_to_the_hosts_that_the_fleet_has_named_to_them(tmp_path):
    with LocalFleet("2GiB", threads=1) as local, joined(local, "new"):
        trainers, operators = (clients_folder(local, tmp_path / name) for name in "ab")
        with coppice.connect(trainers, patience=30) as fleet:
            base = fleet.create("minimal", "stepped", host="h0")
            _, moved = base.fork(2, hosts=["new", "h0"])
            moved["m0"].write("/root/result", "work")

            local.run(f"--dir={operators}", "drain", "h0").check_returncode()
            os.kill(pid := pid_of(local, "h0"), signal.SIGTERM)
            eventually(lambda: not running(pid), "h0 has stopped")
            assert moved["m0"].read("/root/result") == b"work"

        for folder in trainers, operators:
            with coppice.connect(folder, patience=30) as later:
                assert later.get(moved.id).host == "new"
            done = local.run(f"--dir={folder}", "exec", moved.id, "m0", "cat", "/root/result")
            assert (done.stdout, done.stderr) == ("work", "")

        # The folder now names another fleet, which is down.
        (trainers / "endpoints").write_text(free_address())
        assert local.run(f"--dir={trainers}", "--patience=1", "list").returncode != 0
        with pytest.raises(coppice.Unavailable), coppice.connect(trainers, patience=1) as other:
            other.list()
