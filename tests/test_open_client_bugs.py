"""Known wrong answers about a guest's processes, sockets and files. Each is expected to fail."""

import socket
import subprocess

import pytest

import coppice


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


@known("the agent tells of an exit only after all of the output")
def test_a_process_that_has_exited_does_not_time_out(cluster):
    process = cluster["m0"].start("head -c 560000 /dev/zero; touch /done", timeout=2)
    cluster.advance(5)
    cluster["m0"].exec("test -e /done").check()
    assert process.wait().ok


@known("Linux cannot reset a Unix socket")
def test_a_forward_to_a_unix_socket_is_reset_when_it_stops(cluster):
    script = """$| = 1; $s = IO::Socket::UNIX->new(Local => "/s", Listen => 1); print "up";
        $c = $s->accept; print $c "x"; 1 while $n = sysread($c, $b, 9); exit defined $n"""
    server = cluster["m0"].start(["perl", "-MIO::Socket::UNIX", "-e", script])
    server.read()
    with socket.socket() as client, cluster["m0"].forward("/s") as forward:
        client.connect(("127.0.0.1", forward.port))
        client.recv(1)
    assert server.wait().ok


@known("the link is replaced")
def test_a_write_goes_through_a_link_whose_target_is_yet_to_be_made(cluster):
    cluster["m0"].exec("ln -s /target /link").check()
    cluster["m0"].write("/link", "text")
    assert cluster["m0"].exec("cat /target").stdout == "text"


@known("the agent stays in the folder that it started in")
def test_a_relative_path_is_in_the_present_home(cluster):
    cluster["m0"].exec("echo old >file; mv /root /old; mkdir /root; echo new >/root/file").check()
    assert cluster["m0"].read("file") == b"new\n"


@known("the export replaces the folder")
def test_an_export_into_the_current_folder_is_seen_there(local, cluster, tmp_path):
    script = '"$0" export --dir="$1" "$2" . >&2 && ls'
    command = ["sh", "-c", script, local.program, local.dir, cluster.id]
    assert b"cluster.state" in subprocess.check_output(command, cwd=tmp_path)


@known("the rename that replaces the file detaches the container's mount")
def test_a_write_into_a_container_reaches_a_file_that_is_mounted_there(cluster):
    script = """echo old >/source; touch /mounted
        unshare -m sh -c 'mount --bind /source /mounted; echo $$ >/pid; exec sleep infinity' >&- &
        until test -s /pid; do sleep 0.1; done"""
    machine = cluster["m0"]
    machine.exec(script).check()
    machine.write(f"/proc/{int(machine.read('/pid'))}/root/mounted", "new")
    assert machine.read("/source") == b"new"
