"""How long a guest's calls through an exposed port take, from Python and from the command line.

Each call is a new connection, on which the guest sends a random request and closes its side. The
server on loopback answers with random bytes. Both are checked. A time is that of the one command
that makes all the calls, in wall time, over their number.
"""

import hashlib
import os
import socket
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import product
from pathlib import Path

import figures

import coppice
from coppice.local import PROGRAM

PORT = 8000
# The number of calls, and the bytes of each request and of each reply.
LOADS = {"small": (50, 2000, 2000), "out": (1, 32 << 20, 1), "in": (1, 1, 32 << 20)}
CALLER = f"""($calls, $size) = @ARGV; open ASKED, "/run/asked"; open HEARD, ">/run/heard";
    for (1 .. $calls) {{
        sysread ASKED, $data, $size;
        socket $peer, AF_INET, SOCK_STREAM, 0;
        connect $peer, sockaddr_in {PORT}, INADDR_LOOPBACK or die $!;
        syswrite $peer, $data; shutdown $peer, 1;
        syswrite HEARD, $data while sysread $peer, $data, 1 << 18;
    }}"""


@contextmanager
def exposed(client: str, folder: Path, cluster: coppice.Cluster, to: str) -> Iterator[None]:
    if client == "python":
        with cluster["m0"].expose(PORT, to):
            yield
        return
    words = [str(PROGRAM), "expose", f"--dir={folder}", cluster.id, "m0", str(PORT), to]
    with subprocess.Popen(words, stdout=subprocess.PIPE) as command:
        try:
            assert command.stdout and command.stdout.readline()
            yield
        finally:
            command.terminate()


def ms_per_call(
    machine: coppice.Machine, server: socket.socket, calls: int, asked: int, answered: int
) -> float:
    requests = [os.urandom(asked) for _ in range(calls)]
    replies = [os.urandom(answered) for _ in range(calls)]
    machine.write("/run/asked", b"".join(requests))

    def serve() -> None:
        for request, reply in zip(requests, replies):
            with server.accept()[0] as peer, peer.makefile("rb") as file:
                assert file.read() == request
                peer.sendall(reply)

    with ThreadPoolExecutor() as threads:
        serving, began = threads.submit(serve), time.perf_counter()
        machine.exec(["perl", "-MSocket", "-e", CALLER, str(calls), str(asked)]).check()
        seconds = time.perf_counter() - began
        serving.result()
    heard = machine.exec("sha256sum /run/heard").stdout.split()[0]
    assert heard == hashlib.sha256(b"".join(replies)).hexdigest()
    return round(1000 * seconds / calls, 1)


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    found: dict[str, list[float]] = {}
    with (
        figures.fleet_folder(options) as folder,
        coppice.connect(folder) as fleet,
        fleet.create("minimal", "stepped") as cluster,
        socket.create_server(("127.0.0.1", 0)) as server,
    ):
        server.settimeout(120)
        machine, to = cluster["m0"], f"127.0.0.1:{server.getsockname()[1]}"
        for _, client in product(range(options.rounds), ("python", "command")):
            began = time.perf_counter()
            with exposed(client, folder, cluster, to):
                times = {"start": round(1000 * (time.perf_counter() - began), 1)}
                times |= {name: ms_per_call(machine, server, *load) for name, load in LOADS.items()}
            for name, ms in times.items():
                found.setdefault(f"{client}_{name}_ms", []).append(ms)
    figures.report(options, found)


if __name__ == "__main__":
    main()
