"""cold_client.py STEP FOLDER: like client.py, for what 0.3.0 added.

That is an object store, users, recordings, saved files, and the machines of version 7.
"""

import json
import sys
import time
from pathlib import Path

from web_server import Handler, WebServer

import coppice

from .client import LARGE_FILE, describe, files_of, future_of, past_of

MIRROR = "127.0.0.1", 8080  # In the fleet's own network namespace.
# The last is larger than one piece of a recording.
BODIES = {"a": b"a small download", "b": LARGE_FILE * 50 + b"a large download"}
ENVIRONMENT = """
arch = "{arch}"
cpus = {cpus}
date = "2027-01-10T09:30:00Z"
machines = 5
memory = "128MiB"
disk = "1GiB"
disks = {{data = "16MiB"}}
machine.m2.zone = "far"
machine.m3.off = true
outside = {{allow = ["files.test"], recording = "stored"}}
"""


def download(cluster: coppice.Cluster) -> list[str]:
    """The end of each body."""
    return [cluster["m0"].exec(f"download {path}").check().stdout for path in BODIES]


def grow_family(fleet: coppice.Fleet, folder: Path, arch: str, cpus: int) -> None:
    """Each protected cluster can go cold, and so can the pruned parent of one."""

    def fork(parent: coppice.Cluster, role: str) -> coppice.Cluster:
        [child] = parent.fork(1, labels={"role": role})
        child["m1"].write("/small", role)
        return child

    (environment := folder / f"varied-{arch}").mkdir(exist_ok=True)
    (environment / "environment.toml").write_text(ENVIRONMENT.format(arch=arch, cpus=cpus))
    root = fleet.create(environment, "stepped", labels={"role": "root"})
    root["m0"].write("/large", LARGE_FILE)
    root["m1"].write("/small", arch)
    root["m0"].exec("download a").check()

    parent = fork(root, "pruned")
    changed = fork(parent, "changed")
    parent.prune()
    changed.jump(days=366)
    changed["m1"].skew(hours=-2)
    changed["m0"].disk("data").fail(writes=0.5)
    changed["m1"].disk("data").slow(seconds=0.2)
    changed["m1"].disk("data").fill(leaving_bytes=1 << 20)
    changed["m2"].reimage()
    changed["m3"].reboot()
    changed["m4"].destroy()
    changed.advance(0.02)

    shared = fork(root, "shared")
    shared["m0"].exec("download b").check()
    shared.share()
    fleet.group([changed, shared]).protect()


def grow(folder: Path) -> None:
    """The administrator has a family of one architecture, and ada of the other."""

    def answer(call: Handler) -> None:
        call.reply(BODIES[call.path[1:]])

    with (
        WebServer(answer, listen=MIRROR),
        coppice.connect(folder / "fleet") as fleet,
        coppice.connect(folder / "ada") as ada,
    ):
        grow_family(fleet, folder, "riscv64", cpus=1)
        grow_family(ada, folder, "amd64", cpus=2)
        ada.list({"role": "root"}).protect()  # So her whole family goes cold.
        for each in fleet.list({"role": "changed"}):
            each.save(folder / f"saved/{each.arch}.coppice")


def await_cold(folder: Path) -> None:
    with coppice.connect(folder / "fleet") as fleet:
        while not all(each.cold for each in fleet.list() if each.protected):
            time.sleep(0.1)


def listing(folder: Path) -> dict[str, object]:
    """What each credential sees, with no cluster brought back."""
    seen: dict[str, object] = {}
    for name in "fleet", "ada":
        with coppice.connect(folder / name) as fleet:
            names = "user shared protected cold parent_id labels".split()
            seen[name] = {
                "clusters": {c.id: [getattr(c, name) for name in names] for c in fleet.list()},
                "recordings": {r.name: [r.answer_count, r.body_bytes] for r in fleet.recordings()},
            }
    return seen


def refusal_of_bob(folder: Path) -> str:
    try:
        with coppice.connect(folder / "bob") as fleet:
            return str(fleet.list())
    except coppice.PermissionDenied as refusal:
        return str(refusal)


def wake(folder: Path) -> None:
    """Brings back the records of the cold clusters, and changes none."""
    with coppice.connect(folder / "fleet") as fleet:
        fleet.group(each for each in fleet.list() if each.cold).protect()


def digests(folder: Path) -> dict[str, object]:
    """Of the protected clusters, with whose each is."""
    with coppice.connect(folder / "fleet") as fleet:
        return {each.id: [each.user, each.digest()] for each in fleet.list() if each.protected}


def look(folder: Path) -> dict[str, object]:
    with coppice.connect(folder / "fleet") as fleet:
        return {each.id: [describe(each), past_of(each)] for each in fleet.list()}


def use(folder: Path) -> dict[str, object]:
    """Each protected cluster's future. No server runs, so only a recording can answer it."""
    seen: dict[str, object] = {}
    with coppice.connect(folder / "fleet") as fleet:
        for cluster in (each for each in fleet.list() if each.protected):
            with cluster.fork(1) as copies:
                seen[cluster.id] = [download(copies[0]), future_of(cluster)]
        return {**seen, "problems": fleet.check().problems}


def load_all(folder: Path) -> dict[str, object]:
    seen: dict[str, object] = {}
    with coppice.connect(folder / "fleet") as fleet:
        for file in sorted((folder / "saved").iterdir()):
            with fleet.load(file) as cluster:
                state = [cluster.labels, cluster.digest(), files_of(cluster)]
                seen[file.name] = [*state, future_of(cluster), download(cluster)]
    return seen


if __name__ == "__main__":
    step, folder = sys.argv[1:]
    print(json.dumps(globals()[step](Path(folder))))
