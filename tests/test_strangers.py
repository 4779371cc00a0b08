"""A peer with no certificate costs a bounded amount, and nothing once it has gone."""

import os
import re
import resource
import select
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import grpc
import pytest
from etcd_members import Members
from outages import pid_of
from waiting import eventually

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import PROGRAM, LocalFleet

DESCRIPTORS = 1024


@pytest.fixture(autouse=True)
def enough_descriptors():
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    if hard < 4096:
        pytest.skip("this process may open too few descriptors")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def port_of(local: LocalFleet) -> int:
    return int((local.dir / "endpoints").read_text().split()[0].rpartition(":")[2])


def resident_mib(pid: int) -> int:
    return int(re.findall(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10


def set_descriptor_limit(pid: int, count: int) -> None:
    hard = resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (count, hard))


@contextmanager
def strangers(port: int, count: int, saying: bytes = b"") -> Iterator[list[socket.socket]]:
    with ExitStack() as stack:
        connections = []
        for _ in range(count):
            with suppress(OSError):
                connection = socket.create_connection(("127.0.0.1", port), timeout=2)
                connections.append(stack.enter_context(connection))
                connection.sendall(saying)
        yield connections


def is_closed(connection: socket.socket) -> bool:
    connection.setblocking(False)
    try:
        return connection.recv(1 << 16) == b""
    except BlockingIOError:
        return False
    except OSError:
        return True


def await_all_closed_but(count: int, connections: list[socket.socket]) -> None:
    def still_open() -> int:
        return sum(not is_closed(each) for each in connections)

    eventually(lambda: still_open() <= count, "most strangers have been turned away", 60)


def serves_a_new_client(local: LocalFleet) -> bool:
    with suppress(coppice.Unavailable), local.connect(patience=5) as fleet:
        fleet.list()
        return True
    return False


def test_silent_connections_leave_room_for_clients():
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        daemon = pid_of(local, "h0")
        set_descriptor_limit(daemon, DESCRIPTORS)
        fleet.list()
        earlier = {each for each in sockets_of(daemon) if is_connected(each, port_of(local))}
        with strangers(port_of(local), DESCRIPTORS + 100) as connections:
            await_all_closed_but(DESCRIPTORS // 4, connections)
            eventually(lambda: serves_a_new_client(local), "a new client is served")
        assert earlier & sockets_of(daemon), "a client that had made a call was turned away"


def test_a_crowd_is_given_as_long_to_connect_as_clients_allow():
    """Closed any sooner, real clients would connect again, and keep evicting one another."""
    with LocalFleet("1GiB", threads=1) as local:
        began = time.monotonic()
        with strangers(port_of(local), 600) as connections:
            closing = select.poll()
            for each in connections:
                closing.register(each, select.POLLRDHUP)
            assert closing.poll(120_000)
            allowed_ms = dict(CHANNEL_OPTIONS)["grpc.min_reconnect_backoff_ms"]
            assert isinstance(allowed_ms, int)
            assert time.monotonic() - began > allowed_ms / 1000


def sockets_of(pid: int) -> set[str]:
    """Their inodes."""
    inodes = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            inodes.update(re.findall(r"socket:\[(\d+)\]", os.readlink(descriptor)))
    return inodes


def is_connected(inode: str, port: int) -> bool:
    tables = "".join(table.read_text() for table in Path("/proc/net").glob("tcp*"))
    rows = (line.split() for line in tables.splitlines())
    return any(
        row[9] == inode and row[1].endswith(f":{port:04X}") and row[3] == "01" for row in rows
    )


def test_a_host_accepts_again_after_it_ran_out_of_descriptors():
    with LocalFleet("1GiB", threads=1) as local:
        daemon = pid_of(local, "h0")
        set_descriptor_limit(daemon, 3)
        assert not serves_a_new_client(local)
        set_descriptor_limit(daemon, DESCRIPTORS)
        eventually(lambda: serves_a_new_client(local), "a new client is served", 60)


def test_unfinished_handshakes_take_little_memory():
    hello = b"\x01" + (131_000).to_bytes(3, "big") + b"\x03\x03" + bytes(120 << 10)
    pieces = (hello[at : at + 16384] for at in range(0, len(hello), 16384))
    records = b"".join(b"\x16\x03\x01" + len(each).to_bytes(2, "big") + each for each in pieces)
    with LocalFleet("1GiB", threads=1) as local:
        daemon = pid_of(local, "h0")
        before = resident_mib(daemon)
        with strangers(port_of(local), 3000, records) as connections:
            await_all_closed_but(512, connections)
            assert resident_mib(daemon) - before < 350


def test_the_roll_call_outlives_silent_connections(tmp_path):
    members = Members(tmp_path / "fleet")
    try:
        supervisor = members.processes[0].pid
        set_descriptor_limit(supervisor, DESCRIPTORS)
        port = int(members.addresses[0].rpartition(":")[2]) + 2
        with strangers(port, DESCRIPTORS + 100) as connections:
            await_all_closed_but(DESCRIPTORS // 4, connections)
        keys = members.folder / "tls/etcd"
        credentials = grpc.ssl_channel_credentials(
            *((keys / name).read_bytes() for name in ("ca.pem", "key.pem", "cert.pem"))
        )
        with grpc.secure_channel(f"127.0.0.1:{port}", credentials, CHANNEL_OPTIONS) as channel:
            grpc.channel_ready_future(channel).result(timeout=60)
    finally:
        for i in range(3):
            members.stop(i)


def test_an_endless_chunk_header_is_cut_off():
    with LocalFleet("1GiB", threads=1) as local:
        words = [str(PROGRAM), "web", f"--dir={local.dir}"]
        with subprocess.Popen(
            words, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
        ) as web:
            try:
                assert web.stdout is not None
                found = next(filter(None, (re.search(r"0\.1:(\d+)", line) for line in web.stdout)))
                with socket.create_connection(("127.0.0.1", int(found[1])), 60) as connection:
                    connection.sendall(b"GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0;")
                    with pytest.raises(ConnectionError):
                        for _ in range(64):
                            connection.sendall(b"a" * (1 << 20))
            finally:
                web.kill()
