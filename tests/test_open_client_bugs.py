"""Known issues of the Python package and the command line. Each fails until its bug is fixed."""

import fcntl
import os
import socket
import subprocess

import pytest
from command import spawn
from lock_task import LOCK

import coppice
from coppice import rl
from coppice.local import PROGRAM


@pytest.fixture
def cluster(fleet: coppice.Fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="none of its client's calls failed")
def test_an_exec_that_is_killed_between_two_calls_does_not_undo_a_later_write(local, fleet):
    cluster = fleet.create("minimal", "live")
    command = """dd if=/dev/zero bs=60000 count=1 status=none
        until grep -qs confirmed /data; do sleep 0.1; done; echo late >/data"""
    reader, writer = os.pipe()
    fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)
    with open(reader, "rb", buffering=0) as output:
        with spawn(local, "exec", cluster.id, "m0", command, stdout=writer) as client:
            os.close(writer)
            output.read(1)  # The client now waits to write the rest, with no call open.
            client.kill()
    cluster["m0"].write("/data", "confirmed\n")
    assert cluster["m0"].exec("sleep 2; cat /data").stdout == "confirmed\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every TaskFailed has one text")
def test_an_action_that_kills_the_guest_agent_is_not_said_never_to_have_run(fleet):
    with rl.start(fleet, LOCK) as episode:
        step = episode.act("printf 3 >/dial; pkill -9 -f agent; sleep 20", timeout=5)
        episode.cluster["m0"].exec("grep 3 /dial").check()
        assert "could not run" not in step.observation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="tar's complaints are dropped")
def test_a_download_warns_of_a_socket_that_it_leaves_out(cluster, tmp_path, caplog):
    bind = "socket S, AF_UNIX, SOCK_STREAM, 0; bind S, pack_sockaddr_un q(/srv/app.sock)"
    cluster["m0"].exec(f"perl -MSocket -e '{bind}'; test -S /srv/app.sock").check()
    cluster["m0"].download("/srv", tmp_path / "srv")
    assert "app.sock" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="tar's complaints are dropped")
def test_cp_warns_of_a_socket_that_it_leaves_out(local, cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)  # A socket's path must be short.
    os.mkdir("folder")
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("folder/app.sock")
    done = local.run("cp", "folder", f"{cluster.id}:m0:/srv/folder")
    done.check_returncode()
    assert "app.sock" in done.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bundled names are tried first")
def test_init_does_not_ignore_a_folder_that_is_named_as_a_bundled_environment(tmp_path):
    (tmp_path / "kubernetes").mkdir()
    manifest = "apiVersion: v1\nkind: ConfigMap\nmetadata: {name: mine}\n"
    (tmp_path / "kubernetes/mine.yaml").write_text(manifest)
    subprocess.run([PROGRAM, "init", "demo", "--from", "kubernetes"], cwd=tmp_path, check=True)
    assert "../kubernetes" in (tmp_path / "demo/environment.toml").read_text()


@pytest.mark.xfail(strict=True, raises=coppice.InvalidRequest, reason="it sends a single prune")
def test_a_lease_of_over_3000_clusters_can_be_closed(fleet, cluster):
    lease = coppice.Lease(fleet, ttl=600)
    groups = [lease.fork(cluster, 512, paused=True) for _ in range(6)]
    try:
        lease.close()
        assert len(lease.clusters()) == 0
    finally:
        for group in groups:
            group.prune(missing_ok=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the client looks that moment up")
def test_a_fork_at_the_earliest_moment_can_be_repeated(local, cluster):
    cluster.advance(1)
    words = ["fork", cluster.id, "--at-earliest", "--request-id", f"fork-of-{cluster.id}"]
    first = local.run(*words)
    first.check_returncode()
    cluster.prune()
    assert local.run(*words).stdout == first.stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the queue counts the command too")
def test_exec_takes_a_stdin_of_64_mib(local, cluster):
    done = local.run("exec", "-i", cluster.id, "m0", "wc -c", stdin="x" * (64 << 20))
    assert done.stdout == f"{64 << 20}\n", done.stderr
