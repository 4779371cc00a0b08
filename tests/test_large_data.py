"""Large outputs and transfers give the same result however they are carried."""

import hashlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from command import output, spawn
from waiting import eventually

import coppice
from coppice.local import LocalFleet

MIB = 1 << 20


@pytest.fixture
def stepped(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped")


def test_a_command_has_as_much_output_in_a_group_as_alone(stepped):
    """One reply has room for 2.4 MiB from each of these 80 machines."""
    script = (
        "[ $(hostname) = m0 ] && { echo a >&2; seq 100000; head -c 17M /dev/zero; echo b >&2; }"
        "; exit 3"
    )
    group = stepped.fork(16)
    expected = stepped["m0"].exec(script, max_output=20 * MIB)
    assert len(expected.stdout_bytes) > 17 * MIB
    group[1:].exec("hostname other", "m0")

    first, *rest = group.exec(script, max_output=20 * MIB)
    assert (first.error, first.exit_code, first.stderr) == (None, 3, "a\nb\n")
    assert first.stdout_bytes == expected.stdout_bytes
    assert {(each.exit_code, each.stdout) for each in rest} == {(3, "")}

    over, *_ = group.exec(script, max_output=3 * MIB)
    assert isinstance(over.error, coppice.OutputLimit) and str(3 * MIB) in str(over.error)


def test_a_group_whose_output_would_fill_its_host_is_told_so():
    with LocalFleet(memory="1GiB", threads=2) as local, local.connect() as fleet:
        group = fleet.create("minimal", clock="stepped").fork(2)
        results = group.exec("cat /dev/zero", max_output=190 * MIB)
        assert all(isinstance(each.error, coppice.OutputLimit) for each in results)
        assert "over 256 MiB together" in str(results[0].error)
        assert sum(len(each.stdout_bytes) for each in results) < 1024 * MIB
        assert all(each.ok for each in group.exec("true"))


@pytest.mark.parametrize("client", ["cp", "python"])
@pytest.mark.parametrize("kind", ["file", "folder"])
def test_a_large_copy_keeps_stepped_siblings_identical(local, stepped, tmp_path, rng, client, kind):
    data = rng.randbytes(MIB) * 21
    (tmp_path / "in").mkdir()
    (tmp_path / "in/data").write_bytes(data)
    source = tmp_path / ("in" if kind == "folder" else "in/data")
    group = stepped.fork(2)
    began_ns = stepped.status().moment.instant_ns

    for copy in group:
        back = tmp_path / copy.id
        if client == "cp":
            output(local, "cp", source, f"{copy.id}:m0:/root/copy")
            output(local, "cp", f"{copy.id}:m0:/root/copy", back)
        else:
            copy["m0"].upload(source, "/root/copy")
            copy["m0"].download("/root/copy", back)
        returned = (back / "data" if kind == "folder" else back).read_bytes()
        assert hashlib.sha256(returned).digest() == hashlib.sha256(data).digest()
        assert copy.status().moment.instant_ns - began_ns < 10 * 10**9
    assert len(set(group.digests())) == 1


def test_a_crash_during_a_transfer_leaves_siblings_identical(rng):
    data = rng.randbytes(MIB) * 24

    def round_trip(copy: coppice.Cluster) -> bytes:
        copy["m0"].write("/root/data", data)
        return copy["m0"].read("/root/data")

    with LocalFleet(memory="2GiB", threads=2) as local, local.connect() as fleet:
        calm, shaken = group = fleet.create("minimal", clock="stepped").fork(2)
        first = calm.status().moment.input_count
        assert round_trip(calm) == data
        with ThreadPoolExecutor() as threads:
            call = threads.submit(round_trip, shaken)
            for inputs in (3, 20):  # While it is sent, and while it is fetched.
                eventually(lambda: shaken.status().moment.input_count > first + inputs, "it is due")
                os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
            assert call.result() == data
        assert len(set(group.digests())) == 1


def test_a_stepped_clock_waits_for_a_slow_source(local, stepped):
    group = stepped.fork(2)
    for copy, rest_s in zip(group, (0, 0.5)):
        with spawn(local, "cp", "/dev/stdin", f"{copy.id}:m0:/root/x", stdin=subprocess.PIPE) as cp:
            for _ in range(3):
                cp.stdin.write(bytes(3 * MIB))
                time.sleep(rest_s)
        assert cp.returncode == 0
        assert copy.status().moment.instant_ns - stepped.status().moment.instant_ns < 10**9
    assert len(set(group.digests())) == 1


def test_a_large_folder_that_cannot_be_unpacked_is_an_error(local, stepped, tmp_path):
    """Its complaints are more than a stream holds while nobody reads it."""
    for index in range(4000):
        (tmp_path / f"{index:0200}").touch()
    (tmp_path / "large").write_bytes(bytes(17 * MIB))
    with pytest.raises(coppice.TaskFailed, match="cannot write /proc/0+: No such file"):
        stepped["m0"].upload(tmp_path, "/proc")
    assert "0: No such file" in local.run("cp", f"{tmp_path}/.", f"{stepped.id}:m0:/proc").stderr
