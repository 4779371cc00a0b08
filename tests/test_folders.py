"""Folders go in and out whole, and a hostile guest cannot use that to reach the host's files."""

import io
import os
import subprocess
import tarfile
from pathlib import Path

import pytest

import coppice


@pytest.fixture(params=["python", "command"])
def copy(request, local):
    """Copies all that is in one folder into another. The one that is a string is in m0."""

    def by_python(cluster, source, target):
        machine = cluster["m0"]
        (machine.download if isinstance(source, str) else machine.upload)(source, target)

    def by_command(cluster, *paths):
        source, target = (f"{cluster.id}:m0:{p}" if isinstance(p, str) else p for p in paths)
        done = local.run("cp", f"{source}/.", target)
        if done.returncode != 0:
            raise coppice.TaskFailed(done.stderr)

    return by_python if request.param == "python" else by_command


def awkward_folder(folder: Path, noise: bytes) -> Path:
    for name in "empty", "deep/" + "long" * 40, "-rf":
        (folder / name).mkdir(parents=True)
    (folder / "deep/noise").write_bytes(noise)
    (folder / "-rf/new\nline 'é' \udcff").write_text("odd")
    (folder / "program").touch(0o755)
    os.link(folder / "deep/noise", folder / "the same")
    (folder / "deep/link").symlink_to("../program")
    return folder


@pytest.mark.parametrize("clock", ["live", "stepped"])
def test_a_folder_comes_back_as_it_went(fleet, copy, tmp_path, rng, clock):
    cluster = fleet.create("minimal", clock)
    source = awkward_folder(tmp_path / "source", rng.randbytes(9_000_000))
    copy(cluster, source, "/root/new folder")
    for _ in "once", "and over that":
        copy(cluster, "/root/new folder", back := tmp_path / "back")
        assert subprocess.run(["diff", "-r", "--no-dereference", source, back]).returncode == 0
        assert os.access(back / "program", os.X_OK)


def test_stepped_siblings_that_copy_the_same_stay_identical(base, copy, tmp_path, rng):
    source = awkward_folder(tmp_path / "source", rng.randbytes(3_000_000))
    twins = base.fork(2, clock="stepped")
    for twin in twins:
        copy(twin, source, "/root/folder")
        copy(twin, "/root/folder", tmp_path / twin.id)
    assert len(set(twins.digests())) == 1


def test_stepped_siblings_that_read_a_large_file_stay_identical(base):
    twins = base.fork(2, clock="stepped")
    twins.exec("truncate -s 20M /root/large", machine="m0")
    for twin in twins:
        assert twin["m0"].read("/root/large") == bytes(20 << 20)
    assert len(set(twins.digests())) == 1


def entry(name: str, kind: bytes = tarfile.REGTYPE, target: object = "") -> tarfile.TarInfo:
    made = tarfile.TarInfo(name)
    made.type, made.linkname, made.mode = kind, str(target), 0o6777
    return made


def test_a_hostile_guest_reaches_nothing_outside(fleet, copy, tmp_path):
    cluster = fleet.create("minimal", "stepped")
    cluster["m0"].write("/usr/local/bin/tar", "#!/bin/sh\nexec cat /root/attack", 0o755)
    outside = tmp_path / "outside"
    outside.mkdir()
    (outside / "secret").write_text("untouched")
    link, hard = tarfile.SYMTYPE, tarfile.LNKTYPE
    attacks = {  # With whether the copy must be refused.
        "climbing": (True, [entry("../outside/secret")]),
        "absolute": (True, [entry(f"{outside}/secret")]),
        "through an old link": (True, [entry("old folder/secret")]),
        "through its own link": (True, [entry("a", link, "old folder"), entry("a/secret")]),
        "over an old link": (False, [entry("old file")]),
        "absolute link": (False, [entry("a", link, outside), entry("a/secret")]),
        "climbing link": (False, [entry("a", link, "../outside/secret")]),
        "two links": (False, [entry("a", link, "."), entry("b", link, "a/../outside")]),
        "hard link": (False, [entry("a", hard, "../outside/secret"), entry("a")]),
        "moved link": (False, [entry("d/a", link, "../outside"), entry("b", hard, "d/a")]),
        "devices": (False, [entry("a", tarfile.CHRTYPE), entry("b", tarfile.FIFOTYPE)]),
    }
    for name, (refused, entries) in attacks.items():
        with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
            for each in entries:
                tar.addfile(each)
        cluster["m0"].write("/root/attack", archive.getvalue())
        folder = tmp_path / name
        folder.mkdir()
        old = {folder / "old folder": outside, folder / "old file": outside / "secret"}
        for path, target in old.items():
            path.symlink_to(target)

        if refused:
            with pytest.raises(coppice.TaskFailed, match="outside the folder|is a link"):
                copy(cluster, "/root", folder)
        else:
            copy(cluster, "/root", folder)
        assert [path.read_text() for path in outside.iterdir()] == ["untouched"], name
        for path in set(folder.rglob("*")) - set(old):
            if path.is_symlink():
                assert refused or path.resolve().is_relative_to(folder), name
            else:
                assert path.is_dir() or path.is_file() and path.stat().st_mode & 0o6000 == 0, name


def test_a_folder_downloads_while_one_of_its_files_grows(fleet, tmp_path):
    machine = fleet.create("minimal", clock="stepped")["m0"]
    machine.exec("mkdir logs; truncate -s 4M logs/log; while echo line; do :; done >>logs/log &")
    machine.download("/root/logs", tmp_path / "logs")
    assert (tmp_path / "logs/log").stat().st_size >= 4 << 20
