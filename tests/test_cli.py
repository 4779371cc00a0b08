"""The `coppice` command, as a person or a script uses it."""

import json
import os
import pty
import select
import shutil
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
from command import output, spawn
from failing_disk import FailingDisk
from waiting import eventually

import coppice
from coppice.local import PROGRAM, LocalFleet


def pids(local) -> dict[str, Any]:
    status = json.loads(local.run("status", "--json").stdout)
    return {process["name"]: process["pid"] for process in status["etcd"] + status["hosts"]}


def processes_using(folder: Path) -> str:
    return subprocess.run(["pgrep", "-af", str(folder)], capture_output=True, text=True).stdout


def test_up_starts_only_what_is_missing_and_down_keeps_everything():
    with LocalFleet("4GiB") as local:
        cluster = output(local, "create", "minimal").strip()
        output(local, "exec", cluster, "m0", "--", "echo kept > /run/note")
        first = pids(local)
        local.up()
        assert pids(local) == first

        os.kill(first["etcd0"], signal.SIGKILL)
        eventually(lambda: pids(local)["etcd0"] is None, "etcd is seen to be down")
        local.up()
        assert pids(local)["h0"] == first["h0"]
        assert "Run `coppice down` first" in local.run("up", "--memory=5GiB").stderr

        local.down()
        assert processes_using(local.dir) == ""
        assert local.json("down") == {"stopped": []}
        assert "Start it with `coppice up`" in local.run("tree").stderr
        shutil.rmtree(local.dir / "tls")
        output(local, "up")
        assert output(local, "exec", cluster, "m0", "--", "cat", "/run/note") == "kept\n"
        [host] = local.json("hosts")
        assert host["budget_bytes"] == 4 << 30 and host["used_bytes"] > 0
        assert host["dir"] == str(local.dir / "hosts" / host["name"])
        assert host["pid"] == pids(local)["h0"]


def has_exited(pid: int) -> bool:
    with suppress(OSError):
        return ") Z " in Path(f"/proc/{pid}/stat").read_text()
    return True


@contextmanager
def slow_to_die(pid: int) -> Iterator[None]:
    """A thread that is traced lasts until its tracer has seen it end. If tracing is not allowed
    here, the process dies as slowly as it happens to."""
    seize_and_hold = (
        "import ctypes, sys; ctypes.CDLL(None).ptrace(0x4206, int(sys.argv[1]), None, None);"
        "print(flush=True); sys.stdin.read()"
    )
    thread = min({int(each) for each in os.listdir(f"/proc/{pid}/task")} - {pid})
    command = [sys.executable, "-c", seize_and_hold, str(thread)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as tracer:
        assert tracer.stdout and tracer.stdout.readline()
        yield


@pytest.mark.parametrize("name", ["h0", "etcd0"])
def test_up_starts_a_process_that_was_killed_but_is_not_yet_gone(name):
    with LocalFleet("4GiB", hosts=2, threads=2) as local, ThreadPoolExecutor(1) as pool:
        dying = pids(local)[name]
        with slow_to_die(dying):
            os.kill(dying, signal.SIGKILL)
            up = pool.submit(local.up)
            wait([up], timeout=2)  # For it to look. The test holds even if it has not yet.
        up.result()
        assert pids(local)[name] not in (None, dying)
        assert all(host["serving"] for host in local.json("hosts"))


def test_up_starts_a_host_that_has_exited_but_is_not_yet_gone():
    with LocalFleet("4GiB", threads=2) as local, ThreadPoolExecutor(1) as pool:
        dying = pids(local)["h0"]
        with slow_to_die(dying):
            os.kill(dying, signal.SIGTERM)
            eventually(lambda: has_exited(dying), "its first thread has ended")
            up = pool.submit(local.up)
            wait([up], timeout=2)  # For it to look. The test holds even if it has not yet.
        up.result()
        assert pids(local)["h0"] not in (None, dying)


def test_down_says_so_if_it_could_not_checkpoint(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("4GiB", env=disk.env) as local:
        cluster = output(local, "create", "minimal").strip()
        output(local, "exec", cluster, "m0", "--", "echo kept > /run/note")
        with disk.failing("write", "error", local.dir / "hosts/h0/store"):
            done = local.run("down")
        assert done.returncode == 1 and "will need a replay" in done.stderr
        assert processes_using(local.dir) == ""

        local.up()
        assert output(local, "exec", cluster, "m0", "--", "cat", "/run/note") == "kept\n"


def test_a_failed_up_leaves_nothing_behind(tmp_path):
    def up(*options, **more) -> str:
        command = [PROGRAM, "up", f"--dir={tmp_path}", *options]
        done = subprocess.run(command, capture_output=True, text=True, **more)
        left = (os.listdir(tmp_path), processes_using(tmp_path))
        subprocess.run([PROGRAM, "down", f"--dir={tmp_path}"], capture_output=True)
        assert (done.returncode, left) == (1, (["hosts"], ""))
        return done.stderr

    (tmp_path / "hosts").touch()
    with socket.create_server(("127.0.0.1", 0)) as occupant:
        port = occupant.getsockname()[1]
        assert f"{port} is in use" in up(f"--port={port}")
    assert "Cannot run /nowhere/etcd" in up(env={"COPPICE_ETCD": "/nowhere/etcd"})
    assert "at least 64 MiB" in up("--memory=16")
    # The file is in the way of the host's folder, which shows only after etcd has started.
    assert "h0 stopped" in up()


def test_errors_say_what_to_do(local, fleet, tmp_path):
    assert "Run `coppice up`" in local.run("tree", f"--dir={tmp_path}").stderr
    assert local.run("fork").returncode == 2
    assert "not a duration" in local.run("advance", "x", "soon").stderr
    assert "CLUSTER:MACHINE:PATH" in local.run("cp", "a", "b").stderr
    assert local.run("exec", "nonesuch", "m0", "--", "true").returncode == 125
    done = local.run("fork", "nonesuch", "--json")
    assert done.returncode == 1 and "coppice tree" in done.stderr
    assert json.loads(done.stdout)["error"]["reason"] == "NOT_FOUND"


def test_a_training_step(local, base):
    events = spawn(local, "events", "--json")

    def is_following() -> object:
        base.fork(1, paused=True).prune()
        return select.select([events.stdout], [], [], 0.1)[0]

    eventually(is_following, "`events` has begun to follow")
    copies = output(local, "fork", base.id[:8], "-n", 8, "--paused", "-l", "step=1").split()
    assert len(set(local.json("digest", *copies).values())) == 1
    assert output(local, "diff", *copies[:2]) == "Identical.\n"
    assert "and 5 more" in output(local, "tree")
    assert all(copy in output(local, "tree", "--all") for copy in copies)

    output(local, "advance", copies[0], "100ms")
    different = local.run("diff", "--json", *copies[:2])
    assert different.returncode == 1
    assert "m0/clock" in [file["path"] for file in json.loads(different.stdout)]

    assert not local.json("resume", copies[0])[0]["paused"]
    assert local.json("protect", copies[0])[0]["is_protected"]
    assert "is protected" in local.run("prune", *copies).stderr
    assert sorted(local.json("prune", *copies[1:])["pruned"]) == sorted(copies[1:])
    assert output(local, "list", "-q", "-l", "step=1").split() == copies[:1]
    assert local.json("update", copies[0], "-l", "step=", "-l", "a=b")[0]["labels"] == {"a": "b"}
    output(local, "prune", base.id)
    tree = local.json("tree")
    assert [(node["id"], node["pruned"]) for node in tree] == [(base.id, True), (copies[0], False)]
    found = local.json("inspect", copies[0])
    assert found["cluster"]["parent_id"] == base.id and found["activity"]["touched_bytes"] > 0
    assert output(local, "check").endswith("All is well.\n")

    with events:
        pruned = (each for each in map(json.loads, events.stdout) if each["kind"] == "pruned")
        next(each for each in pruned if copies[1] in each["clusters"])
        events.kill()


def test_exec_behaves_like_the_command(local, base):
    on_m1 = ("exec", base.id, "m1")
    done = local.run(*on_m1, "--", "echo out; echo err >&2; exit 7")
    assert (done.returncode, done.stdout, done.stderr) == (7, "out\n", "err\n")
    assert output(local, *on_m1, "--", "printf", "%s|", "a b", "$HOME", "-n") == "a b|$HOME|-n|"
    assert output(local, *on_m1, "-e", "A=b=c", "-w", "/etc", "--", "echo $A $PWD") == "b=c /etc\n"
    assert output(local, *on_m1, "-u", "nobody", "--", "id -un") == "nobody\n"
    text = "0123456789abcde\n" * 200_000
    assert output(local, *on_m1, "--", "cat", stdin=text) == text
    assert local.run(*on_m1, "--timeout=50ms", "--", "sleep", 100).returncode == 124

    assert output(local, "exec", base.id, "all", "-i", "--", "cat", stdin="x") == "".join(
        f"{machine}: x\n" for machine in base.machines
    )
    result = local.json(*on_m1, "--", "hostname")
    assert (result["exit_code"], result["stdout"], result["machine"]) == (0, "m1\n", "m1")


def test_exec_passes_words_on_as_they_stand(local, base):
    words = ["[0-9]", "[a,b]", "[]", '["x", "y"]', "[[a]]", "\1[a]", "\1", "", "{}", "%%", "++"]
    for dashes in (), ("--",):
        told = output(local, "exec", base.id, "m0", *dashes, "printf", "<%s>", *words[:7], "end")
        assert told == "".join(f"<{word}>" for word in [*words[:7], "end"])
    told = output(local, "exec", "-e", "A=[a,b]", base.id, "m0", "--", "printf", "<%s>", *words)
    assert told == "".join(f"<{word}>" for word in words)
    output(local, "exec", base.id, "m0", "--", "[ -d /tmp ]")
    assert "expected: [a]" in local.run("logs", base.id, "m0", "[a]").stderr


def test_exec_on_all_fetches_an_output_that_is_over_its_share_of_the_reply(local, fleet, tmp_path):
    (tmp_path / "environment.toml").write_text('machines = 13\nmemory = "256MiB"\ndisk = "1GiB"\n')
    cluster = fleet.create(tmp_path, "stepped")
    script = "test $(hostname) != m0 || { head -c 16000000 /dev/zero; exit 3; }"
    done = local.run("exec", cluster.id, "all", "--", script)
    assert (done.returncode, done.stdout.count("\0")) == (3, 16_000_000)


def test_a_scripts_padded_number_and_empty_list_are_not_misread(local, base):
    assert len(output(local, "fork", base.id, "--paused", "-n", "010").split()) == 10
    for ends in [""], ["m0", ""]:
        assert "at least one machine" in local.run("delay", base.id, *ends, "--by=1").stderr
    assert not base.faults()


def test_an_empty_name_does_not_stand_for_every_machine(local, base):
    [child] = base.fork(1)
    assert "name is empty" in local.run("exec", child.id, "", "--", "touch /ran").stderr
    with pytest.raises(coppice.InvalidRequest, match="name is empty"):
        child.exec("touch /ran", "")
    assert not any(each.ok for each in child.exec("test -e /ran"))
    child.prune()


def test_exec_keeps_stepped_siblings_identical(local, base):
    twins = output(local, "fork", base.id, "-n", 2, "--clock=stepped").split()
    for twin in twins:
        output(local, "exec", twin, "m0", "--", "cat; head -c 100 /dev/urandom > /root/noise")
    assert output(local, "diff", *twins) == "Identical.\n"


@pytest.mark.parametrize("how", ["interrupt", "close"])
def test_a_command_ends_with_its_client(local, base, how):
    with spawn(local, "exec", base.id, "m0", "--", "yes") as client:
        assert client.stdout.readline() == b"y\n"
        if how == "interrupt":
            client.send_signal(signal.SIGINT)
            client.stdout.read()
        client.stdout.close()
        assert client.wait() == (130 if how == "interrupt" else 125)
    eventually(lambda: base["m0"].exec("pgrep -x yes").exit_code == 1, "the command is gone")


def test_shell_has_a_terminal(local, base):
    keyboard, terminal = pty.openpty()
    with spawn(local, "shell", base.id, "m2", stdin=terminal) as shell:
        os.write(keyboard, b"test -t 0 && echo on-$(hostname); exit 3\n")
        assert b"on-m2" in shell.stdout.read()
        assert shell.wait() == 3


def test_cp_copies_files_and_folders_both_ways(local, base, tmp_path, rng):
    source = tmp_path / "source"
    (source / "inner").mkdir(parents=True)
    (source / "inner/data").write_bytes(rng.randbytes(3_000_000))
    (source / "run me").write_text("#!/bin/sh\necho ran\n")
    (source / "run me").chmod(0o755)
    remote = f"{base.id}:m0:"

    output(local, "cp", source, remote + "/root")
    output(local, "cp", remote + "/root/source", tmp_path / "back")
    assert subprocess.run(["diff", "-r", source, tmp_path / "back"]).returncode == 0
    output(local, "cp", source / "run me", remote + "/usr/local/bin/renamed")
    assert output(local, "exec", base.id, "m0", "renamed") == "ran\n"
    output(local, "cp", remote + "/root/source/inner/data", tmp_path)
    assert (tmp_path / "data").read_bytes() == (source / "inner/data").read_bytes()
    assert "m0 has no /nothing" in local.run("cp", remote + "/nothing", tmp_path).stderr
    assert sorted(os.listdir(tmp_path)) == ["back", "data", "source"]


def test_forward_carries_a_connection(local, base):
    base["m0"].exec("systemd-socket-activate -a --inetd -l 7000 tac >/dev/null 2>&1 &")
    eventually(lambda: ":7000" in base["m0"].exec("ss -ltn").stdout, "the server listens")
    with spawn(local, "forward", "--json", base.id, "m0", "7000") as forward:
        try:
            port = json.loads(forward.stdout.readline())["port"]
            with socket.create_connection(("127.0.0.1", port)) as connection:
                connection.sendall(b"one\ntwo\n")
                connection.shutdown(socket.SHUT_WR)
                assert connection.makefile().read() == "two\none\n"
        finally:
            forward.kill()


def test_logs_shows_the_console(local, base):
    base["m3"].exec("echo a line for the console > /dev/console")
    eventually(lambda: "for the console" in output(local, "logs", base.id, "m3"), "it is shown")


def test_export_and_import_round_trip(local, fleet, tmp_path):
    (tmp_path / "small").mkdir()
    (tmp_path / "small/environment.toml").write_text('machines = 1\nmemory = "512MiB"\n')
    original = output(local, "create", tmp_path / "small", "--paused").strip()
    output(local, "export", original, tmp_path / "export")
    memory = (tmp_path / "export/m0/memory").stat()
    assert memory.st_blocks * 512 < memory.st_size == 512 << 20
    assert "not an empty folder" in local.run("export", original, tmp_path / "export").stderr

    copy = local.json("import", tmp_path / "export", "--paused")["id"]
    assert output(local, "digest", copy) == output(local, "digest", original)
    assert sorted(os.listdir(tmp_path)) == ["export", "small"]
