"""A build of Coppice, run on a fleet's folder in a network of its own."""

import base64
import fcntl
import json
import os
import signal
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from history.testbed import IP, why_not_isolated
from outages import free_address, running
from waiting import eventually

TESTS = Path(__file__).parents[1]


@contextmanager
def own_ports() -> Iterator[list[str]]:
    """Gives the words that run a command where a stored folder's ports are free.

    etcd's log names its ports, so they cannot be changed. Where a user may make no network
    namespace, the folders take turns on this machine's ports.
    """
    if why_not_isolated():
        with open(__file__) as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield []
        return
    hold = ["unshare", "--map-root-user", "--net", "sh", "-c", f"{IP} link set lo up; echo; cat"]
    with subprocess.Popen(hold, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout and holder.stdout.readline()
        yield ["nsenter", f"--target={holder.pid}", "--user", "--net", "--preserve-credentials"]


@dataclass
class Installation:
    build: Path
    folder: Path
    """It holds `fleet`, and `exports`."""
    prefix: list[str]

    def _run(self, program: str, *arguments: object) -> Any:
        command = [*self.prefix, str(self.build / "bin" / program), *map(str, arguments)]
        variables = {**os.environ, "COPPICE_DIR": str(self.folder / "fleet")}
        variables["COPPICE_CACHE"] = str(self.folder / "cache")  # Nothing is restored from ours.
        done = subprocess.run(command, env=variables, cwd=TESTS, capture_output=True, text=True)
        assert done.returncode == 0, f"{command} failed: {done.stderr}{done.stdout}"
        return json.loads(done.stdout or "null")

    def coppice(self, command: str, *arguments: object) -> Any:
        return self._run("coppice", command, "--json", *arguments)

    def client(self, step: str, *arguments: object) -> Any:
        """Runs a function of client.py."""
        program = Path(__file__).with_name("client.py")
        return self._run("python", "-B", program, step, self.folder, *arguments)

    def cold_client(self, step: str) -> Any:
        """Runs a function of cold_client.py."""
        return self._run("python", "-B", "-m", "stored_data.cold_client", step, self.folder)

    def users(self) -> list[list[object]]:
        """Without their charges, which hosts measure anew."""
        names = "name revoked cluster_count max_clusters max_cores max_memory_bytes share".split()
        return [[user[name] for name in names] for user in self.coppice("user", "list")]

    def crash(self) -> None:
        """Every process stops before any is killed, so that none sees another die."""
        files = (self.folder / "fleet/run").glob("*.pid")
        pids = [int(file.read_text().split()[0]) for file in files]
        for number in signal.SIGSTOP, signal.SIGKILL:
            for pid in pids:
                os.kill(pid, number)
        eventually(lambda: not any(map(running, pids)), "the fleet has gone")

    def rewrite_records(self, prefix: str, change: Callable[[bytes], bytes]) -> None:
        """In the only member of etcd, while the fleet is down."""

        def etcdctl(*words: str, value: bytes = b"") -> bytes:
            command = [*self.prefix, "etcdctl", f"--endpoints={clients}", "-w", "json", *words]
            return subprocess.run(command, input=value, capture_output=True).stdout

        [member] = (self.folder / "fleet/etcd").rglob("member")
        clients, peers = (f"http://{free_address()}" for _ in range(2))
        command = [*self.prefix, "etcd", f"--data-dir={member.parent}"]
        command += [f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}"]
        with subprocess.Popen([*command, f"--listen-peer-urls={peers}"]) as etcd:
            try:
                found = eventually(lambda: etcdctl("get", "--prefix", prefix), "etcd answers")
                for record in json.loads(found)["kvs"]:
                    key, value = (base64.b64decode(record[part]) for part in ("key", "value"))
                    assert etcdctl("put", key.decode(), value=change(value))
            finally:
                etcd.terminate()

    def rebind(self, signature: str) -> None:
        """Lets amd64 clusters go on here, if this machine's signature is not the one they have."""
        host = self.coppice("hosts")[0]
        if host["amd64_signature"] != signature:
            assert self.coppice("rebind", signature, host["name"])["clusters"]

    @contextmanager
    def up(self, *options: object) -> Iterator[None]:
        try:
            self.coppice("up", *options)
            yield
        finally:
            self.coppice("down", "--force")
