"""One task of a step, from its start to its end. The package's docstring has the outline."""

import fcntl
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from .. import connect
from ..program import PROGRAM
from . import slurm
from .command import TimeLimit, run_command
from .meeting import MEMBERS, POLL_SECONDS, PORTS_OF_A_MEMBER, SILENCE_SECONDS
from .meeting import HeldPorts, Meeting, Offer, choose_members
from .options import JobError, Options
from .saves import Saves
from .servers import Server, run_coppice, say

PULSE_SECONDS = 5


class Task:
    """What every task does: it runs a host, and perhaps members of etcd."""

    def __init__(self, options: Options, cleanup: ExitStack, signalled: threading.Event) -> None:
        self._options = options
        self._cleanup = cleanup
        self._signalled = signalled
        self._step = slurm.Step.current()
        self._meeting = Meeting(options, self._step)
        self._meeting.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        os.makedirs(options.scratch, exist_ok=True)
        prefix = f"coppice-{self._step.name}-{self._step.rank}-"
        self._scratch = Path(tempfile.mkdtemp(prefix=prefix, dir=options.scratch))
        self._fleet = self._scratch / "fleet"
        alone = "127.0.0.1" if self._step.nodes == 1 else ""
        self._interface = options.address or alone or "0.0.0.0"
        self._address = options.address or alone or socket.gethostname()
        self._ports = HeldPorts(self._interface, options.first_port, options.last_port)

    def _await(self, is_done: Callable[[], object], problem: str) -> None:
        give_up_at = time.monotonic() + SILENCE_SECONDS
        while not is_done():
            if self._signalled.is_set():
                raise JobError("the job was signalled before its fleet had started")
            if time.monotonic() > give_up_at:
                raise JobError(f"after {SILENCE_SECONDS} s, {problem}")
            time.sleep(POLL_SECONDS)

    def _meet(self) -> list[Offer]:
        host = f"{self._address}:{self._ports.take(1)}"
        members = [f"{self._address}:{self._ports.take(PORTS_OF_A_MEMBER)}" for _ in range(MEMBERS)]
        self._meeting.offer(Offer(self._step.node, host, members))
        self._await(
            lambda: not self._meeting.folder.exists() or self._meeting.offers(),
            f"some tasks have not written to {self._meeting.folder}. Is it on a shared disk?",
        )
        if (offers := self._meeting.offers()) is None:
            raise JobError("task 0 has given up")
        return offers

    def _budget_bytes(self, offers: list[Offer]) -> int:
        machine = self._options.machine_memory_bytes
        neighbours = sum(offer.node == self._step.node for offer in offers)
        share = min(machine, slurm.granted_memory_bytes() or machine) // neighbours
        return self._options.memory_bytes or share // 2

    def _give_servers_a_cache(self) -> None:
        """A compute node may have no home, or a read-only one."""
        with suppress(OSError):
            os.makedirs(self._options.cache, exist_ok=True)
        if not os.access(self._options.cache, os.W_OK):
            os.environ["COPPICE_CACHE"] = str(self._scratch / "cache")

    def _serve(self, offers: list[Offer]) -> None:
        shutil.copytree(self._meeting.fleet, self._fleet)
        os.environ["COPPICE_DIR"] = str(self._fleet)
        self._give_servers_a_cache()
        if os.environ.pop("COPPICE_OBJECTS", "") and self._step.rank == 0:
            say("ignoring COPPICE_OBJECTS, since this job's objects would stay there for good")
        own = offers[self._step.rank]
        servers: list[Server] = []

        def start(kind: str, address: str, stop_signal: signal.Signals, *options: str) -> None:
            port = address.rpartition(":")[2]
            folder = self._scratch / f"{kind}-{port}"
            if kind == "etcd":
                run_coppice("etcd", f"--dir={folder}", "--found")
            where = [f"--listen={self._interface}:{port}", f"--advertise={address}"]
            arguments = [kind, f"--dir={folder}", *where, *options]
            servers.append(Server(arguments, folder.with_suffix(".log"), stop_signal))

        def stop() -> None:
            for server in servers:
                server.begin_to_stop()
            for server in servers:
                server.await_stop()

        self._cleanup.callback(stop)
        self._ports.release()
        for member in set(own.members) & set(choose_members(offers)):
            start("etcd", member, signal.SIGTERM)  # On which it also stops etcd's own process.
        # A host that was asked to stop would make checkpoints, only for them to be removed.
        memory = f"--memory={self._budget_bytes(offers)}"
        name = f"--name=h{self._step.rank}"
        start("host", own.host, signal.SIGKILL, name, memory, f"--rack={own.node}")

    def _remove_scratch(self) -> None:
        """Unless the last save has failed, since the clusters are then nowhere else."""
        if self._meeting.unsaved.exists():
            say(f"keeping {self._scratch}, which has clusters that were not saved")
        else:
            shutil.rmtree(self._scratch, ignore_errors=True)

    def run(self, command: list[str]) -> int:
        """Returns the exit code."""
        self._cleanup.callback(self._remove_scratch)
        return self._lead(command) if self._step.rank == 0 else self._follow()

    def _follow(self) -> int:
        offers = self._meet()
        self._await(
            lambda: self._meeting.has_begun() or self._meeting.has_ended(),
            "task 0 has not made the fleet's folder",
        )
        if not self._meeting.has_ended():
            self._serve(offers)
        while not self._meeting.has_ended():
            time.sleep(POLL_SECONDS * 5)
        return 0

    def _lead(self, command: list[str]) -> int:
        self._cleanup.callback(self._meeting.end)
        offers = self._meet()
        self._lock_shared_folder()
        limit = TimeLimit(self._options)
        self._found_fleet(offers)
        self._serve(offers)
        with connect(self._fleet, patience=SILENCE_SECONDS) as fleet:
            self._await(
                lambda: sum(host.serving for host in fleet.hosts()) == len(offers),
                "some hosts do not serve. Can the nodes reach each other within --ports?",
            )
        saves = Saves(self._options, self._fleet)
        saves.restore(drafts=self._meeting.folder)
        self._meeting.unsaved.touch()
        try:
            code = run_command(command, self._options, self._fleet, limit, saves, self._signalled)
        finally:
            if not saves.make_last():
                raise JobError("the last save failed")
            self._meeting.unsaved.unlink()
        return code

    def _lock_shared_folder(self) -> None:
        lock = self._cleanup.enter_context(Path(self._options.shared, "lock").open("a"))
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise JobError(
                f"another job is using {self._options.shared}, and each would replace the other's "
                "clusters. Give another --shared, or submit with --dependency=singleton"
            ) from None

    def _found_fleet(self, offers: list[Offer]) -> None:
        hosts = ",".join(offer.host for offer in offers)
        members = ",".join(choose_members(offers))
        options = [f"--dir={self._meeting.fleet}", f"--hosts={hosts}", f"--etcd={members}"]
        subprocess.run([PROGRAM, "init-fleet", *options], stdout=subprocess.DEVNULL, check=True)
        self._meeting.beat()
        ended = threading.Event()

        def keep_beating() -> None:
            while not ended.wait(PULSE_SECONDS):
                with suppress(OSError):  # The others allow for many that fail.
                    self._meeting.beat()

        pulse = threading.Thread(target=keep_beating, daemon=True)
        pulse.start()
        self._cleanup.callback(pulse.join)
        self._cleanup.callback(ended.set)
