"""Commands and copies, where their words, readers or files are out of the ordinary."""

import asyncio
import io
import os
import stat
import unicodedata
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest
from command import output, spawn
from waiting import PATIENCE_S, eventually

import coppice
from coppice import archives

MUCH = bytes(8 << 20)


@pytest.fixture
def stepped(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


@pytest.fixture(params=["python", "cp"])
def download(request, local, stepped):
    def by_command(remote: str, to: Path) -> None:
        output(local, "cp", f"{stepped.id}:m0:{remote}", to)

    before = os.umask(0o022)
    yield by_command if request.param == "cp" else stepped["m0"].download
    os.umask(before)


def mode_of(path: Path) -> int:
    return stat.S_IMODE(path.stat().st_mode)


def test_exec_leaves_a_command_its_own_flags_though_there_are_no_dashes(local, stepped):
    words = "-n -i -t -u x -w / -e A=B --json --timeout 1 --dir d -- -h --help --version".split()
    told = output(local, "exec", stepped.id, "m0", "printf", "<%s>", *words)
    assert told == "".join(f"<{word}>" for word in words)
    assert output(local, "exec", stepped.id, "-n", "m0", "-w", "/srv", "pwd", "-P") == "/srv\n"


def test_a_task_may_wait_for_a_process_while_another_writes_to_it(local, stepped):
    async def main():
        async with coppice.aio.connect(local.dir) as fleet:
            process = await (await fleet.get(stepped.id))["m0"].start("cat")
            calls = asyncio.gather(process.write(MUCH), process.write("end"), process.wait())
            *_, result = await asyncio.wait_for(calls, PATIENCE_S)
            assert result.stdout_bytes == MUCH + b"end"

    asyncio.run(main())


def test_a_thread_may_wait_for_a_process_while_another_writes_to_it(stepped):
    with ThreadPoolExecutor() as threads, stepped:  # The prune ends calls that are stuck.
        process = stepped["m0"].start("cat")
        writing = threads.submit(process.write, MUCH)
        eventually(lambda: len(stepped.history()) > 1, "the write has begun")
        assert threads.submit(process.wait).result(PATIENCE_S).stdout_bytes == MUCH
        writing.result()


def test_a_download_is_as_private_as_its_source(stepped, download, tmp_path):
    modes = {"top": 0o750, "top/inner": 0o700, "top/key": 0o600, "top/note": 0o644}
    script = "mkdir -m750 top; cd top; mkdir -m700 inner; touch key note; chmod 600 key"
    stepped["m0"].exec(f"{script}; chmod 666 note").check()
    download("/root/top", tmp_path / "top")
    for name in "key", "note":
        download(f"/root/top/{name}", tmp_path / name)
        modes[name] = modes[f"top/{name}"]
    assert {str(each.relative_to(tmp_path)): mode_of(each) for each in tmp_path.rglob("*")} == modes


def test_a_file_that_a_download_replaces_keeps_its_permissions(download, tmp_path):
    (target := tmp_path / "private").touch(0o640)
    download("/etc/passwd", target)
    assert "root" in target.read_text() and mode_of(target) == 0o640
    download("/bin/true", target)
    assert mode_of(target) == 0o750


def test_cp_refuses_a_very_long_path(local, stepped, tmp_path):
    done = local.run("cp", f"{stepped.id}:m0:/{'a' * 100_000}", tmp_path / "copy")
    assert done.returncode == 1 and done.stderr.startswith("coppice: ")


def test_cp_takes_local_paths_that_have_colons(local, stepped, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in "./a:b", "logs/08:00.log":
        output(local, "cp", f"{stepped.id}:m0:/etc/passwd", name)
        assert Path(name).read_bytes() == stepped["m0"].read("/etc/passwd")
        Path(name).write_text(name)
        output(local, "cp", name, f"{stepped.id}:m0:/root/copy")
        assert stepped["m0"].read("/root/copy") == name.encode()


def test_history_shows_no_contents_of_files_or_input(local, stepped):
    stepped["m0"].write("/root/token", "made-up")
    stepped["m0"].exec("cat", stdin="made-up")
    stepped["m0"].start("cat").write("made-up")
    shown = output(local, "history", stepped.id)
    assert "made-up" not in shown and shown.count("7 B") >= 3


def test_history_and_diff_show_control_characters_as_text(local, stepped):
    [copy] = stepped.fork(1)
    copy["m0"].exec(["touch", "mark\x9b1A\x9d0;title\a\b\x0e"]).check()
    for command in ("history", copy.id), ("diff", stepped.id, copy.id):
        shown = local.run(*command).stdout
        assert "mark" in shown
        assert {each for each in shown if unicodedata.category(each) == "Cc"} == {"\n"}


@pytest.mark.parametrize("options", [["m0"], ["all"], ["m0", "--json"]])
def test_exec_ends_at_its_deadline_though_nobody_reads_its_result(local, stepped, options):
    with spawn(local, "exec", "--deadline=2", stepped.id, *options, "seq 50000") as command:
        try:
            assert command.wait(PATIENCE_S) == 125
        finally:
            command.kill()


def test_the_packing_of_a_large_file_can_be_given_up_part_way(tmp_path):
    with open(tmp_path / "large", "wb") as file:
        file.truncate(64 << 20)
    archive = io.BytesIO()
    list(islice(archives.pack(tmp_path, archive), 2))
    assert 0 < archive.tell() < 8 << 20
