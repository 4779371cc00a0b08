"""A file that a client reports as written is whole, and is on the disk."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from backups import small_cluster
from failing_disk import FailingDisk

from coppice.file_chunks import FolderWriter
from coppice.local import PROGRAM

BY_PYTHON = """
import sys, coppice
folder, id, what, target = sys.argv[1:]
cluster = coppice.connect(folder).get(id)
if what.startswith("/"):
    cluster["m0"].download(what, target)
else:
    getattr(cluster, what)(target)
"""


@pytest.fixture(scope="module")
def cluster(local):
    with local.connect() as fleet, fleet.create("minimal", clock="stepped") as cluster:
        cluster["m0"].write("/root/folder/deep/file", "new")
        yield cluster


@pytest.fixture(params=["python", "command"])
def save(request, local, cluster):
    """Gives the words that save "export", "capture" or a path of m0's."""

    def words(what: str, target: object) -> list[str]:
        if request.param == "python":
            return [sys.executable, "-c", BY_PYTHON, str(local.dir), cluster.id, what, str(target)]
        source = ["cp", f"{cluster.id}:m0:{what}"] if what.startswith("/") else [what, cluster.id]
        return [str(PROGRAM), *source, str(target), f"--dir={local.dir}"]

    return words


def test_what_is_saved_to_a_redirected_stdout_is_not_written_over(save, tmp_path):
    with open(tmp_path / "out", "wb", buffering=0) as out:
        out.write(b"head ")
        subprocess.run(save("/root/folder/deep/file", "/dev/stdout"), stdout=out, check=True)
        out.write(b" tail")
    assert (tmp_path / "out").read_text() == "head new tail"


def test_what_is_saved_to_the_callers_own_open_file_can_be_read_at_once(save, tmp_path):
    with open(tmp_path / "out", "w+b", buffering=0) as out:
        words = save("/root/folder/deep/file", f"/dev/fd/{out.fileno()}")
        subprocess.run(words, pass_fds=[out.fileno()], check=True)
        assert out.read() == b"new"


@pytest.mark.parametrize("what", ["export", "capture", "/root/folder", "/root/folder/deep/file"])
def test_all_that_is_saved_is_synced(save, tmp_path, what):
    disk = FailingDisk(tmp_path)
    (folder := tmp_path / "out").mkdir()
    target = folder / "saved" if what == "capture" else folder / "new/saved"
    with disk.failing("sync", "short", folder):  # This only counts them.
        subprocess.run(save(what, target), env=os.environ | disk.env, check=True)
    assert disk.hits >= 1 + len(list(folder.rglob("*")))


@pytest.mark.parametrize("what", ["capture", "/root/folder/deep/.", "/root/folder/deep/file"])
def test_a_file_gets_its_name_between_its_own_sync_and_its_folders(save, tmp_path, what):
    disk = FailingDisk(tmp_path)
    (folder := tmp_path / "out").mkdir()
    (file := folder / "file").write_bytes(b"old")
    words = save(what, folder if what.endswith(".") else file)
    for first, last in (file, None), (folder, folder):
        with disk.failing("sync", "error", first, last):
            assert subprocess.run(words, env=os.environ | disk.env).returncode == 1
        assert list(folder.iterdir()) == [file]
        assert (file.read_bytes() == b"old") == (first == file)


def test_an_export_into_the_current_folder_is_seen_there(local, tmp_path, monkeypatch):
    pair = Path(__file__).parent / "audit/pair"
    # The `fleet` fixture would prune the cluster that this module's other tests share.
    with local.connect() as fleet, fleet.create(pair, paused=True) as cluster:
        script = '"$0" export --dir="$1" "$2" . >&2 && ls'
        command = ["sh", "-c", script, local.program, local.dir, cluster.id]
        assert b"cluster.state" in subprocess.check_output(command, cwd=tmp_path)

        (tmp_path / "python").mkdir()
        monkeypatch.chdir(tmp_path / "python")
        assert (cluster.export(".") / "cluster.state").is_file()
        assert fleet.check().problems == []
    assert "the engine stopped" not in (local.dir / "logs/h0.log").read_text(errors="replace")


def test_an_export_needs_no_right_to_the_current_folder(tmp_path, monkeypatch):
    def refuse(*_: object) -> bool:
        raise PermissionError()

    monkeypatch.setattr(Path, "samefile", refuse)  # Root is refused nothing.
    (tmp_path / "export").mkdir()
    with FolderWriter(tmp_path / "export") as writer:
        writer.finish()


def test_a_copy_has_nothing_of_a_killed_run_with_the_same_pid(local, cluster, tmp_path):
    def after(leftover: str, *words: object) -> None:
        script = f'{leftover}; exec "$0" "$@" --dir={local.dir}'
        subprocess.run(["sh", "-ec", script, PROGRAM, *map(str, words)], cwd=tmp_path, check=True)

    after("echo stale >file.$$.partial", "cp", f"{cluster.id}:m0:/root/folder/deep/file", "file")
    assert (tmp_path / "file").read_text() == "new"
    after("mkdir export.$$.partial; touch export.$$.partial/stale", "export", cluster.id, "export")
    assert not (tmp_path / "export/stale").exists()


@pytest.mark.parametrize("what", ["capture", "/root/folder/deep/file"])
def test_a_pipe_is_written_into_and_not_replaced(save, tmp_path, what):
    subprocess.run(save(what, tmp_path / "file"), check=True)
    os.mkfifo(pipe := tmp_path / "pipe")
    holder = os.open(pipe, os.O_RDWR)  # With this, opening either end does not wait.
    with open(pipe, "rb") as reader, ThreadPoolExecutor(1) as thread:
        received = thread.submit(reader.read)
        code = subprocess.run(save(what, pipe)).returncode
        os.close(holder)
        assert (code, received.result()) == (0, (tmp_path / "file").read_bytes())
    assert pipe.is_fifo()


def test_an_export_goes_through_a_link_and_keeps_its_folder_private(save, tmp_path):
    (private := tmp_path / "deep/private").mkdir(mode=0o700, parents=True)
    (tmp_path / "link").symlink_to(private)
    subprocess.run(save("export", tmp_path / "link"), check=True)
    assert (private / "cluster.state").is_file()
    assert private.stat().st_mode & 0o777 == 0o700


class TestOfASmallCluster:
    @pytest.fixture(scope="class")
    def cluster(self, local, tmp_path_factory):
        with local.connect() as fleet, small_cluster(fleet, tmp_path_factory.mktemp("of")) as small:
            yield small

    def test_only_its_owner_may_read_an_export(self, save, tmp_path):
        for folder in tmp_path / "new", tmp_path / "current":
            (tmp_path / "current").mkdir(exist_ok=True)
            subprocess.run(
                save("export", folder), cwd=tmp_path / "current", umask=0o022, check=True
            )
            files = [each for each in folder.rglob("*") if each.is_file()]
            assert {each.stat().st_mode & 0o777 for each in files} == {0o600}

    @pytest.mark.parametrize("made_with_it", ["", "lost+found"])
    def test_an_export_fills_an_empty_mount_point(self, save, tmp_path, made_with_it):
        (tmp_path / "disk" / made_with_it).mkdir(parents=True)
        (tmp_path / "volume").mkdir()
        script = 'mount --bind disk volume && exec "$@"'
        apart = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "-"]
        subprocess.run([*apart, *save("export", "volume")], cwd=tmp_path, check=True)
        assert (tmp_path / "disk/cluster.state").is_file() and not list(tmp_path.rglob("*.partial"))

    def test_an_export_clears_away_a_killed_ones_draft_but_no_running_ones(self, save, tmp_path):
        (tmp_path / "disk/lost+found").mkdir(parents=True)
        with FolderWriter(disk := tmp_path / "disk"):
            [draft] = disk.glob("*.partial")
            assert subprocess.run(save("export", disk)).returncode != 0 and draft.exists()
        for left in draft, disk / "disk.0123456789abcdef.partial":  # By either client.
            (left / "m0").mkdir(parents=True)
        subprocess.run(save("export", disk), check=True)
        assert (disk / "cluster.state").is_file() and not list(tmp_path.rglob("*.partial"))


def test_an_export_keeps_its_folders_owner(save, tmp_path):
    (theirs := tmp_path / "theirs").mkdir(mode=0o700)
    try:
        os.chown(theirs, 1234, 1234)
    except OSError:
        pytest.skip("only root can give a folder away")
    subprocess.run(save("export", theirs), check=True)
    assert (theirs.stat().st_uid, theirs.stat().st_gid) == (1234, 1234)
    assert {each.stat().st_uid for each in theirs.rglob("*")} == {1234}
