"""Two of etcd's three disks are lost, and the fleet goes on from a member that had been down."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from backups import small_cluster
from etcd_members import Members, killed_afterwards
from outages import free_address, kill, log_of
from small_disk import fill_up, on_a_small_disk, store_of
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import PROGRAM

HOARD_BYTES = 48 << 20


@contextmanager
def host_of(three: Members) -> Iterator[coppice.Fleet]:
    address = (three.folder / "endpoints").read_text()
    command = [str(PROGRAM), "host", f"--dir={three.folder}/h0", f"--listen={address}"]
    env = {**os.environ, "COPPICE_DIR": str(three.folder)}
    with subprocess.Popen([*command, "--memory=1GiB", "--threads=2"], env=env) as host:
        try:
            with coppice.connect(three.folder, patience=PATIENCE_S) as fleet:
                yield fleet
        finally:
            host.kill()


def save(cluster: coppice.Cluster, command: str, folder) -> None:
    cluster["m0"].exec(command).check()
    cluster.export(folder / "export")  # Which takes a checkpoint.
    shutil.rmtree(folder / "export")


def collect(fleet: coppice.Fleet) -> int:
    for _ in range(3):
        assert fleet.check().problems == []
    return fleet.hosts()[0].store_bytes


def test_a_cluster_is_back_as_the_last_member_knew_it(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        (three.folder / "endpoints").write_text(free_address())
        with host_of(three) as fleet:
            cluster = small_cluster(fleet, tmp_path, history=0)
            cluster.protect()
            save(cluster, "echo early >/run/note", tmp_path)
            collect(fleet)
            three.answer(0, "put", "key", "")
            three.stop(0)
            save(cluster, "echo late >/run/note", tmp_path)
            collect(fleet)
        with host_of(three) as fleet:
            collect(fleet)

        three.cut_power()
        for i in 1, 2:
            shutil.rmtree(three.folder / str(i))
            three.start(i, "--accept-loss")
        three.start(0)
        three.answer(0, "get", "key")
        (three.folder / "h0/etcd-revision").unlink()
        with host_of(three) as fleet:
            assert fleet.get(cluster.id)["m0"].read("/run/note") == b"early\n"


@pytest.mark.parametrize("until", ["the member is back", "the disk is full"])
def test_a_pruned_cluster_is_kept_for_a_member_that_is_down(tmp_path, until):
    with on_a_small_disk() as local, local.connect() as fleet:
        cluster = small_cluster(fleet, tmp_path, history=0)
        save(cluster, f"head -c {HOARD_BYTES} /dev/urandom >/run/hoard", tmp_path)
        without_hoard = collect(fleet) - HOARD_BYTES // 2
        kill(local, "etcd2")
        cluster.prune()
        assert collect(fleet) > without_hoard

        if until == "the member is back":
            local.up()
        else:
            fill_up(store_of(fleet.hosts()[0]))
        eventually(lambda: fleet.hosts()[0].store_bytes < without_hoard, "it is collected")
        assert ("is given up" in log_of(local, "h0")) == (until == "the disk is full")
