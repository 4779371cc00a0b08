"""A server on loopback that counts what reaches it, and a guest's client for it."""

import shlex
import socket
import threading
from collections.abc import Callable
from contextlib import suppress

PORT = 8000

# Takes the request, or - for stdin, and then perhaps a host and a port. It prints the reply.
ASK = [
    "perl",
    "-MSocket",
    "-e",
    f"""($request, $host, $port) = @ARGV; $SIG{{PIPE}} = "IGNORE"; undef $/;
    $request = <STDIN> if $request eq "-";
    socket $peer, AF_INET, SOCK_STREAM, 0;
    connect $peer, sockaddr_in($port // {PORT}, inet_aton($host // "127.0.0.1")) or die "$!\\n";
    syswrite $peer, $request; shutdown $peer, 1;
    syswrite STDOUT, $_ while $size = sysread $peer, $_, 1 << 16;
    defined $size or die "$!\\n" """,
    "--",
]


def ask_in_background(cluster, request: str, after_s: float = 0) -> None:
    """The reply, and any error, go to /run/hearing, which is renamed to /run/heard at the end."""
    ask = f"timeout 100 {shlex.join([*ASK, request])} >hearing 2>&1"
    cluster["m0"].exec(f"(sleep {after_s}; {ask}; mv hearing heard) &", cwd="/run").check()


def await_file(cluster, path: str) -> str:
    wait = f"until test -s {path}; do sleep 0.1; done; cat {path}"
    return cluster["m0"].exec(wait, timeout=100).check().stdout


class OutsideServer:
    """It reads each request to its end, and by default answers with its number and the request.

    Its address refuses connections until it is entered.
    """

    def __init__(self, answer: Callable[[socket.socket, bytes], object] | None = None) -> None:
        self._answer = answer or self._number
        self._listener = socket.socket()
        self._listener.bind(("127.0.0.1", 0))
        self.address = "{}:{}".format(*self._listener.getsockname())
        self.connections = 0
        self.resets = 0
        self.requests: list[bytes] = []

    def __enter__(self) -> "OutsideServer":
        self._listener.listen(1024)
        self._accepting = threading.Thread(target=self._accept)
        self._accepting.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._accepting.join()
        self._listener.close()

    def _number(self, peer: socket.socket, request: bytes) -> None:
        peer.sendall(b"%d: %s" % (len(self.requests), request))

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                peer = self._listener.accept()[0]
                self.connections += 1
                threading.Thread(target=self._serve, args=[peer], daemon=True).start()

    def _serve(self, peer: socket.socket) -> None:
        with peer:
            try:
                request = b"".join(iter(lambda: peer.recv(1 << 20), b""))
                self.requests.append(request)
                self._answer(peer, request)
            except ConnectionError:
                self.resets += 1
