"""A fleet's machines, on this one: each is a process with a disk, a clock and a network of its own.

They are started as docs/deployment.md says. Under ISOLATE each has a network namespace, joined to
ours by a veth pair, and we are the router between them. That needs no privilege.
"""

import itertools
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from outages import etcdctl, running
from waiting import children_of, eventually, is_stopped

from coppice.local import BUILD, PROGRAM

# Whatever runs under this is the first process of a namespace, so nothing can outlive it.
ISOLATE = "unshare --map-root-user --net --pid --fork --mount-proc --kill-child".split()
IP = shutil.which("ip", path=f"{os.environ['PATH']}:/usr/sbin") or "ip"
WRONG_CLOCK = BUILD / "test/libwrong_clock.so"


def why_not_isolated() -> str:
    """Empty if this user may make the namespaces."""
    trial = [*ISOLATE, IP, *"link add name here type veth peer name there".split()]
    done = subprocess.run(trial, capture_output=True, text=True)
    return done.stderr.strip() if done.returncode else ""


def ip(commands: Iterable[str], prefix: Iterable[str] = ()) -> None:
    subprocess.run([*prefix, IP, "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Machine:
    """It runs either a host or a member of etcd."""

    def __init__(self, folder: Path, role: str, index: int, subnet: str, port: int) -> None:
        self.name = f"{role}{index}"
        self.role = role
        self.ip = f"{subnet}.2"
        self.address = f"{self.ip}:{port}"
        self.listen = self.address
        self.disk = folder / self.name
        self.log = folder / f"{self.name}.log"
        self.program = PROGRAM  # What it runs when it is next started.
        self.options: list[str] = []
        self._fleet = folder / "fleet"
        self._clock = folder / f"{self.name}.clock"
        wrong_clock = {"LD_PRELOAD": str(WRONG_CLOCK), "WRONG_CLOCK": str(self._clock)}
        self.variables = wrong_clock if role == "host" else {}
        self._subnet = subnet
        self._enter: list[str] = []
        self._process: subprocess.Popen[bytes] | None = None
        self.set_clock(0)

    def __repr__(self) -> str:
        return self.name

    def plug_in(self) -> None:
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        assert holder.stdout and holder.stdout.readline()
        self._enter = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        ip(
            [
                f"link add name {self.name} type veth peer name eth0 netns {holder.pid}",
                f"address add {self._subnet}.1/24 dev {self.name}",
                f"link set dev {self.name} up",
            ]
        )
        inside = [f"address add {self.ip}/24 dev eth0", "link set eth0 up", "link set lo up"]
        ip([*inside, f"route add default via {self._subnet}.1"], self._enter)

    def start(self) -> None:
        command = [str(self.program), self.role, f"--dir={self.disk}"]
        command += [f"--listen={self.listen}", f"--advertise={self.address}", *self.options]
        variables = {**os.environ, "COPPICE_DIR": str(self._fleet), **self.variables}
        with open(self.log, "a") as log:
            self._process = subprocess.Popen(
                [*self._enter, *command], env=variables, stdout=log, stderr=log
            )

    @property
    def runs(self) -> bool:
        return self._process is not None and self._process.poll() is None

    @property
    def exit_code(self) -> int | None:
        return self._process.poll() if self._process else None

    @property
    def is_frozen(self) -> bool:
        return self._process is not None and self.runs and is_stopped(self._process.pid)

    def children(self) -> list[int]:
        """A host's engine, or etcd itself."""
        assert self._process
        return children_of(self._process.pid)

    def signal(self, number: int) -> None:
        assert self._process
        for pid in self.children():
            with suppress(ProcessLookupError):
                os.kill(pid, number)
        self._process.send_signal(number)

    def stop(self) -> None:
        """As systemd would, so a host checkpoints its clusters first."""
        assert self._process
        self._process.terminate()
        eventually(lambda: not self.runs, f"{self} has stopped")
        self._process = None

    def kill(self) -> None:
        if self._process:
            self._process.send_signal(signal.SIGSTOP)  # So that it starts no other child.
            children = self.children()
            self.signal(signal.SIGKILL)
            self._process.wait()
            self._process = None
            eventually(lambda: not any(map(running, children)), f"{self} is off")

    def set_clock(self, offset_s: int) -> None:
        draft = self._clock.with_suffix(".draft")
        draft.write_text(str(offset_s))
        draft.replace(self._clock)


class Testbed:
    def __init__(
        self,
        folder: Path,
        hosts: int,
        members: int,
        memory: str,
        program: Path = PROGRAM,
        threads: int = 3,
    ) -> None:
        self.first_program = program
        self.isolated = os.getpid() == 1
        self.fleet = folder / "fleet"
        self._priorities = itertools.count(1)
        prefix = "10.0" if self.isolated else f"127.{random.SystemRandom().randint(1, 254)}"
        self.hosts = [Machine(folder, "host", i, f"{prefix}.{10 + i}", 7400) for i in range(hosts)]
        self.etcd = [Machine(folder, "etcd", i, f"{prefix}.{i}", 7379) for i in range(members)]
        self.machines = self.hosts + self.etcd
        for machine in self.machines:
            machine.program = program
        for host in self.hosts:
            host.options = [f"--memory={memory}", f"--threads={threads}"]

    def __enter__(self) -> "Testbed":
        if self.isolated:
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            ip(["link set lo up"])
            for machine in self.machines:
                machine.plug_in()
        init = [f"--etcd={each.address}" for each in self.etcd]
        init += [f"--hosts={each.address}" for each in self.hosts]
        subprocess.run(
            [self.first_program, "init-fleet", "--dir", self.fleet, *init],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        for member in self.etcd:
            subprocess.run(
                [self.first_program, "etcd", "--dir", member.disk, "--found"], check=True
            )
        for machine in self.machines:
            machine.start()
        return self

    def __exit__(self, *_: object) -> None:
        for machine in self.machines:
            machine.kill()

    @contextmanager
    def dropping(self, ways: Iterable[tuple[Machine, Machine]]) -> Iterator[None]:
        """Loses, silently, every packet from the first of a pair to the second."""
        drop = f"priority {next(self._priorities)} blackhole"  # Two faults may share a pair.
        rules = [f"from {a.ip} to {b.ip} {drop}" for a, b in ways if a is not b]
        ip(f"rule add {rule}" for rule in rules)
        try:
            yield
        finally:
            ip(f"rule delete {rule}" for rule in rules)

    def status_of(self, member: Machine) -> dict[str, Any]:
        reply = etcdctl(self.fleet, [member.address], "--command-timeout=1s", "endpoint", "status")
        return reply[0]["Status"] if reply else {}

    def votes(self, member: Machine) -> bool:
        status = self.status_of(member)
        return "leader" in status and not status.get("isLearner")

    def leader(self) -> Machine | None:
        for member in self.etcd:
            status = self.status_of(member)
            if status and status.get("leader") == status["header"]["member_id"]:
                return member
        return None
