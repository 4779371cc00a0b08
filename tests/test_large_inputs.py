"""A large input that cannot be stored is refused only if it has changed nothing."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from failing_disk import FailingDisk
from outages import Wire, connect_to, free_address, joined
from small_disk import fill_up, on_a_small_disk
from small_disk import store_of as small_store_of
from test_copies import MIB, store_of
from test_repairs import own_fleet
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import PROGRAM

STREAMED_BYTES = 17 * MIB  # Too many for one call.


@pytest.fixture
def disk(tmp_path) -> FailingDisk:
    return FailingDisk(tmp_path)


def test_an_upload_to_a_full_disk_is_refused_before_it_begins(rng):
    with on_a_small_disk() as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        digest = cluster.digest()
        ballast = fill_up(small_store_of(fleet.hosts()[0]))
        with pytest.raises(coppice.DiskFull):
            cluster["m0"].write("/root/file", rng.randbytes(STREAMED_BYTES))
        ballast.unlink()
        assert cluster.digest() == digest


def test_a_full_disk_refuses_nothing_that_has_changed_a_live_cluster(tmp_path, rng):
    (tmp_path / "input").write_bytes(data := rng.randbytes(100_000))
    with on_a_small_disk() as local, local.connect() as fleet:
        cluster = fleet.create("minimal")
        ballast = fill_up(small_store_of(fleet.hosts()[0]))
        with pytest.raises(coppice.DiskFull):
            cluster["m0"].write("/root/new/file", rng.randbytes(STREAMED_BYTES))
        assert not cluster["m0"].exec("test -e /root/new").ok

        command = [str(PROGRAM), "exec", f"--dir={local.dir}", cluster.id, "m0", "cat >/root/file"]
        with open(tmp_path / "input") as stdin, subprocess.Popen(command, stdin=stdin) as cat:
            eventually(lambda: cluster["m0"].exec("test -e /root/file").ok, "it has begun")
            with pytest.raises(subprocess.TimeoutExpired):
                cat.wait(2)
            ballast.unlink()
        assert cat.returncode == 0 and cluster["m0"].read("/root/file") == data


def test_an_upload_that_has_begun_waits_for_room_and_leaves_siblings_alike(disk, rng):
    with own_fleet(1, disk.env) as (local, fleet), ThreadPoolExecutor() as threads:
        cluster, twin = fleet.create("minimal", clock="stepped").fork(2)
        data = rng.randbytes(STREAMED_BYTES)
        with disk.failing("write", "no room", store_of(local, "h0")):
            writing = threads.submit(cluster["m0"].write, "/root/file", data)
            eventually(lambda: disk.hits > 1 or writing.done(), "a piece has been refused")
        writing.result()
        twin["m0"].write("/root/file", data)
        assert cluster.digest() == twin.digest()


def test_a_neighbours_full_disk_refuses_a_large_input(disk, rng):
    with own_fleet(3, disk.env) as (local, fleet):
        machine = fleet.create("minimal", clock="stepped", host="h0")["m0"]
        with disk.failing("write", "no room", store_of(local, "h2")):
            with pytest.raises(coppice.DiskFull, match="host h2"):
                machine.write("/root/file", rng.randbytes(100_000))
        machine.write("/root/file", data := rng.randbytes(100_000))
        assert machine.read("/root/file") == data


def test_a_repeat_is_answered_while_its_input_could_not_be_copied(rng):
    with own_fleet(2) as (local, fleet), closing(Wire(free_address())) as wire:
        with joined(local, "h2", behind=wire), connect_to(local, "h0", PATIENCE_S) as direct:
            machine = direct.create("minimal", clock="stepped", host="h0")["m0"]
            data = rng.randbytes(100_000)
            first = machine.exec("md5sum", stdin=data, request_id="once").check()
            wire.cut = {"requests", "replies"}
            try:
                assert machine.exec("md5sum", stdin=data, request_id="once") == first
            finally:
                wire.cut = set()
