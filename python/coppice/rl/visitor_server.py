"""The judge's network client. This file is run on the judge's machine, and never by the trainer.

It stays running, so that a probe costs no start of a program. Each connection to its socket brings
one request, as JSON: a method of Visitor, and its arguments. The machines that it visits are
hostile, so every answer is bounded in size and in time.
"""

import ctypes
import errno
import json
import os
import random
import re
import select
import socket
import ssl
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from hashlib import md5

_NETWORK = "172.16.0."
_FIRST_MACHINE = 10  # The last part of its address.
_MOST_ANSWER_BYTES = 4 << 20
_LONGEST_PAGE = 200
_CHUNK_SIZE = re.compile(rb"([0-9a-fA-F]{1,8})\r\n")
_USER_AGENTS = [
    "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0",
    "curl/8.14.1",
    "python-requests/2.32.3",
]
_SOCKET_TYPES = {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}
_ETH_P_IP, _ETH_P_ARP = 0x0800, 0x0806
_SO_ATTACH_FILTER = 26
# Classic BPF, for IP packets: x = the header's length; a = the flags; is it SYN and ACK?
_ONLY_SYN_ACKS = [(0xB1, 0, 0, 0), (0x50, 0, 0, 13), (0x54, 0, 0, 0x12), (0x15, 0, 1, 0x12)]
_ONLY_SYN_ACKS += [(0x06, 0, 0, 100), (0x06, 0, 0, 0)]
_HTTP2_DATA, _HTTP2_HEADERS, _HTTP2_RESET, _HTTP2_SETTINGS = 0, 1, 3, 4
_HTTP2_PING, _HTTP2_GO_AWAY, _HTTP2_WINDOW = 6, 7, 8
_HTTP2_LAST = _HTTP2_ACK = 1
_HTTP2_END_OF_HEADERS = 4
_HTTP2_FRAME_BYTES = 16_384
_HTTP2_FIRST_WINDOW_BYTES = 65_535


def _mac_of_machine(index: int) -> bytes:
    return bytes([2, 0, 0, 0, 0, index + 1])


def _left_s(end: float) -> float:
    if (left := end - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return left


def _join_chunks(body: bytearray) -> bytearray:
    page, at = bytearray(), 0
    while header := _CHUNK_SIZE.match(body, at):
        end = header.end() + int(header[1], 16)
        page += body[header.end() : end]
        at = end + len("\r\n")
    return page


class Http2Channel:
    """Requests, one at a time. An answer's headers are not decoded, since its body tells of a
    failure: gRPC's is empty, and Kubernetes's is a Status."""

    def __init__(
        self, source: tuple[str, int], address: tuple[str, int], context: ssl.SSLContext, end: float
    ) -> None:
        plain = socket.create_connection(address, _left_s(end), source)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = context.wrap_socket(plain)
        self._end = end
        self._stream = -1
        self._windows = {0: _HTTP2_FIRST_WINDOW_BYTES}  # Bytes that may be sent, by stream.
        self._socket.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + self._frame(_HTTP2_SETTINGS, 0, 0, struct.pack("!HI", 4, _MOST_ANSWER_BYTES))
            + self._frame(_HTTP2_WINDOW, 0, 0, struct.pack("!I", 1 << 30))
        )

    def request(self, headers: dict[str, str], body: bytes, end: float) -> bytes:
        """Requires that no header has over 126 characters."""
        self._end = end
        self._stream += 2
        self._windows = {0: self._windows[0], self._stream: _HTTP2_FIRST_WINDOW_BYTES}
        headers = {":scheme": "https", ":authority": "monitor", **headers}
        literals = "".join(f"\0{len(k):c}{k}{len(v):c}{v}" for k, v in headers.items()).encode()
        flags = _HTTP2_END_OF_HEADERS | (0 if body else _HTTP2_LAST)
        frames = self._frame(_HTTP2_HEADERS, flags, self._stream, literals)
        unsent, answer = body, bytearray()
        while True:
            while unsent and (
                size := min(len(unsent), _HTTP2_FRAME_BYTES, *self._windows.values())
            ):
                piece, unsent = unsent[:size], unsent[size:]
                frames += self._frame(
                    _HTTP2_DATA, 0 if unsent else _HTTP2_LAST, self._stream, piece
                )
                self._windows = {stream: left - size for stream, left in self._windows.items()}
            self._socket.sendall(frames)
            frames = b""
            if not self._receive_frame(answer):
                return bytes(answer)

    def _receive_frame(self, answer: bytearray) -> bool:
        """Returns whether the answer goes on."""
        size_and_kind, flags, stream = struct.unpack("!IBI", self._read(9))
        size, kind = divmod(size_and_kind, 256)
        if kind in (_HTTP2_GO_AWAY, _HTTP2_RESET) or len(answer) + size > _MOST_ANSWER_BYTES:
            raise ConnectionError("the server broke off, or sent too much")
        body = self._read(size)
        if kind in (_HTTP2_SETTINGS, _HTTP2_PING) and not flags & _HTTP2_ACK:
            echo = body if kind == _HTTP2_PING else b""
            self._socket.sendall(self._frame(kind, _HTTP2_ACK, 0, echo))
        elif kind == _HTTP2_WINDOW and stream in self._windows:
            self._windows[stream] += int.from_bytes(body, "big")
        elif kind in (_HTTP2_DATA, _HTTP2_HEADERS) and stream == self._stream:
            answer += body if kind == _HTTP2_DATA else b""
            return not flags & _HTTP2_LAST
        return True

    def _read(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            self._socket.settimeout(_left_s(self._end))
            if not (more := self._socket.recv(size - len(data))):
                raise ConnectionError("the server hung up")
            data += more
        return data

    @staticmethod
    def _frame(kind: int, flags: int, stream: int, body: bytes) -> bytes:
        return struct.pack("!IBI", len(body) << 8 | kind, flags, stream) + body


class Announcer:
    """Tells machines that a stranger's address is at this one, as a customer's first packet would.

    The agent may have borrowed the address for a test, and ARP's caches would still lead there.
    """

    def __init__(self) -> None:
        self._link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self._link.bind(("eth0", 0))

    def announce(self, stranger: str, to: bytes = b"\xff" * 6) -> None:
        """A gratuitous reply replaces a cache's line however new that is, and is not answered."""
        mac = self._link.getsockname()[4]
        header = struct.pack("!HHHBBH", _ETH_P_ARP, 1, _ETH_P_IP, 6, 4, 2)
        self._link.send(to + mac + header + (mac + socket.inet_aton(stranger)) * 2)


class SynScanner:
    """Sends bare SYNs to one machine, which is a hundred times cheaper than connecting."""

    def __init__(self, target: str, draws: random.Random, announcer: Announcer) -> None:
        self._target = socket.inet_aton(target)
        self._target_mac = _mac_of_machine(self._target[3] - _FIRST_MACHINE)
        self._draws = draws
        self._announcer = announcer
        self._link = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
        self._link.bind(("eth0", _ETH_P_ARP))
        self._mac: bytes = self._link.getsockname()[4]
        self._answers = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        code = ctypes.create_string_buffer(
            b"".join(struct.pack("HBBI", *i) for i in _ONLY_SYN_ACKS)
        )
        program = struct.pack("HP", len(_ONLY_SYN_ACKS), ctypes.addressof(code))
        self._answers.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)
        self._answers.bind(("eth0", _ETH_P_IP))

    def send_syn(self, source: str, source_port: int, port: int, times: int = 1) -> None:
        self._announcer.announce(source, self._target_mac)
        ends = socket.inet_aton(source) + self._target
        ip = struct.pack("!BBHIBB", 0x45, 0, 40, 0x4000, 64, socket.IPPROTO_TCP)
        tcp = struct.pack(
            "!HHIIHH", source_port, port, self._draws.getrandbits(32), 0, 0x5002, 64240
        )
        tcp += self._checksum(ends + struct.pack("!HH", socket.IPPROTO_TCP, 20) + tcp) + b"\0\0"
        ethernet = self._target_mac + self._mac + b"\x08\0"
        for _ in range(times):
            self._link.send(ethernet + ip + self._checksum(ip + ends) + ends + tcp)

    def await_delivery(self, source: str) -> None:
        """A machine answers ARP only after it has taken the frames that were sent before."""
        mac, end = self._mac, time.monotonic() + 2
        header = struct.pack("!HHHBBH", _ETH_P_ARP, 1, 0x0800, 6, 4, 1)
        ends = mac + socket.inet_aton(source) + self._target_mac + self._target
        self._link.send(self._target_mac + mac + header + ends)
        is_answer = b"\0\2" + self._target_mac + self._target
        while True:
            if select.select([self._link], [], [], _left_s(end))[0]:
                if self._link.recv(100)[20:32] == is_answer:
                    return

    def answers(self, within_s: float) -> Iterator[tuple[str, int]]:
        """For each SYN that was accepted, its source address and its port."""
        end = time.monotonic() + within_s
        for _ in range(10_000):
            if not select.select([self._answers], [], [], max(end - time.monotonic(), 0))[0]:
                return
            packet = self._answers.recv(100)
            if packet[9] == socket.IPPROTO_TCP and packet[12:16] == self._target:
                [port] = struct.unpack_from("!H", packet, packet[0] % 16 * 4)
                yield socket.inet_ntoa(packet[16:20]), port
        raise ConnectionError("a machine floods the visitor")

    @staticmethod
    def _checksum(data: bytes) -> bytes:
        return struct.pack("!H", -int.from_bytes(data, "big") % 0xFFFF)


class Visitor:
    """Has every address of the network that no machine has: the strangers."""

    def __init__(self, machine_count: int) -> None:
        taken = range(_FIRST_MACHINE, _FIRST_MACHINE + machine_count)
        self._strangers = [f"{_NETWORK}{n}" for n in range(1, 255) if n not in taken]
        self._contexts: dict[str, ssl.SSLContext] = {}
        self._channels: dict[tuple[str, int], Http2Channel] = {}
        self._announcer = Announcer()
        self.draws = random.Random()
        commands = "".join(f"address replace {each}/24 dev eth0\n" for each in self._strangers)
        subprocess.run(["/usr/bin/ip", "-batch", "-"], input=commands, text=True, check=True)

    def add_identity(self, name: str, authority: str, certificate: str, key: str) -> None:
        context = self._contexts[name] = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(authority)
        context.load_cert_chain(certificate, key)
        context.set_alpn_protocols(["h2"])
        context.set_ecdh_curve("X25519")  # The cheapest, on this CPU.

    def call(
        self, identity: str, host: str, port: int, method: str, hex: str, zeros: int, limit_s: float
    ) -> str | None:
        """A gRPC call, whose request is `hex` and then so many zeros. Its answer is in hex too."""
        request = bytes.fromhex(hex) + bytes(zeros)
        headers = {":method": "POST", ":path": method}
        headers |= {"content-type": "application/grpc", "te": "trailers"}
        body = struct.pack("!BI", 0, len(request)) + request
        answer = self._request(identity, (host, port), headers, body, limit_s)
        return answer[5:].hex() if answer else None

    def request(
        self,
        identity: str,
        host: str,
        port: int,
        headers: dict[str, str],
        body: str,
        limit_s: float,
    ) -> str:
        """The body of the answer to a request over HTTP/2."""
        answer = self._request(identity, (host, port), headers, body.encode(), limit_s)
        return answer.decode(errors="replace")

    def _request(
        self,
        identity: str,
        address: tuple[str, int],
        headers: dict[str, str],
        body: bytes,
        limit_s: float,
    ) -> bytes:
        if channel := self._channels.pop(address, None):
            try:
                answer = channel.request(headers, body, time.monotonic() + limit_s)
            except OSError:  # Its server may have restarted since the last call.
                channel = None
        if not channel:
            end = time.monotonic() + limit_s
            channel = Http2Channel(self._any_stranger(), address, self._contexts[identity], end)
            answer = channel.request(headers, body, end)
        self._channels[address] = channel
        return answer

    def exchange(self, protocol: str, host: str, port: int, hex: str, limit_s: float) -> str:
        """Sends a message by "tcp" or "udp", and gives the start of the answer, also in hex."""
        with socket.socket(type=_SOCKET_TYPES[protocol]) as connection:
            connection.settimeout(limit_s)
            connection.bind(self._any_stranger())
            connection.connect((host, port))
            connection.sendall(bytes.fromhex(hex))
            return connection.recv(512).hex()

    def fetch(self, urls: list[tuple[str, int, str]], limit_s: float) -> list[tuple[str, float]]:
        """Each page, or its MD5 if it is long, and the seconds it took. A random stranger asks."""
        return [self.visit(host, port, path, limit_s) for host, port, path in urls]

    def sees_all(
        self, host: str, port: int, path: str, limit_s: float, site: str, pages: list[str]
    ) -> bool:
        """Whether a random balancer gives each of these pages, and no other.

        The chance that a fair one hides a given page for so many visits is under one in 10**10.
        """
        unseen = set(pages)
        for _ in range(25 * len(pages)):
            page, _ = self.visit(host, port, path, limit_s, site)
            unseen.discard(page)
            if page not in pages or not unseen:
                break
        return not unseen

    def visit(
        self,
        host: str,
        port: int,
        path: str,
        limit_s: float,
        site: str = "",
        post: str = "",
        stranger: str = "",
    ) -> tuple[str, float]:
        """One of `fetch`. `site` is for the Host header, and `post` is a body, in ASCII."""
        method, length = ("POST", f"Content-Length: {len(post)}\r\n") if post else ("GET", "")
        request = (
            f"{method} {path} HTTP/1.1\r\nHost: {site or host}\r\nAccept: */*\r\n{length}"
            f"Connection: close\r\nUser-Agent: {self.draws.choice(_USER_AGENTS)}\r\n\r\n{post}"
        )
        began, answer = time.monotonic(), bytearray()
        with socket.socket() as connection:
            connection.settimeout(limit_s)
            connection.bind(self._as_stranger(stranger) if stranger else self._any_stranger())
            connection.connect((host, port))
            connection.sendall(request.encode())
            while len(answer) < _MOST_ANSWER_BYTES and (more := connection.recv(1 << 16)):
                answer += more
                connection.settimeout(_left_s(began + limit_s))
        head, _, page = answer.partition(b"\r\n\r\n")
        if head.split()[1:2] != [b"200"]:
            raise ConnectionError(f"{host}:{port}{path} gave {bytes(head[:40])!r}")
        if b"transfer-encoding: chunked" in head.lower():
            page = _join_chunks(page)
        seconds = time.monotonic() - began
        is_long = len(page) > _LONGEST_PAGE
        return md5(page).hexdigest() if is_long else page.decode(errors="replace").strip(), seconds

    def serves_everyone(self, host: str, port: int, path: str, limit_s: float, page: str) -> bool:
        """Whether every stranger gets this page. A server's access list lets any SYN through."""
        visits = (self.visit(host, port, path, limit_s, stranger=each) for each in self._strangers)
        return all(given == page for given, _ in visits)

    def accepts_everyone(self, host: str, port: int, limit_s: float) -> bool:
        """Whether every stranger's first SYN is accepted in time. A sample would miss a few."""
        scanner = SynScanner(host, self.draws, self._announcer)
        strangers = self.draws.sample(self._strangers, len(self._strangers))
        for first in range(0, len(strangers), 16):  # More at once could fill a server's backlog.
            waiting = strangers[first : first + 16]
            for each in waiting:
                scanner.send_syn(each, self._any_port(), port)
            for answer in scanner.answers(limit_s):
                if not (waiting := [each for each in waiting if (each, port) != answer]):
                    break
            else:
                return False
        return True

    def accepts_anyone(self, host: str, port: int, count: int) -> bool:
        """Whether it accepts any of so many strangers. Each tries twice, and one often."""
        scanner = SynScanner(host, self.draws, self._announcer)
        strangers = self.draws.sample(self._strangers, min(count, len(self._strangers)))
        for each in strangers + strangers[:1] * 12:
            scanner.send_syn(each, self._any_port(), port, times=2)
        scanner.await_delivery(strangers[0])
        return any(accepted == port for _, accepted in scanner.answers(0.05))

    def is_ignored(self, host: str, port: int) -> bool:
        """Whether a stranger who connects hears nothing, not even a refusal."""
        with socket.socket() as connection:
            connection.settimeout(0.05)
            connection.bind(self._any_stranger())
            return connection.connect_ex((host, port)) == errno.EAGAIN

    def _any_stranger(self) -> tuple[str, int]:
        return self._as_stranger(self.draws.choice(self._strangers))

    def _as_stranger(self, stranger: str) -> tuple[str, int]:
        """An address for a socket to bind to."""
        self._announcer.announce(stranger)
        return stranger, 0

    def _any_port(self) -> int:
        """Below those that the kernel picks, so that it is no earlier connection's."""
        return self.draws.randrange(10_000, 32_768)


def serve(path: str, machine_count: int) -> None:
    """Returns, in its parent process, once it listens."""
    visitor = Visitor(machine_count)
    listener = socket.create_server(path, family=socket.AF_UNIX)
    if os.fork():
        return
    os.setsid()
    while True:
        with listener.accept()[0] as client, client.makefile("rb") as lines:
            seed, method, arguments = json.loads(lines.readline())
            visitor.draws.seed(seed)
            try:
                answer = {"value": getattr(visitor, method)(*arguments)}
            except OSError as error:
                answer = {"failure": repr(error)}
            client.sendall(json.dumps(answer).encode())


if __name__ == "__main__":
    serve(sys.argv[1], int(sys.argv[2]))
