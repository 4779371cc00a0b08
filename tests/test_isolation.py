"""A guest that takes all the memory or disk that it can hurts only itself."""

import os
import re
import signal
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import probe
import pytest
from echo_server import call, serving
from host_meter import MIB, HostMeter, status_bytes
from small_disk import fill_up, on_a_small_disk
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("1GiB", threads=2) as local:
        yield local


def next_command_number(machine: coppice.Machine) -> int:
    """Frames with this command's own number are the only ones that reach its output."""
    guesses = machine.exec('for i in $(seq 60); do probe frames $i 1; echo " $i"; sleep 0.01; done')
    return int(next(line for line in guesses.stdout.splitlines() if "o" in line).split()[-1]) + 1


def why_stalled(fleet: coppice.Fleet, cluster: coppice.Cluster) -> str:
    return next(each.stalled for each in fleet.activity() if each.cluster == cluster.id)


@contextmanager
def filling(fleet: coppice.Fleet, hog: coppice.Cluster) -> Iterator[None]:
    """Within it, the hog has stalled for want of both memory and disk."""
    noise = "probe write /dev/shm/noise 1500 $(hostname | tr -d m)"
    probe.run_everywhere(hog, f"(sleep 1; {noise}) > /dev/null 2>&1 &")
    eventually(lambda: "is full: " in why_stalled(fleet, hog), "the hog has stalled")
    try:
        yield
        assert "over its reservation" in why_stalled(fleet, hog)
    finally:
        hog.prune()


def test_output_in_single_bytes_costs_the_host_little_more_than_its_size(fleet):
    kibibytes = 2048  # On each stream, and so four million frames.
    base = fleet.create("minimal", clock="stepped")
    probe.install(base)
    hostile, sibling = base.fork(2)
    command = f"probe frames {next_command_number(hostile['m0'])} {kibibytes}"
    with HostMeter(fleet) as meter, ThreadPoolExecutor(1) as pool:
        before = most = status_bytes(meter.host.pid, "VmRSS")
        flood = pool.submit(hostile["m0"].exec, command)
        while not flood.done():
            assert sibling["m0"].exec("echo on").stdout == "on\n"
            most = max(most, status_bytes(meter.host.pid, "VmRSS"))
    result = flood.result().check()
    assert (result.stdout, result.stderr) == ("o" * 1024 * kibibytes, "e" * 1024 * kibibytes)
    print(f"the daemon grew by {(most - before) / MIB:.0f} MiB")
    assert most < before + 128 * MIB
    meter.assert_within_budget()


def test_streams_that_take_turns_are_read_whole_across_a_crash():
    script = 'for i in $(seq 4000); do printf "%0299d\\n" $i; printf "%099d\\n" $i >&2; done'
    with LocalFleet("1GiB", threads=2) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        with cluster["m0"].start(script) as process:
            stdout = stderr = b""
            while len(stdout) < 700_000:
                cluster.advance(0.2)  # Output piles up, in many small pieces.
                output = process.read()
                assert output is not None
                stdout, stderr = stdout + output.stdout, stderr + output.stderr
            os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
            rest = process.wait()
    assert stdout.decode() + rest.stdout == "".join(f"{i:0299}\n" for i in range(1, 4001))
    assert stderr.decode() + rest.stderr == "".join(f"{i:099}\n" for i in range(1, 4001))


@pytest.mark.parametrize("rest_s", [0, 11])  # After ten seconds, they are compressed to make room.
def test_swarms_run_docker_while_a_hog_has_filled_both_memory_and_disk(rest_s):
    work = """docker service scale --detach web=7 > /dev/null && docker node ls --quiet | wc -l &&
              head -c 64M /dev/urandom > /dev/shm/work && docker service ls --format '{{.Name}}'"""
    with on_a_small_disk("3GiB") as local, local.connect() as fleet, HostMeter(fleet) as meter:
        base = fleet.create("swarm", clock="stepped")
        bystanders = base.fork(3)
        [hog] = base.fork(1, clock="live")
        time.sleep(rest_s)
        probe.install(hog)
        fill_up(meter.store)
        with ThreadPoolExecutor(1) as pool, filling(fleet, hog):
            for result in pool.submit(bystanders.exec, work, machine="m0").result(PATIENCE_S):
                assert result.check().stdout.split() == ["5", "web"]
        meter.assert_within_budget()


def test_a_hog_stalls_while_the_disk_has_room_for_its_neighbour(rng, tmp_path):
    with on_a_small_disk() as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        [neighbour], [hog] = base.fork(1), base.fork(1, clock="live")
        probe.install(hog)
        fill_up(HostMeter(fleet).store, leaving_bytes=1500 * MIB)
        with filling(fleet, hog):
            neighbour.fork(1).prune()
            neighbour.export(tmp_path / "export")
            neighbour["m0"].write("/root/large", rng.randbytes(80 * MIB))
            eventually(lambda: "is full: " in why_stalled(fleet, hog), "the hog is still stalled")


def test_many_hogs_stall_while_the_disk_has_room_for_their_neighbour(rng, tmp_path):
    def all_have_stalled() -> bool:
        why = {each.cluster: each.stalled for each in fleet.activity()}
        return all("is full: " in why[hog.id] for hog in hogs)

    with on_a_small_disk() as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        probe.install(base)
        [neighbour], hogs = base.fork(1), base.fork(6, clock="live")
        fill_up(HostMeter(fleet).store, leaving_bytes=1500 * MIB)
        for seed, hog in enumerate(hogs):
            hog["m0"].exec(f"(sleep 1; probe write /dev/shm/noise 1500 {seed}) >/dev/null 2>&1 &")
        eventually(all_have_stalled, "the hogs have stalled")
        # All that they have in RAM goes to the disk too.
        hogs.protect()
        log = local.dir / "logs/h0.log"
        eventually(
            lambda: all(f"checkpointed {hog.id}" in log.read_text() for hog in hogs),
            "each has a checkpoint",
        )
        neighbour.fork(1).prune()
        neighbour.export(tmp_path / "export")
        neighbour["m0"].write("/root/large", rng.randbytes(80 * MIB))


@pytest.mark.xfail(
    reason="the checkpoints of guests that fit in memory can fill the disk for their neighbour",
    raises=coppice.Unavailable,
    strict=True,
)
def test_checkpoints_of_guests_within_their_shares_leave_room_for_a_neighbour(rng):
    with on_a_small_disk() as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        probe.install(base)
        [neighbour], writers = base.fork(1), base.fork(4)
        for seed, writer in enumerate(writers):
            writer["m0"].exec(f"probe write /dev/shm/noise 80 {seed}").check()
        fill_up(HostMeter(fleet).store, leaving_bytes=500 * MIB)
        log = local.dir / "logs/h0.log"
        for writer in writers:  # In turn, so that the disk is not full of halves that will go.
            writer.protect()
            outcome = f"checkpointed {writer.id}|checkpointing failed"
            eventually(lambda: re.search(outcome, log.read_text()), "it is saved or refused")
        with local.connect(patience=10) as hasty:
            hasty.get(neighbour.id)["m0"].write("/root/large", rng.randbytes(100 * MIB))


@pytest.mark.parametrize("plant", ["", "host.no_disk_shares"])
def test_a_neighbour_keeps_its_connections_when_a_hog_has_filled_the_disk(rng, monkeypatch, plant):
    """Without its share of the disk, the hog goes on until a spill is refused."""
    monkeypatch.setenv("COPPICE_PLANT", plant)
    data = rng.randbytes(MIB)
    with on_a_small_disk() as local, local.connect() as fleet:
        neighbour = serving(fleet)
        hog = fleet.create("minimal")
        probe.install(hog)
        store = HostMeter(fleet).store
        fill_up(store, leaving_bytes=500 * MIB)
        with neighbour["m0"].forward(8000) as forward, filling(fleet, hog):
            # Spills have stopped short of the end, so there is room for inputs.
            neighbour["m0"].write("/root/large", rng.randbytes(8 * MIB))
            fill_up(store)
            with call(forward.port) as peer, ThreadPoolExecutor(1) as pool:
                echoed = pool.submit(peer.makefile("rb").read)
                peer.sendall(data)
                peer.shutdown(socket.SHUT_WR)
                assert echoed.result() == data
