"""etcd's members alone, each under a `coppice etcd` of its own."""

import shutil
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from outages import etcdctl, free_address, running
from waiting import eventually

from coppice.local import PROGRAM


def replace_folder(folder: Path, copy: Path | None) -> None:
    shutil.rmtree(folder)
    if copy:
        shutil.copytree(copy, folder)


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

    def await_log(self, words: str, since: int = 0) -> None:
        eventually(lambda: words.encode() in self.log.read_bytes()[since:], f"one says '{words}'")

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

    def ask(self, i: int, *arguments: str):
        return etcdctl(self.folder, [self.addresses[i]], "--command-timeout=2s", *arguments)

    def answer(self, i: int, *arguments: str):
        """Its first. etcd drops a request while the lead changes hands, as a slow disk makes it."""
        return eventually(lambda: self.ask(i, *arguments), f"member {i} answers {arguments}")

    def serves(self, i: int) -> bool:
        return self.ask(i, "get", "key") is not None

    def serves_within(self, i: int, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if self.serves(i):
                return True
        return False
