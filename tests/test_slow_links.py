"""Transfers over a link whose queue takes longer to drain than a ping may go unanswered."""

import signal
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import closing, suppress

import endless
import pytest
from outages import Wire, free_address, joined
from test_fleet import Pinned, host_named
from waiting import eventually

import coppice
from coppice.local import LocalFleet

BYTES_PER_SECOND = 400_000
DEADLINE_S = 150


class SlowWire(Wire):
    """Like a tunnel, it reads slowly, so that data queues in its sender's socket."""

    def __init__(self, target: str) -> None:
        super().__init__(target)
        self.bytes_per_second = BYTES_PER_SECOND
        self._narrow(self._listener)

    @staticmethod
    def _narrow(end: socket.socket) -> None:
        end.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1448)

    def _carry(self, caller: socket.socket) -> None:
        with suppress(OSError), caller, socket.socket() as server:
            self._narrow(server)
            server.connect(self._target)
            threading.Thread(target=self._pump, args=(server, caller), daemon=True).start()
            self._pump(caller, server)

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(16 << 10):
                sink.sendall(data)
                time.sleep(len(data) / self.bytes_per_second)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


Far = tuple[LocalFleet, coppice.Cluster, SlowWire]


@pytest.fixture
def far() -> Iterator[Far]:
    """A cluster whose host clients reach by a slow link."""
    with (
        LocalFleet("1GiB", threads=1, env={"COPPICE_REBALANCE": "off"}) as local,
        local.connect() as fleet,
    ):
        cluster = fleet.create("minimal", "stepped")
        endpoints = local.dir / "endpoints"
        with closing(SlowWire(endpoints.read_text().strip())) as wire:
            cluster._record.host_address = wire.address
            fleet._connection._endpoints = [wire.address]
            fleet._connection._last_answered = None
            endpoints.write_text(wire.address)
            try:
                yield local, cluster, wire
            finally:
                endpoints.write_text(wire.target)


def test_a_write_arrives(far: Far, rng):
    _, cluster, wire = far
    cluster["m0"].write("/data", data := rng.randbytes(6 << 20), deadline=DEADLINE_S)
    wire.bytes_per_second *= 1000
    assert cluster["m0"].read("/data") == data


def test_a_large_output_arrives(far: Far):
    _, cluster, _ = far
    result = cluster["m0"].exec("head -c 6M /dev/zero", deadline=DEADLINE_S)
    assert result.stdout_bytes == bytes(6 << 20)


def test_the_command_lines_copy_arrives(far: Far, rng, tmp_path):
    local, cluster, wire = far
    (file := tmp_path / "data").write_bytes(data := rng.randbytes(6 << 20))
    local.run("cp", f"--deadline={DEADLINE_S}", file, f"{cluster.id}:m0:/data").check_returncode()
    wire.bytes_per_second *= 1000
    assert cluster["m0"].read("/data") == data


def test_a_host_does_not_give_up_on_a_client_whose_piece_is_on_its_way(far: Far, rng):
    """A host waits 30 s for a call."""
    _, cluster, wire = far
    wire.bytes_per_second = 80_000
    threading.Timer(40, setattr, (wire, "bytes_per_second", 10**9)).start()
    cluster["m0"].write("/data", data := rng.randbytes(17 << 20), deadline=DEADLINE_S)
    assert cluster["m0"].read("/data") == data


def test_a_write_that_one_host_passes_to_another_arrives(rng):
    with (
        LocalFleet("1GiB", threads=1, env={"COPPICE_REBALANCE": "off"}) as local,
        local.connect() as fleet,
        closing(SlowWire(free_address())) as wire,
        joined(local, "far", behind=wire),
        coppice.Fleet(Pinned(local, host_named(fleet, "h0").address)) as through_h0,
    ):
        wire.bytes_per_second *= 1000
        cluster = through_h0.create("minimal", "stepped", host="far")
        wire.bytes_per_second //= 1000
        cluster["m0"].write("/data", data := rng.randbytes(6 << 20), deadline=DEADLINE_S)
        wire.bytes_per_second *= 1000
        assert cluster["m0"].read("/data") == data


def test_the_clock_stops_for_a_client_that_falls_silent_and_closes_nothing():
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", "stepped")
        with endless.client(local.dir, [cluster.id], endless.CALLS["exec"]) as client:
            eventually(cluster.history, "the command has begun")
            client.send_signal(signal.SIGSTOP)
            eventually(
                lambda: all(endless.stands_still(cluster) for _ in range(5)),
                "the clock stops, as it should within 35 s",
                patience_s=65,
            )
