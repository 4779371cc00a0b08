"""python -m stored_data.make NAME...: has the earlier releases write those archives."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import earlier_release
from waiting import eventually

from coppice.local import BUILD

from .cold_client import MIRROR
from .installation import Installation, own_ports

WITHOUT_STUBS = "2e434e9", "3fa088c", "853fde8"
INTEL = "GenuineIntel/8a93adef508b"


class Recipe(NamedTuple):
    hosts: int
    versions: dict[str, list[int]]
    """Each commit in turn runs the fleet, and adds clusters of these machine versions."""
    amd64_versions: Sequence[int] = ()
    """The last commit adds these too."""
    has_backup: bool = False
    has_standbys: bool = False
    signature: str = "AuthenticAMD/8a93adef508b"
    """Of the processor that its amd64 clusters were made on."""

    def kinds(self, release: str) -> dict[str, int]:
        """The machine version of each kind of cluster that a commit adds."""
        amd64 = self.amd64_versions if release == list(self.versions)[-1] else ()
        return {str(v): v for v in self.versions[release]} | {f"{v}-amd64": v for v in amd64}


RECIPES = {
    "2e434e9-1-host": Recipe(1, {"2e434e9": [2]}),
    "2e434e9-4-hosts": Recipe(4, {"2e434e9": [2]}),
    "3fa088c-1-host": Recipe(1, {"3fa088c": [2, 3]}),
    "853fde8-1-host": Recipe(1, {"853fde8": [3]}),
    "3105860-1-host": Recipe(1, {"3105860": [2, 3, 4]}),
    "3105860-4-hosts": Recipe(4, {"3105860": [2, 3, 4]}),
    "207145a-1-host": Recipe(1, {"207145a": [2, 3, 4]}),
    "207145a-4-hosts": Recipe(4, {"207145a": [2, 3, 4]}),
    "bd21cb9-1-host": Recipe(1, {"bd21cb9": []}, [4]),
    "bd21cb9-4-hosts": Recipe(4, {"bd21cb9": [4]}, [4], has_backup=True, has_standbys=True),
    "ee228749-1-host": Recipe(1, {"ee228749": [4]}, [4], has_backup=True, signature=INTEL),
    "0a59a953-1-host": Recipe(1, {"0a59a953": [5]}, [5], has_backup=True),
    "78276454-4-hosts": Recipe(
        4, {"78276454": [5]}, [5], has_backup=True, has_standbys=True, signature=INTEL
    ),
    # This is 0.2.0.
    "fc7e6b33-4-hosts": Recipe(4, {"fc7e6b33": [6]}, [6], has_backup=True, has_standbys=True),
    "2e434e9-to-207145a": Recipe(
        4, {"2e434e9": [2], "853fde8": [3], "3105860": [4], "207145a": [4]}
    ),
}
# Written by cold_client.py, on the testing build, whose clusters can go cold in a second.
COLD_RECIPES = {"f0b83ac1-cold": Recipe(1, {"f0b83ac1": [7]}, [7])}
OBJECTS = "objects"


def archive_of(name: str) -> Path:
    return Path(__file__).with_name(f"{name}.tar.xz")


def install(
    release: str, recipe: Recipe, folder: Path, prefix: list[str], preset: str = "release"
) -> Installation:
    """It finds guest.cc in its cache, in the place of Debian's image."""
    targets = "coppice", "coppice-image", "python_package"
    build = earlier_release.build_commit(release, *targets, preset=preset)
    kernels: dict[str, list[str]] = {"stored_data_guest.bin": []}
    if any("amd64" in kind for kind in recipe.kinds(release)):
        kernels["stored_data_guest_amd64.elf"] = ["--arch=amd64"]
    for kernel, options in kernels.items():
        name = subprocess.check_output([build / "bin/coppice-image", "--name", *options], text=True)
        image = folder / "cache/images" / name.strip()
        image.mkdir(parents=True, exist_ok=True)
        shutil.copy(BUILD / "bare_metal" / kernel, image / "kernel")
        for unused in "initramfs", "disk":
            (image / unused).write_bytes(bytes(4096))
    return Installation(build, folder, prefix)


def keep_fleet(folder: Path, name: str) -> None:
    subprocess.run(["cp", "-a", "--sparse=always", folder / "fleet", folder / name], check=True)
    for log in (folder / name / "logs").iterdir():
        log.unlink()


def keep_standbys(old: Installation) -> dict[str, object]:
    """The fleet crashes while some clusters are ahead of their checkpoints, and have standbys."""
    with patch.dict(os.environ, COPPICE_STANDBY_EVERY="1"), old.up():
        old.client("strain")
        told = {"look_at_strained": old.client("look_at_strained")}
        old.crash()
        keep_fleet(old.folder, "standbys")
    with old.up():
        return told | {"use_strained": old.client("use_strained")}


def restore_backup(old: Installation) -> dict[str, object]:
    """Into a new fleet, which takes the place of the one that was backed up."""
    shutil.rmtree(old.folder / "fleet")
    with old.up("--memory=1GiB", "--threads=1"):
        old.coppice("restore", old.folder / "backup")
        return {step: old.client(step) for step in ("look", "use")}


def pack(name: str, folder: Path, told: dict[str, object], parts: list[str]) -> None:
    (folder / "told.json").write_text(json.dumps(told, indent=1))
    tar = ["tar", "--sparse", "--sort=name", "--owner=0", "--group=0", "--numeric-owner"]
    tar += ["--use-compress-program=xz -9", "-cf", str(archive_of(name))]
    subprocess.run([*tar, "told.json", *parts], cwd=folder, check=True)


def make(name: str, folder: Path, prefix: list[str]) -> None:
    recipe = RECIPES[name]
    for release in recipe.versions:
        old = install(release, recipe, folder, prefix)
        with old.up(f"--hosts={recipe.hosts}", "--memory=4GiB", "--threads=1"):
            old.client("grow", release, *recipe.kinds(release))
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

    parts = ["exports", "crashed", "stopped"]
    if recipe.has_backup:
        with old.up():
            old.coppice("backup", folder / "backup")
    if recipe.has_standbys:
        told["standbys"] = keep_standbys(old)
        parts.append("standbys")
    if recipe.has_backup:
        told["backup"] = restore_backup(old)
        parts.append("backup")
    pack(name, folder, told, parts)


def make_cold(name: str, folder: Path, prefix: list[str]) -> None:
    recipe = COLD_RECIPES[name]
    [release] = recipe.versions
    old = install(release, recipe, folder, prefix, preset="testing")
    for each in OBJECTS, "saved":
        (folder / each).mkdir()
    sizes = f"--hosts={recipe.hosts}", "--memory=4GiB", "--threads=1"
    outside = "--outside=files.test=http://{}:{}".format(*MIRROR)
    with patch.dict(os.environ, COPPICE_TIMINGS="unload_after=1,copy_lease=2"):
        with old.up(*sizes, outside, f"--objects={folder / OBJECTS}"):
            limits = "--clusters=9", "--cores=1000", "--memory=64GiB", "--share=2"
            old.coppice("user", "add", "ada", f"--out={folder / 'ada'}", *limits)
            old.coppice("user", "add", "bob", f"--out={folder / 'bob'}")
            old.coppice("user", "revoke", "bob")
            old.cold_client("grow")
            told = {step: old.cold_client(step) for step in ("digests", "look", "use", "load_all")}
            old.coppice("recordings", "export", "stored", folder / "recording")
            old.coppice("backup", folder / "backup")
            old.cold_client("await_cold")
            told |= {"listing": old.cold_client("listing"), "users": old.users()}
            old.crash()
            keep_fleet(folder, "crashed")
    parts = ["crashed", OBJECTS, "ada", "bob", "backup", "recording", "saved"]
    pack(name, folder, told, parts)


if __name__ == "__main__":
    for name in sys.argv[1:]:
        with tempfile.TemporaryDirectory(prefix="coppice-") as folder, own_ports() as prefix:
            (make_cold if name in COLD_RECIPES else make)(name, Path(folder), prefix)
