"""python -m stored_data.make NAME...: has the earlier releases write those archives."""

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import earlier_release
from waiting import eventually

from coppice.local import BUILD

from .installation import Installation, own_ports

WITHOUT_STUBS = "2e434e9", "3fa088c", "853fde8"


class Recipe(NamedTuple):
    hosts: int
    versions: dict[str, list[int]]
    """Each commit in turn runs the fleet, and adds clusters of these machine versions."""


RECIPES = {
    "2e434e9-1-host": Recipe(1, {"2e434e9": [2]}),
    "2e434e9-4-hosts": Recipe(4, {"2e434e9": [2]}),
    "3fa088c-1-host": Recipe(1, {"3fa088c": [2, 3]}),
    "853fde8-1-host": Recipe(1, {"853fde8": [3]}),
    "3105860-1-host": Recipe(1, {"3105860": [2, 3, 4]}),
    "3105860-4-hosts": Recipe(4, {"3105860": [2, 3, 4]}),
    "207145a-1-host": Recipe(1, {"207145a": [2, 3, 4]}),
    "207145a-4-hosts": Recipe(4, {"207145a": [2, 3, 4]}),
    "2e434e9-to-207145a": Recipe(
        4, {"2e434e9": [2], "853fde8": [3], "3105860": [4], "207145a": [4]}
    ),
}


def archive_of(name: str) -> Path:
    return Path(__file__).with_name(f"{name}.tar.xz")


def install(release: str, folder: Path, prefix: list[str]) -> Installation:
    """It finds guest.cc in its cache, in the place of Debian's image."""
    build = earlier_release.build_commit(release, "coppice", "coppice-image", "python_package")
    name = subprocess.check_output([build / "bin/coppice-image", "--name"], text=True).strip()
    image = folder / "cache/images" / name
    image.mkdir(parents=True, exist_ok=True)
    shutil.copy(BUILD / "bare_metal/stored_data_guest.bin", image / "kernel")
    for unused in "initramfs", "disk":
        (image / unused).write_bytes(bytes(4096))
    return Installation(build, folder, prefix)


def keep_fleet(folder: Path, name: str) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", folder / "fleet", folder / name], check=True)
    for log in (folder / name / "logs").iterdir():
        log.unlink()


def make(name: str, folder: Path, prefix: list[str]) -> None:
    hosts, versions = RECIPES[name]
    for release in versions:
        old = install(release, folder, prefix)
        with old.up(f"--hosts={hosts}", "--memory=4GiB", "--threads=1"):
            old.client("grow", release, *versions[release])
            if release not in WITHOUT_STUBS:
                eventually(lambda: '+"' in json.dumps(old.coppice("tree")), "there is a stub")
            old.coppice("down")

    with old.up():
        old.client("sprout")
        told = {step: old.client(step) for step in ("import_all", "work", "use", "look")}
        old.crash()
        keep_fleet(folder, "crashed")
    with old.up():
        assert old.client("look") == told["look"]
        old.coppice("down")
        keep_fleet(folder, "stopped")

    (folder / "told.json").write_text(json.dumps(told, indent=1))
    pack = ["tar", "--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
    pack += ["--use-compress-program=xz -9", "-cf", str(archive_of(name))]
    subprocess.run([*pack, "told.json", "exports", "crashed", "stopped"], cwd=folder, check=True)


if __name__ == "__main__":
    for name in sys.argv[1:]:
        with tempfile.TemporaryDirectory(prefix="coppice-") as folder, own_ports() as prefix:
            make(name, Path(folder), prefix)
