"""A story of guests that download from a mirror, which never gives the same answer twice."""

import functools
import hashlib
import random
import time
from collections import defaultdict
from contextlib import ExitStack

from web_server import Handler, WebServer

import coppice

from .machine_load import MachineClient
from .sharing_load import CALLING

NAME = "files.test"
MIRROR = "10.0.0.1", 8080  # The testbed's router, in its own network namespace.
OPTION = f"--outside={NAME}=http://{MIRROR[0]}:{MIRROR[1]}"
SIZES = [20, 20, 5_000, 300_000, 3_000_000, 9_000_000]
DOWNLOAD = rf"""exec 3<>/dev/tcp/{NAME}/80
                printf 'GET /%s HTTP/1.0\r\nHost: {NAME}\r\n\r\n' $0 >&3
                read -r _ status _ <&3
                while read -r line <&3 && test ${{#line}} -gt 1; do :; done
                echo $status $(md5sum <&3)"""


class Mirror(WebServer):
    """Answers /SIZE/WORD with new bytes. It is slow, refuses for a moment, and stops halfway."""

    def __init__(self, seed: int) -> None:
        self.rng = random.Random(seed)
        self.sent: dict[str, set[str]] = defaultdict(set)  # The hashes of each path's whole bodies.
        super().__init__(self.answer_badly, listen=MIRROR)

    def answer_badly(self, call: Handler) -> None:
        time.sleep(self.rng.choice([0, 0, 0.3, 2]))
        size, luck = call.path.split("/")[1], self.rng.random()
        body = self.rng.randbytes(int(size) if size.isdigit() else 0)
        if luck < 0.1:
            call.reply(b"busy", 503)
        elif luck < 0.2:
            call.reply(body[: len(body) // 2], length=len(body))
        else:
            self.sent[call.path[1:]].add(hashlib.md5(body).hexdigest())
            call.reply(body)


class DownloadClient(MachineClient):
    mirror: Mirror
    paths: list[str] = []  # Every client's. The first are the most popular.

    def shopper(self) -> None:
        """Every cluster gets the same whole answer for an address, however long after the first."""
        with ExitStack() as stack:
            lease = coppice.Lease(self.fleet, ttl=900)
            stack.callback(self.attempt, self.call, "close", [], lease.close)
            create = functools.partial(lease.create, str(CALLING), clock="stepped")
            parent = self.call("begin", [], create, bool)
            self.call("local", [parent], lambda: parent.allow([NAME]))
            story, hosts = self.mark(), self.rng.sample(self.load.hosts, 3)
            group = self.call("lease", [], lambda: lease.fork(parent, 3, hosts=hosts), bool)
            for step in range(10):
                if self.load.stop.is_set():
                    return
                if not self.paths or self.rng.random() < 0.6:
                    self.paths.append(path := f"{self.rng.choice(SIZES)}/{self.mark()}")
                else:
                    paths = list(self.paths)
                    [path] = self.rng.choices(paths, [1 / (n + 1) for n in range(len(paths))])
                moved = self.rng.choice(group)
                move = self.meanwhile(self.rng.uniform(0, 1), self.move, moved)
                try:
                    self.download(group, path)
                finally:
                    move.join()
                self.digests(group, f"{story}/{step}")

    def download(self, group: coppice.Group, path: str) -> None:
        def heard() -> list[list[str]]:
            results = group.exec(["bash", "-c", DOWNLOAD, path], "m0", timeout=900)
            return [each.check().stdout.split()[:2] for each in results]

        answers = self.call("download", group, heard, size=int(path.split("/")[0]))
        for status, digest in answers:
            was_sent = digest in self.mirror.sent[path]
            self.recorder.note("downloaded", [status, was_sent], expect=["200", True], path=path)
            self.recorder.note("downloaded", digest, same=f"download/{path}")
