"""Ways to lose a fleet's processes, disks and connections, on one machine."""

import json
import os
import select
import shutil
import signal
import socket
import subprocess
import threading
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import Any

from waiting import eventually, is_stopped
from waiting import running as running

import coppice
from coppice.local import BUILD, PROGRAM, LocalFleet

PROTOCOL = 6  # As in src/tree/protocol.h.

ETCD = "etcd0", "etcd1", "etcd2"  # The members of a local fleet.

LOSSES_OF_AGENT = {
    "masked": "systemctl mask coppice-agent; systemctl kill -s KILL coppice-agent",
    "frozen": "systemctl freeze coppice-agent",
    "suspended": "echo freeze > /sys/power/state",
}


def lose_agent(cluster: coppice.Cluster, act: str) -> None:
    """Of m0, a second after the command that arranges it has ended."""
    cluster["m0"].exec(["systemd-run", "sh", "-c", f"sleep 1; {LOSSES_OF_AGENT[act]}"]).check()
    cluster.advance(2)


def free_address() -> str:
    """This port and the next two are free, as a member of etcd needs."""
    return subprocess.check_output([BUILD / "test/free-address"], text=True).strip()


def pid_of(local: LocalFleet, name: str) -> int:
    return int((local.dir / f"run/{name}.pid").read_text().split()[0])


def command_of(local: LocalFleet, name: str) -> list[str]:
    return Path(f"/proc/{pid_of(local, name)}/cmdline").read_text().split("\0")[:-1]


def kill(local: LocalFleet, *names: str) -> None:
    pids = [pid_of(local, name) for name in names]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    eventually(lambda: not any(map(running, pids)), f"{names} have gone")


def halt(pid: int, how: signal.Signals = signal.SIGSTOP) -> None:
    """Its other threads run on until one has been scheduled to take the signal."""
    os.kill(pid, how)
    eventually(lambda: is_stopped(pid), f"{pid} has stopped")


def paused(local: LocalFleet, *names: str) -> AbstractContextManager[None]:
    return stopped(*(pid_of(local, name) for name in names))


@contextmanager
def stopped(*pids: int) -> Iterator[None]:
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        # Its other threads run on until one has been scheduled to take the signal.
        eventually(lambda: all(map(is_stopped, pids)), f"{pids} have stopped")
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def log_of(local: LocalFleet, name: str) -> str:
    return (local.dir / f"logs/{name}.log").read_text(errors="replace")


def etcd_addresses(folder: Path) -> list[str]:
    return (folder / "etcd-endpoints").read_text().split()


def etcdctl(folder: Path, addresses: list[str], *arguments: str) -> Any:
    """What it prints, or None if it fails."""
    tls = folder / "tls/etcd"
    options = [f"--cacert={tls}/ca.pem", f"--cert={tls}/cert.pem", f"--key={tls}/key.pem"]
    done = subprocess.run(
        ["etcdctl", *options, f"--endpoints={','.join(addresses)}", "-w", "json", *arguments],
        capture_output=True,
    )
    return json.loads(done.stdout) if done.returncode == 0 else None


def connect_to(local: LocalFleet, host: str, patience: float = 0) -> coppice.Fleet:
    """A client that is told of only one host."""
    with local.connect() as fleet:
        [address] = [each.address for each in fleet.hosts() if each.name == host]
    folder = local.dir / f"client-of-{host}"
    shutil.copytree(local.dir / "tls/client", folder / "tls/client", dirs_exist_ok=True)
    (folder / "endpoints").write_text(address)
    return coppice.connect(folder, patience=patience)


class Wire:
    """Carries TCP connections to an address. While a direction is cut, its bytes are held up."""

    def __init__(self, target: str) -> None:
        self.cut: set[str] = set()  # Of "requests" and "replies".
        self.carried_bytes = {"requests": 0, "replies": 0}
        self.target = target
        self._callers: list[socket.socket] = []
        self._target = ("127.0.0.1", int(target.rpartition(":")[2]))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def drop_connections(self) -> None:
        """With the bytes that are held up."""
        for caller in list(self._callers):
            with suppress(OSError):  # It has ended.
                caller.shutdown(socket.SHUT_RDWR)

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                caller = self._listener.accept()[0]
                self._callers.append(caller)
                threading.Thread(target=self._carry, args=[caller], daemon=True).start()

    def _carry(self, caller: socket.socket) -> None:
        with suppress(OSError), caller, socket.create_connection(self._target) as server:
            ways = {caller: ("requests", server), server: ("replies", caller)}
            while True:
                open_ways = [source for source in ways if ways[source][0] not in self.cut]
                for source in select.select(open_ways, [], [], 0.02)[0]:
                    if ways[source][0] in self.cut:
                        continue
                    if not (data := source.recv(1 << 16)):
                        return
                    ways[source][1].sendall(data)
                    self.carried_bytes[ways[source][0]] += len(data)


@contextmanager
def joined(
    local: LocalFleet,
    name: str,
    etcd: list[str] | None = None,
    env: dict[str, str] | None = None,
    behind: Wire | None = None,
    options: Sequence[str] = (),
) -> Iterator[subprocess.Popen[bytes]]:
    """A host that joins as one on another machine would."""
    command = [str(PROGRAM), "host", f"--dir={local.dir}/hosts/{name}", "--memory=4GiB"]
    command += ["--threads=2", *options, *(f"--etcd={a}" for a in etcd or [])]
    command += [f"--listen={behind.target if behind else free_address()}"]
    command += [f"--name={name}", f"--advertise={behind.address}"] if behind else []
    variables = {**os.environ, **(env or {}), "COPPICE_DIR": str(local.dir)}
    with open(local.dir / f"logs/{name}.log", "a") as log:
        process = subprocess.Popen(command, env=variables, stdout=log, stderr=log)
    try:
        with local.connect() as fleet:
            eventually(
                lambda: any(each.serving and each.pid == process.pid for each in fleet.hosts()),
                f"{name} has joined",
            )
        yield process
    finally:
        process.kill()
        process.wait()
