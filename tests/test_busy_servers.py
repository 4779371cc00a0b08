"""A forwarded connection waits for a server that is busy."""

import socket
from contextlib import ExitStack

from waiting import PATIENCE_S

CALLERS = 8
SERVER = """use IO::Socket::UNIX;
$listener = IO::Socket::UNIX->new(Local => "/run/slow.sock", Listen => 1) or die;
while ($caller = $listener->accept) {
  select(undef, undef, undef, 0.2); print $caller "served"; close $caller
}
"""


def test_callers_beyond_a_unix_sockets_backlog_are_all_served(base):
    machine = base["m0"]
    machine.write("/run/server.pl", SERVER)
    machine.exec("perl /run/server.pl >/dev/null 2>&1 & until [ -S /run/slow.sock ]; do :; done")
    with machine.forward("/run/slow.sock") as forward, ExitStack() as stack:
        address = "127.0.0.1", forward.port
        callers = [
            stack.enter_context(socket.create_connection(address, PATIENCE_S))
            for _ in range(CALLERS)
        ]
        assert [caller.recv(16) for caller in callers] == [b"served"] * CALLERS
