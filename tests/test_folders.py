"""Folders go in and out whole, and a hostile guest cannot use that to reach the host's files."""

import gzip
import io
import os
import subprocess
import tarfile
import time
from pathlib import Path

import pytest
from waiting import PATIENCE_S

import coppice
from coppice import archives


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


def header(name: str, kind: bytes = tarfile.REGTYPE, size: int = 0, **pax: str) -> bytes:
    made = entry(name, kind)
    made.size, made.pax_headers = size, pax
    return made.tobuf(tarfile.PAX_FORMAT if pax else tarfile.GNU_FORMAT)


HOLE = {"GNU.sparse.map": f"{1 << 26},0", "GNU.sparse.size": str(1 << 26)}
BOMBS = {
    "negative size": header("a", tarfile.DIRTYPE) * 2 + header("b", b"Z", -1024),
    "hole": header("log", size=0, kind=tarfile.REGTYPE, **HOLE),
    "gzip": gzip.compress(header("log", size=1 << 26) + bytes(1024 + (1 << 26))),
    "huge name": header("name", tarfile.GNUTYPE_LONGNAME, 1 << 62),
    "cut short": header("log", size=1 << 26),
}


@pytest.mark.parametrize("bomb", BOMBS)
def test_a_small_archive_takes_little_time_and_room(fleet, copy, tmp_path, bomb):
    cluster = fleet.create("minimal", "stepped")
    cluster["m0"].write("/usr/local/bin/tar", "#!/bin/sh\nexec cat /root/attack", 0o755)
    cluster["m0"].write("/root/attack", BOMBS[bomb] + bytes(8192))
    with pytest.raises(coppice.TaskFailed):
        copy(cluster, "/root", tmp_path)
    assert [path for path in tmp_path.rglob("*") if not path.is_dir()] == []


def test_a_private_folder_stays_private_in_the_machine(base, tmp_path):
    (tmp_path / "keys").mkdir(0o700)
    base["m0"].upload(tmp_path / "keys", "/srv/keys")
    assert base["m0"].exec("stat -c %a /srv/keys").stdout == "700\n"


def test_unpacking_ends_at_the_deadline(fleet, tmp_path, monkeypatch):
    def endless(*_):
        give_up = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up:
            yield

    monkeypatch.setattr(archives, "unpack", endless)
    with pytest.raises(coppice.DeadlineExceeded):
        fleet.create("minimal", "stepped")["m0"].download("/root", tmp_path, deadline=3)


def test_a_folder_downloads_while_one_of_its_files_grows(fleet, tmp_path):
    machine = fleet.create("minimal", clock="stepped")["m0"]
    machine.exec("mkdir logs; truncate -s 4M logs/log; while echo line; do :; done >>logs/log &")
    machine.download("/root/logs", tmp_path / "logs")
    assert (tmp_path / "logs/log").stat().st_size >= 4 << 20


@pytest.mark.parametrize("rescue", [False, True])
def test_an_upload_leaves_the_folders_that_exist_as_they_are(fleet, copy, tmp_path, rescue):
    cluster = fleet.create("minimal", "stepped")
    machine = cluster["m0"]
    if rescue:
        machine.reboot(rescue=True)
    machine.exec("chmod 1777 /tmp; echo old >/root/old; touch -d 2200-01-01 /root/old").check()
    for name in "lib/systemd/unit", "tmp/note", "root/old", "new/program":
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text(f"{name}\n")
    for name, mode in (".", 0o700), ("root", 0o755), ("new", 0o770), ("new/program", 0o775):
        (tmp_path / name).chmod(mode)
    copy(cluster, tmp_path, "/")
    assert machine.exec("readlink /lib").stdout == "usr/lib\n"
    told = machine.exec("cat /usr/lib/systemd/unit /tmp/note /root/old").stdout
    assert told.split() == ["lib/systemd/unit", "tmp/note", "root/old"]
    told = machine.exec("stat -c %a / /tmp /root /new /new/program").stdout
    assert told.split() == ["755", "1777", "700", "770", "775"]


def test_cp_gives_a_new_folder_the_mode_of_its_source(local, base, tmp_path):
    tmp_path.chmod(0o710)
    assert local.run("cp", tmp_path, f"{base.id}:m0:/srv/new/keys").returncode == 0
    assert base["m0"].exec("stat -c %a /srv/new /srv/new/keys").stdout.split() == ["755", "710"]


def test_a_folders_name_may_have_a_backslash(base, copy, tmp_path):
    (source := tmp_path / "a\\tb").mkdir()
    (source / "file").write_text("content")
    copy(base, source, "/root/c\\nd")
    copy(base, "/root/c\\nd", tmp_path / "back")
    assert (tmp_path / "back/file").read_text() == "content"


def test_a_file_that_shrinks_as_it_is_downloaded_is_not_padded(fleet, copy, tmp_path):
    cluster = fleet.create("minimal", "stepped")
    machine = cluster["m0"]
    name = "a\\b: File shrank\n'é'"
    machine.exec(["sh", "-c", 'mkdir -p logs/old; seq 1000000 >"logs/old/$0"', name]).check()
    whole = machine.read(f"logs/old/{name}")
    # Its tar has the log rotated once a part of it has been read.
    rotating = """#!/bin/bash
        set -o pipefail; test "$1" = --version && exec /usr/bin/tar --version
        cp /root/whole /root/logs/old/a*
        /usr/bin/tar "$@" | { head -c 1000000; truncate -s 0 /root/logs/old/a*; cat; }"""
    machine.exec("cp logs/old/a* whole").check()
    machine.write("/usr/local/bin/tar", rotating, 0o755)
    copy(cluster, "/root/logs", tmp_path)
    got = (tmp_path / "old" / name).read_bytes()
    assert 900_000 < len(got) < len(whole) and whole.startswith(got)


def test_a_file_that_is_shorter_than_it_says_is_not_padded(base, copy, tmp_path):
    copy(base, "/sys/class/net/lo/statistics", tmp_path)
    assert (tmp_path / "collisions").read_bytes() == b"0\n"


def test_cp_stays_inside_its_target_if_the_source_ends_in_two_dots(local, base, tmp_path):
    base["m0"].exec("mkdir -p a/b into; echo guest >a/notes").check()
    (into := tmp_path / "into").mkdir()
    assert local.run("cp", f"{base.id}:m0:/root/a/b/..", into).returncode == 0
    assert os.listdir(tmp_path) == ["into"] and (into / "notes").read_text() == "guest\n"
    assert local.run("cp", f"{into}/b/../", f"{base.id}:m0:/root/into").returncode == 0
    assert base["m0"].exec("test ! -e notes && cat into/notes").stdout == "guest\n"


def test_stepped_siblings_that_copy_equal_folders_stay_identical(base, copy, tmp_path):
    twins = base.fork(2, clock="stepped")
    for time_s, (twin, names) in enumerate(zip(twins, ["abcdef", "fedcba"])):
        (folder := tmp_path / twin.id).mkdir()
        for name in names:
            (folder / name).write_text(name)
            os.utime(folder / name, (time_s, time_s))
        copy(twin, folder, "/root/folder")
    assert len(set(twins.digests())) == 1


CONTAINER = """mkdir /app; echo machine >/app/conf; ln -s conf /app/link
    unshare -m sh -c 'mount -t tmpfs x /app; echo old >/app/conf; ln -s conf /app/link
        exec 3</app/conf; echo $$ >/pid; exec sleep infinity' >/dev/null 2>&1 &
    until test -s /pid; do sleep 0.1; done"""


def test_a_write_into_a_container_leaves_the_machines_own_file(fleet):
    machine = fleet.create("minimal", "stepped")["m0"]
    machine.exec(CONTAINER).check()
    process = f"/proc/{int(machine.read('/pid'))}"
    for name in "fd/3", "root/app/conf", "root/app/link":
        machine.write(f"{process}/{name}", name)
        assert machine.read(f"{process}/root/app/conf") == name.encode()
        assert machine.read("/app/conf") == b"machine\n"
    machine.write(f"{process}/root/app/new/file", "new")
    assert machine.exec(f"cat {process}/root/app/new/file; ls /app").stdout == "newconf\nlink\n"
    machine.write("/app/link", "own")
    assert machine.exec("cat /app/conf; readlink /app/link").stdout == "ownconf\n"


@pytest.mark.parametrize("folder", ["/proc/sys/net/core", "/sys/fs/cgroup/init.scope", "/srv"])
def test_files_of_no_stated_size_do_not_arrive_empty(fleet, copy, tmp_path, folder):
    cluster = fleet.create("minimal", "stepped")
    cluster["m0"].exec("mkdir /srv/in; mount --bind /proc/sys/net/core /srv/in").check()
    with pytest.raises(coppice.TaskFailed, match="cp -r"):
        copy(cluster, folder, tmp_path)
    assert not any(tmp_path.iterdir())


def test_a_folder_downloads_from_a_rescue_boot(fleet, copy, tmp_path):
    cluster = fleet.create("minimal", "stepped")
    cluster["m0"].exec("mkdir /data; echo saved >/data/file; sync").check()
    cluster["m0"].reboot(rescue=True)
    copy(cluster, "/data", tmp_path)
    assert (tmp_path / "file").read_text() == "saved\n"


def test_only_a_missing_file_is_not_found(fleet, tmp_path):
    machine = fleet.create("minimal", "stepped")["m0"]
    with pytest.raises(coppice.NotFound):
        machine.download("/missing", tmp_path / "file")
    machine.exec("rm /usr/bin/sh").check()
    with pytest.raises(coppice.TaskFailed, match="cannot run sh"):
        machine.download("/etc/hosts", tmp_path / "file")


def test_packing_ends_at_the_deadline(fleet, tmp_path, monkeypatch):
    def add_slowly(_, path, name):
        added.append(path)
        time.sleep(0.1)
        return tarfile.TarInfo(name)

    added: list[Path] = []
    for number in range(100):
        (tmp_path / str(number)).touch()
    monkeypatch.setattr(tarfile.TarFile, "gettarinfo", add_slowly)
    with pytest.raises(coppice.DeadlineExceeded):
        fleet.create("minimal", "stepped")["m0"].upload(tmp_path, "/srv", deadline=0.5)
    assert len(added) < 10


def test_cp_ends_its_tar_at_the_deadline(local, fleet, tmp_path):
    (tmp_path / "tar").write_text("#!/bin/sh\nfor i in $(seq 60); do sleep 1; done; >$0.ended\n")
    (tmp_path / "tar").chmod(0o755)
    target = f"{fleet.create('minimal', 'stepped').id}:m0:/srv"
    env = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    assert "deadline" in local.run("cp", "--deadline=3s", tmp_path, target, env=env).stderr
    assert not (tmp_path / "tar.ended").exists()


def test_a_machine_without_grep_sends_its_hard_links(fleet, copy, tmp_path):
    cluster = fleet.create("minimal", "stepped")
    cluster["m0"].exec("rm /usr/bin/grep; echo one >/srv/a; ln /srv/a /srv/b").check()
    copy(cluster, "/srv", tmp_path)
    assert [(tmp_path / name).read_text() for name in "ab"] == ["one\n"] * 2


def test_a_link_that_begins_with_a_dot_stays_inside(fleet, copy, tmp_path):
    cluster = fleet.create("minimal", "stepped")
    cluster["m0"].exec("mkdir d; ln -s ./../a d/in; ln -s ./../../a d/out", cwd="/srv").check()
    copy(cluster, "/srv", tmp_path)
    assert os.listdir(tmp_path / "d") == ["in"]
