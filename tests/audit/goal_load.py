"""Stories of the main job's size, a lagging clock, a last copy in memory, and a pinned image."""

import hashlib
import io
import json
import os
import random
import shutil
import signal
import subprocess
import tarfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from tempfile import TemporaryDirectory

import outages
from failing_disk import FailingDisk

from coppice.local import PROGRAM, LocalFleet

from .backup_load import BackupClient
from .calls import ENVIRONMENT, PATIENCE_S, UNTRACKED

MEMORY_KIB = "awk '/MemTotal/ {print $2}' /proc/meminfo"


def comes_true(condition: Callable[[], object], seconds: float = PATIENCE_S) -> bool:
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.3)
    return True


def tar_of(files: dict[str, bytes]) -> bytes:
    with tarfile.open(fileobj=(buffer := io.BytesIO()), mode="w") as tar:
        for name, data in files.items():
            (entry := tarfile.TarInfo(name)).size = len(data)
            tar.addfile(entry, io.BytesIO(data))
    return buffer.getvalue()


def image_marked(mark: str) -> bytes:
    layer = tar_of({"mark": mark.encode(), "noise": random.Random(mark).randbytes(1 << 20)})
    layers = {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]}
    config = {"architecture": "amd64", "os": "linux", "rootfs": layers, "author": mark}
    manifest = [{"Config": "config.json", "Layers": ["layer.tar"]}]
    texts = {"config.json": json.dumps(config), "manifest.json": json.dumps(manifest)}
    return tar_of({"layer.tar": layer, **{name: text.encode() for name, text in texts.items()}})


def mark_of_image(path: Path) -> str:
    with tarfile.open(path) as tar:
        files = {m.name: f.read() for m in tar if m.isfile() and (f := tar.extractfile(m))}
    return json.loads(files[json.loads(files["manifest.json"])[0]["Config"]])["author"]


class GoalClient(BackupClient):
    def surveyor(self) -> None:
        """48 copies of five machines of 4 GiB equal their parent, and go on alike."""
        story, labels = self.mark(), {"by": UNTRACKED}
        arch = next(self.load.arches)
        root = self.keep(
            self.call(
                "begin",
                [],
                lambda: self.fleet.create("minimal", "stepped", labels=labels, arch=arch),
                bool,
            )
        )

        def sizes_gib() -> list[int]:
            return [round(int(each.stdout) / 2**20) for each in root.exec(MEMORY_KIB)]

        self.call("local", [], sizes_gib, expect=[4] * 5)
        self.call("local", [], root.digest, same=story)
        copies = self.keep(
            self.call("begin", [], lambda: root.fork(48, paused=True, labels=labels), len)
        )
        self.recorder.note("copies", len(copies), expect=48)
        self.call("digests", [], copies.digests, same=story)
        for each in self.rng.sample(list(copies), 3):
            self.call("local", [], each.resume, key="paused")
            self.call("local", [], lambda: each.exec("ping -c 1 m0"), len, expect=5)
            self.call("local", [], each.digest, same=f"{story}/after")
        self.call("close", [], self.fleet.group(self.own).prune)
        self.own = []
        self.rest(90)

    def laggard(self) -> None:
        """A live cluster in use makes up for a stop of its engine, beside unused ones that spin."""
        with LocalFleet("1GiB", threads=1, overcommit=100) as local, local.connect() as fleet:
            cluster = self.call("begin", [], lambda: fleet.create(ENVIRONMENT), bool)
            began_s = time.monotonic() - cluster.clock_ns()["m0"] / 1e9

            def lag_s() -> float:
                sent_s = time.monotonic() - began_s
                return sent_s - (cluster["m1"].exec("true").ended_ns or 0) / 1e9

            cluster.fork(2).exec("timeout 600 yes >/dev/null 2>&1 &", "m1")
            until = time.monotonic() + 12  # By then those are no longer in use.
            comes_true(lambda: lag_s() < 1 and time.monotonic() > until, 30)
            with outages.stopped(fleet.hosts()[0].engine_pid):
                time.sleep(self.rng.uniform(3, 8))
            self.call("caught_up", [], lambda: comes_true(lambda: lag_s() < 1, 60), expect=True)
        self.rest(120)

    def castaway(self) -> None:
        """A lone host with a ruined store outlasts SIGTERM, until it can save what it holds."""
        self.rest(30)
        with TemporaryDirectory() as scratch:
            disk = FailingDisk(Path(scratch))
            with LocalFleet("1GiB", 1, 1, disk.env) as local, local.connect(PATIENCE_S) as fleet:
                cluster = fleet.create(ENVIRONMENT, "stepped", history=0)
                cluster["m0"].write("/root/a", self.rng.randbytes(1 << 20))
                cluster.protect()
                comes_true(lambda: fleet.hosts()[0].counters.get("checkpoints_taken"))
                self.call("local", [], lambda: fleet.check().problems, expect=[])
                self.call("local", [], cluster.digest, same=(story := self.mark()))
                store, host = local.dir / "hosts/h0/store", outages.pid_of(local, "h0")
                with disk.failing("write", self.rng.choice(["error", "no room"]), store):
                    with outages.stopped(host):
                        for pack in store.glob("*.pack"):
                            os.truncate(pack, pack.stat().st_size // 3)
                    os.kill(host, self.rng.choice([signal.SIGTERM, signal.SIGINT]))
                    has_gone = comes_true(lambda: not outages.running(host), 15)
                    self.recorder.note("has_gone", has_gone, expect=False)
                has_gone = comes_true(lambda: not outages.running(host))
                self.recorder.note("has_gone", has_gone, expect=True)
                self.call("up", [], lambda: local.run("up").returncode, expect=0)
                self.call("local", [], cluster.digest, same=story)
                self.call("local", [], lambda: len(cluster["m0"].read("/root/a")), expect=1 << 20)
        self.rest(90)

    def importer(self) -> None:
        """A name gives its first image, though the tag moves, builds die, and the cache is lost."""
        address = outages.free_address()
        name = f"{address}/app:1"
        with TemporaryDirectory() as scratch:
            top = Path(scratch)
            storage = {"filesystem": {"rootdirectory": f"{top}/registry"}}
            settings = {"version": "0.1", "http": {"addr": address}, "storage": storage}
            quiet = {"log": {"level": "error", "accesslog": {"disabled": True}}}
            (top / "registry.yml").write_text(json.dumps(settings | quiet))
            (folder := top / "mine").mkdir()
            (folder / "environment.toml").write_text(f'images = {{pull = "{name}"}}')
            build = "env", f"COPPICE_CACHE={top}/cache", PROGRAM, "build", "--arch=amd64", folder

            def push() -> str:
                (top / "image.tar").write_bytes(image_marked(mark := self.mark()))
                ends = f"docker-archive:{top}/image.tar", f"docker://{name}"
                command = ["skopeo", "copy", "--dest-tls-verify=false", *ends]
                assert comes_true(
                    lambda: not subprocess.run(command, capture_output=True).returncode
                )
                return mark

            def pulled() -> str:
                with self.program(*build, output := top / self.mark()) as cli:
                    complaint = cli.communicate()[1]
                return complaint if cli.returncode else mark_of_image(*output.glob(".built/*.tar"))

            serve = f"exec docker-registry serve {top}/registry.yml 2>/dev/null"
            with self.program("sh", "-c", serve):
                first = push()
                for _ in range(4):
                    self.call("pulled", [], pulled, expect=first)
                    push()
                    shutil.rmtree(top / "cache", ignore_errors=True)
                    with self.program(*build, top / self.mark()) as cli:
                        with suppress(subprocess.TimeoutExpired):
                            cli.wait(self.rng.uniform(0, 0.3))
                    self.rest(5)
        self.rest(60)
