"""When an outage outlasts the command line's patience, both directions of a relay fail, aloud."""

import json
import os
import socket
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from command import spawn
from outages import ETCD, kill, paused
from waiting import PATIENCE_S, eventually

from coppice.local import LocalFleet

PAIR = Path(__file__).parent / "audit/pair"
ECHO = r"""perl -MIO::Socket::INET -e '$l = IO::Socket::INET->new(LocalPort => 8000, Listen => 9);
  exit if fork; $p = $l->accept; print $p $d while sysread $p, $d, 4096; `touch /root/closed`'"""


@contextmanager
def hasty(local: LocalFleet, command: str, *words: str, **options: Any) -> Iterator[Any]:
    with spawn(
        local, command, "--patience=1", *words, stderr=subprocess.PIPE, **options
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def reaches_etcd(fleet: Any) -> bool:
    [host] = fleet.hosts()
    return bool(host.counters["journal_reachable"])


def test_a_forwarded_connection_that_lost_bytes_is_reset_at_both_ends():
    with LocalFleet("1GiB", threads=2) as local, local.connect() as fleet:
        cluster = fleet.create(PAIR, "live")
        cluster["m0"].exec(ECHO).check()
        with hasty(local, "forward", "--json", cluster.id, "m0", "8000") as forward:
            address = "127.0.0.1", json.loads(forward.stdout.readline())["port"]
            with socket.create_connection(address, PATIENCE_S) as connection:
                connection.sendall(b"before")
                assert connection.recv(9) == b"before"
                with paused(local, *ETCD[:2]):
                    eventually(lambda: not reaches_etcd(fleet), "the host has noticed")
                    connection.sendall(b"during")
                    with pytest.raises(ConnectionResetError):
                        connection.recv(9)
            assert b"reset in an outage" in forward.stderr.readline()
            eventually(lambda: cluster["m0"].exec("test -e /root/closed").ok, "the guest is told")


def test_expose_fails_if_an_outage_has_dropped_an_answer():
    caller = "exec 3<>/dev/tcp/127.0.0.1/9000; echo GET >&3; read answer <&3"
    with (
        LocalFleet("1GiB", threads=2) as local,
        local.connect() as fleet,
        socket.create_server(("127.0.0.1", 0)) as server,
        ThreadPoolExecutor() as threads,
    ):
        cluster = fleet.create(PAIR, "stepped")
        to = "{}:{}".format(*server.getsockname())
        with hasty(local, "expose", cluster.id, "m0", "9000", to) as expose:
            expose.stdout.readline()
            call = threads.submit(cluster["m0"].exec, ["bash", "-c", caller], timeout=20)
            with server.accept()[0] as peer:
                peer.settimeout(PATIENCE_S)
                assert peer.recv(4) == b"GET\n"
                with paused(local, *ETCD[:2]):
                    eventually(lambda: not reaches_etcd(fleet), "the host has noticed")
                    peer.sendall(b"the answer\n")
                    with pytest.raises(ConnectionResetError):
                        peer.recv(1)
            assert call.result().exit_code == 1
            expose.terminate()
            assert expose.wait() == 1


@pytest.mark.parametrize("form", [["--json", "m0"], ["m0"], ["all"]], ids=" ".join)
def test_a_command_ends_if_its_stdin_cannot_be_delivered(form):
    """Once h1 is killed, a large input cannot be copied, while every wait for output succeeds."""
    with LocalFleet("1GiB", hosts=2, threads=1) as local, local.connect() as fleet:
        cluster = fleet.create(PAIR, "live", host="h0")
        words = [*form[:-1], cluster.id, form[-1], "touch /root/begun; wc -c"]
        with hasty(local, "exec", *words, stdin=subprocess.PIPE, bufsize=0) as command:
            eventually(lambda: cluster["m0"].exec("test -e /root/begun").ok, "it has begun")
            kill(local, "h1")
            command.stdin.write(os.urandom(60_000))
            assert command.wait(PATIENCE_S) == 125
