"""etcd's members alone, each under a `coppice etcd` of its own."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import grpc
from outages import etcdctl, free_address, running, stopped
from waiting import eventually

from coppice.fleet_folder import CHANNEL_OPTIONS
from coppice.local import PROGRAM

ETCD_PROGRAM = PROGRAM.parents[1] / "libexec/etcd/etcd"
# No bug: members resume as they do when they cannot copy the longest log.
TOO_FAR_BEHIND = "etcd.no_catching_up"
# For `coppice up` to make and keep a fleet as earlier releases did.
ONE_MEMBER = {"COPPICE_PLANT": "etcd.one_member,etcd.hosts_join_one_member"}


def replace_folder(folder: Path, copy: Path | None) -> None:
    shutil.rmtree(folder)
    if copy:
        shutil.copytree(copy, folder)


def restore_snapshot(folder: Path, copy: Path) -> None:
    """As if the whole file system had gone back: the member cannot tell that its data is a copy."""
    replace_folder(folder, copy)
    (folder / "data-birth").unlink(missing_ok=True)


def is_set_aside(folder: Path, words: str) -> bool:
    logs = folder.glob("set-aside-*/wal/*.wal")
    return any(words.encode() in log.read_bytes() for log in logs)


def peer_port_taken(address: str):
    """The member there does all but start etcd: if it rejoins, it is left with no vote or data."""

    def take() -> socket.socket | None:
        with suppress(OSError):  # A process that was killed has it until its last thread is gone.
            return socket.create_server(("127.0.0.1", int(address.split(":")[1]) + 1))
        return None

    return eventually(take, "the port is free")


def slow_etcd(folder: Path, delay: str) -> str:
    """A $COPPICE_ETCD that first runs a shell command, as if loading a large database."""
    slow = folder / "etcd"
    slow.write_text(f'#!/bin/sh\nPATH={os.defpath}\n{delay}\nexec {ETCD_PROGRAM} "$@"\n')
    slow.chmod(0o755)
    return str(slow)


def put_many(folder: Path, address: str, count: int, large: bool = False) -> None:
    """Lengthens etcd's log by so many entries, of a few bytes or of 8 KiB."""
    tls = [(folder / f"tls/etcd/{name}.pem").read_bytes() for name in ("ca", "key", "cert")]
    request = b"\x0a\x06filler" + (b"\x12\x80\x40" + bytes(8192) if large else b"")
    with grpc.secure_channel(
        address, grpc.ssl_channel_credentials(*tls), CHANNEL_OPTIONS[:1]
    ) as etcd:
        put = etcd.unary_unary("/etcdserverpb.KV/Put")
        while count > 0:
            replies = [put.future(request, timeout=30) for _ in range(100)]
            count -= sum(not each.exception() for each in replies)


class Members:
    """As on `count` machines. `options` are for `init-fleet`."""

    def __init__(self, folder: Path, plant: str = "", count: int = 3, *options: str) -> None:
        self.folder = folder
        self.log = folder.with_suffix(".log")
        self.env = {"COPPICE_DIR": str(folder), "COPPICE_PLANT": plant}
        self.addresses = [free_address() for _ in range(count)]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        where = f"--etcd={','.join(self.addresses)}", "--hosts=127.0.0.1:1"
        self._run("init-fleet", *where, *options).wait()
        for i in range(count):
            self._run("etcd", f"--dir={folder}/{i}", "--found").wait()
            self.start(i)
        eventually(lambda: all(self.serves(i) for i in range(count)), "all serve")
        # Tests copy these folders, and a member removes its mark just after it begins to serve.
        eventually(lambda: not any(folder.glob("*/founder")), "none is marked as a founder")

    def _run(self, *arguments: str) -> subprocess.Popen[bytes]:
        with self.log.open("a") as log:
            return subprocess.Popen([PROGRAM, *arguments], env=self.env, stdout=log, stderr=log)

    def says(self, words: str, since: int = 0) -> bool:
        return words.encode() in self.log.read_bytes()[since:]

    def await_log(self, words: str, since: int = 0) -> None:
        eventually(lambda: self.says(words, since), f"one says '{words}'")

    def start(self, i: int, *options: str) -> None:
        where = [f"--dir={self.folder}/{i}", f"--listen={self.addresses[i]}"]
        self.processes[i] = self._run("etcd", *where, *options)

    def stop(self, i: int) -> None:
        with suppress(KeyError):
            self.processes[i].terminate()
            self.processes.pop(i).wait()

    def pid(self, i: int) -> int:
        """Of its etcd."""
        return int((self.folder / f"{i}/etcd.pid").read_text().split()[0])

    def crash(self, i: int) -> None:
        pid, process = self.pid(i), self.processes.pop(i)
        process.kill()
        process.wait()
        eventually(lambda: not running(pid), "its etcd has died with it")

    def cut_power(self) -> None:
        """All in one instant, so that no election comes between."""
        for process in self.processes.values():
            process.kill()
        for i in list(self.processes):
            self.crash(i)

    def back_up(self, i: int, copy: Path) -> None:
        with stopped(self.pid(i)):
            shutil.copytree(self.folder / str(i), copy)

    def doctor(self) -> str:
        command = [str(PROGRAM), "doctor", "--patience=1", "--json"]
        return subprocess.run(command, env=self.env, capture_output=True, text=True).stdout

    def listed(self, i: int) -> list[Any]:
        """etcd's members, as this one knows them."""
        return list(self.answer(i, "member", "list")["members"])

    def ask(self, i: int, *arguments: str):
        return etcdctl(self.folder, [self.addresses[i]], "--command-timeout=2s", *arguments)

    def answer(self, i: int, *arguments: str):
        """Its first. etcd drops a request while the lead changes hands, as a slow disk makes it."""
        return eventually(lambda: self.ask(i, *arguments), f"member {i} answers {arguments}")

    def leader(self, among: set[int] | None = None) -> int:
        def find() -> list[int]:
            asked = among or set(self.processes)
            states = {i: self.answer(i, "endpoint", "status")[0]["Status"] for i in asked}
            return [i for i, it in states.items() if it.get("leader") == it["header"]["member_id"]]

        return eventually(find, "one leads")[0]

    def serves(self, i: int) -> bool:
        return self.ask(i, "get", "key") is not None

    def serves_within(self, i: int, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if self.serves(i):
                return True
        return False


@contextmanager
def killed_afterwards(members: Members) -> Iterator[Members]:
    try:
        yield members
    finally:
        for process in members.processes.values():
            process.kill()
            process.wait()
        print(members.log.read_text())
