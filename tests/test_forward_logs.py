"""A forward logs a connection that failed, and not one that either end has just left."""

import logging
import socket
from contextlib import contextmanager

import pytest
from command import forwarded
from waiting import PATIENCE_S, eventually

PORT, CLOSED_PORT = 7000, 7001
# What the server does after its answer. The first two are what TLS does with its goodbye.
ENDINGS = {
    "the server says goodbye": '<$peer>; print $peer "bye"',
    "the server says more and more": '<$peer>; 1 while syswrite $peer, "bye" x 9999',
    "the server leaves a goodbye unread": (
        "vec($ready, fileno $peer, 1) = 1; select $ready, $_, $_, 99"
    ),
}
SERVER = f"""use IO::Socket::INET; $SIG{{PIPE}} = "IGNORE";
    $listener = IO::Socket::INET->new(LocalPort => {PORT}, Listen => 5) or die;
    exit if fork;
    $peer = $listener->accept; print $peer "answer"; eval shift; close $peer; mkdir "/run/over" """


@pytest.fixture(params=["python", "command"])
def forward(request, local):
    @contextmanager
    def by_python(cluster, port: int):
        with cluster["m0"].forward(port) as entered:
            yield entered.port

    if request.param == "python":
        return by_python
    return lambda cluster, port: forwarded(local, cluster, "m0", port)


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_finished_connection_is_not_logged(fleet, forward, ending, caplog, capfd):
    with fleet.create("minimal") as cluster, caplog.at_level(logging.WARNING):
        cluster["m0"].exec(["perl", "-e", SERVER, "--", ENDINGS[ending]]).check()
        with forward(cluster, PORT) as port:
            with socket.create_connection(("127.0.0.1", port), PATIENCE_S) as client:
                assert client.recv(6, socket.MSG_WAITALL) == b"answer"
                if "unread" in ending:
                    client.sendall(b"bye")
            # Its end has a guest second in which to reach the forward.
            cluster["m0"].exec("until test -e /run/over; do sleep 0.1; done; sleep 1").check()
    assert caplog.text + capfd.readouterr().err == ""


def test_a_refused_connection_is_logged(fleet, forward, caplog, capfd):
    with fleet.create("minimal") as cluster, forward(cluster, CLOSED_PORT) as port:
        said = []

        def has_logged() -> bool:
            said.append(caplog.text + capfd.readouterr().err)
            return "Connection refused" in "".join(said)

        with socket.create_connection(("127.0.0.1", port), PATIENCE_S):
            eventually(has_logged, "the forward has said why")
