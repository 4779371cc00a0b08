"""Known wrong answers about a guest's processes, sockets and files. Each is expected to fail."""

import socket

import pytest
from test_guest_corners import start_container

import coppice


def known(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


@known("the rest of its output does not fit in the one frame that tells of its exit")
def test_a_process_that_has_exited_with_an_enlarged_pipe_does_not_time_out(cluster):
    script = 'fcntl STDOUT, 1031, 1 << 20; print "x" x 900_000'  # F_SETPIPE_SZ
    process = cluster["m0"].start(["perl", "-e", script], timeout=2)
    cluster.advance(5)
    assert process.wait().ok


@known("no process has the server's end yet, so it cannot be borrowed")
def test_a_forward_to_a_unix_socket_is_reset_before_it_is_accepted(cluster):
    script = """$| = 1; $s = IO::Socket::UNIX->new(Local => "/s", Listen => 1); print "up";
        vec($ready, fileno $s, 1) = 1; select $ready, undef, undef, undef; print "asked"; <STDIN>;
        $c = $s->accept; 1 while $n = sysread($c, $b, 9); exit defined $n"""
    server = cluster["m0"].start(["perl", "-MIO::Socket::UNIX", "-e", script])
    server.read()
    with socket.socket() as client, cluster["m0"].forward("/s") as forward:
        client.connect(("127.0.0.1", forward.port))
        server.read()
    assert server.wait().ok


@known("tar follows the links that it meets in the destination as the machine would")
def test_an_upload_does_not_follow_a_link_in_its_folder_out_of_a_container(cluster, tmp_path):
    machine = cluster["m0"]
    machine.exec("mkdir /app; echo machine >/app/conf").check()
    process = start_container(machine, "mount -t tmpfs x /app; ln -s /app /app/out")
    (tmp_path / "out").mkdir()
    (tmp_path / "out/conf").write_text("container")
    machine.upload(tmp_path, f"{process}/root/app")
    assert machine.read("/app/conf") == b"machine\n"


@known("only a path that begins with /proc/PID/root is checked")
def test_an_upload_below_a_containers_cwd_does_not_follow_a_link_out_of_it(cluster, tmp_path):
    machine = cluster["m0"]
    machine.exec("mkdir /app; echo machine >/app/conf").check()
    process = start_container(machine, "mount -t tmpfs x /app; cd /app; ln -s /app out")
    (tmp_path / "conf").write_text("container")
    machine.upload(tmp_path, f"{process}/cwd/out")
    assert machine.read("/app/conf") == b"machine\n"
