"""Corners of a guest's processes, sockets and files: full streams, links, mounts and containers."""

import signal
import socket
from contextlib import ExitStack

import pytest
from waiting import eventually

import coppice
from coppice import arguments
from coppice.v1 import coppice_pb2 as api


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


@pytest.fixture
def machine(cluster) -> coppice.Machine:
    return cluster["m0"]


def start_container(machine: coppice.Machine, set_up: str) -> str:
    """Returns the folder in /proc of a process that has mounts of its own."""
    script = """unshare -m sh -ec "$0"'; echo $$ >/pid; exec sleep infinity' >&- &
        until test -s /pid; do sleep 0.1; done"""
    machine.exec(["sh", "-c", script, set_up], timeout=10).check()
    return f"/proc/{int(machine.read('/pid'))}"


@pytest.mark.parametrize("mounted", ["/mounted", "{process}/root/in_container"])
def test_a_write_reaches_a_file_that_is_mounted(machine, mounted):
    machine.exec("echo long and old >/source; touch /mounted /in_container").check()
    machine.exec("mount --bind /source /mounted").check()
    path = mounted.format(process=start_container(machine, "mount --bind /source /in_container"))
    for content in b"new", b"", bytes(range(256)) * 2000:
        machine.write(path, content, 0o640)
        assert machine.read("/source") == machine.read(path) == content
    assert machine.exec("stat -c %a /source").stdout == "640\n"


def test_a_mounted_file_stays_whole_if_a_write_does_not_fit(machine):
    script = """mkdir /small; mount -t tmpfs -o size=64k x /small; echo old >/small/source
        touch /mounted"""
    machine.exec(script).check()
    process = start_container(machine, "mount --bind /small/source /mounted")
    with pytest.raises(coppice.TaskFailed, match="No space"):
        machine.write(f"{process}/root/mounted", bytes(100_000))
    assert machine.read(f"{process}/root/mounted") == b"old\n"


def test_links_in_a_container_do_not_lead_out_of_it(machine):
    machine.exec("mkdir /app; echo machine >/app/conf").check()
    process = start_container(
        machine,
        "mount -t tmpfs x /app; cd /app; ln -s /app/conf link; ln -s /app folder; "
        "ln -s ../../../app/conf up",
    )
    for name in "root/app/link", "root/app/folder/conf", "root/app/up", "cwd/link":
        machine.write(f"{process}/{name}", name)
        assert machine.read("/app/conf") == b"machine\n"
        assert machine.read(f"{process}/root/app/conf") == name.encode()
        assert machine.read(f"{process}/{name}") == name.encode()


@pytest.mark.parametrize("path", ["root/app/out", "cwd/out", "root/absent/../app/out", "cwd/in"])
def test_a_folder_is_copied_by_a_containers_own_links(local, cluster, machine, tmp_path, path):
    machine.exec("mkdir /app; echo machine >/app/conf").check()
    links = "mount -t tmpfs x /app; cd /app; ln -s /app out; ln -s . in"
    process = start_container(machine, links)
    remote = f"{process}/{path}"
    (folder := tmp_path / "folder").mkdir()

    (folder / "conf").write_text("by Python")
    machine.upload(folder, remote)
    machine.download(remote, tmp_path / "got")
    assert (tmp_path / "got/conf").read_text() == "by Python"

    (folder / "conf").write_text("by cp")
    local.run("cp", f"{folder}/.", f"{cluster.id}:m0:{remote}").check_returncode()
    local.run("cp", f"{cluster.id}:m0:{remote}/.", tmp_path / "got").check_returncode()
    assert (tmp_path / "got/conf").read_text() == "by cp"
    assert machine.read(f"{process}/root/app/conf") == b"by cp"
    assert machine.exec("ls /app; cat /app/conf").stdout == "conf\nmachine\n"


def test_without_the_file_tool_a_folder_is_not_copied_out_of_a_container(local, cluster, tmp_path):
    """As in a cluster that was saved with an earlier agent."""
    machine = cluster["m0"]
    machine.exec("mount -o remount,rw /run/coppice && rm /run/coppice/coppice-files").check()
    machine.exec("mkdir /app; echo machine >/app/conf").check()
    root = start_container(machine, "mount -t tmpfs x /app; cd /app; ln -s /app out; ln -s . in")
    out, within = f"{root}/root/app/out", f"{root}/root/app/in/sub"
    (folder := tmp_path / "folder").mkdir()
    (folder / "conf").write_text("container")
    with pytest.raises(coppice.TaskFailed, match="leads out"):
        machine.upload(folder, out)
    with pytest.raises(coppice.TaskFailed, match="leads out"):
        machine.download(out, tmp_path / "got")
    for ends in (folder, f"{cluster.id}:m0:{out}"), (f"{cluster.id}:m0:{out}", tmp_path / "got"):
        assert "leads out" in local.run("cp", *ends).stderr
    assert machine.exec("ls /app; cat /app/conf").stdout == "conf\nmachine\n"
    machine.upload(folder, within)
    assert machine.read(f"{root}/root/app/sub/conf") == b"container"


def test_an_upload_does_not_follow_a_link_in_its_folder_out_of_a_container(machine, tmp_path):
    machine.exec("mkdir /app; echo machine >/app/conf").check()
    process = start_container(machine, "mount -t tmpfs x /app; ln -s /app /app/out")
    (tmp_path / "out").mkdir()
    (tmp_path / "out/conf").write_text("container")
    machine.upload(tmp_path, f"{process}/root/app")
    assert machine.read("/app/conf") == b"machine\n"
    assert machine.read(f"{process}/root/app/conf") == b"container"


@pytest.mark.parametrize("folder", ["rw", "ro"])
def test_a_reader_never_sees_a_mounted_file_half_written(machine, folder):
    size = 3_000_000
    machine.write("/source", b"a" * size)
    machine.exec(
        f"""mkdir /d; mount -t tmpfs x /d; touch /d/file; mount --bind /source /d/file
        mount -o remount,{folder} /d"""
    ).check()
    reader = r"""until (-e "/stop") { open F, "/source"; $_ = "";
        select undef, undef, undef, 0.001 while sysread F, $_, 500_000, length; close F;
        print length, /a/ ? "a" : "", /b/ ? "b" : "", "\n"; select undef, undef, undef, 0.002 }"""
    process = machine.start(["perl", "-e", reader])
    for letter in b"bab":
        machine.write("/d/file", bytes([letter]) * size)
        machine.exec("sleep 0.2").check()
    machine.write("/stop", "")
    assert set(process.wait().stdout.split()) == {f"{size}a", f"{size}b"}


def test_a_write_goes_through_a_link_whose_target_is_yet_to_be_made(machine):
    machine.exec("ln -s /new/target /link; ln -s loop /loop").check()
    machine.write("/link", "text")
    assert machine.exec("cat /new/target; readlink /link").stdout == "text/new/target\n"
    with pytest.raises(coppice.TaskFailed, match="Too many levels"):
        machine.write("/loop", "text")


def test_a_write_by_way_of_a_missing_folder_replaces_the_file(machine):
    machine.exec("echo old >/file; ln /file /former; ln -s file /link").check()
    machine.write("/missing/../link", "new\n")
    assert machine.exec("cat /file /former; readlink /link").stdout == "new\nold\nfile\n"


def test_a_relative_path_is_in_the_present_home(machine):
    machine.exec("echo old >file; mv /root /old; mkdir -p /root/in; echo new >/root/file").check()
    assert machine.read("file") == b"new\n"
    machine.write("in/other", "other")
    assert machine.exec("cat other", cwd="in").stdout == "other"


@pytest.mark.parametrize("greeting", ["", "x"])
def test_a_forward_to_a_unix_socket_is_reset_when_it_stops(machine, greeting):
    script = """$| = 1; $s = IO::Socket::UNIX->new(Local => "/s", Listen => 1); print "up";
        $c = $s->accept; syswrite $c, $ARGV[0]; sysread $c, $b, 1; print "asked";
        1 while $n = sysread($c, $b, 9); exit !$!{ECONNRESET}"""
    server = machine.start(["perl", "-MIO::Socket::UNIX", "-e", script, greeting])
    server.read()
    with socket.socket() as client, machine.forward("/s") as forward:
        client.connect(("127.0.0.1", forward.port))
        client.sendall(b"half a request")
        server.read()
    assert server.wait().ok


@pytest.mark.parametrize("wait_s", [0, 30])
def test_a_forward_to_a_unix_socket_is_reset_before_it_is_accepted(cluster, machine, wait_s):
    script = """$| = 1; $s = IO::Socket::UNIX->new(Local => "/s", Listen => 1); print "up";
        vec($ready, fileno $s, 1) = 1; select $ready, undef, undef, undef; print "asked"; <STDIN>;
        $c = $s->accept; 1 while $n = sysread($c, $b, 9); exit !$!{ECONNRESET}"""
    server = machine.start(["perl", "-MIO::Socket::UNIX", "-e", script], timeout=600)
    server.read()
    inputs = cluster.status().moment.input_count
    with socket.socket() as client, machine.forward("/s") as forward:
        client.connect(("127.0.0.1", forward.port))
        # A read runs the clock, and an idle cluster passes that timeout in half a real second.
        eventually(lambda: cluster.status().moment.input_count > inputs, "it has been forwarded")
        server.read()
    cluster.advance(wait_s + 0.1)
    assert server.wait().ok


def test_a_unix_socket_that_cannot_be_reset_shows_no_orderly_end(machine):
    script = """$| = 1; $s = IO::Socket::UNIX->new(Local => "/s", Listen => 1); print "up";
        $c = $s->accept; shutdown $c, 1; print "asked"; <STDIN>; alarm 5; sysread $c, $b, 9"""
    count_sockets = "sleep 1; ls -l /proc/$PPID/fd | grep -c socket:"
    before = machine.exec(count_sockets).stdout
    server = machine.start(["perl", "-MIO::Socket::UNIX", "-e", script])
    server.read()
    with socket.socket() as client, machine.forward("/s") as forward:
        client.connect(("127.0.0.1", forward.port))
        server.read()
    assert server.wait().exit_code == 128 + signal.SIGALRM
    assert machine.exec(count_sockets).stdout == before


def test_resetting_many_unix_sockets_holds_up_no_command(cluster, machine):
    others = """$| = 1; socketpair $a[$_], $b[$_], AF_UNIX, SOCK_STREAM, 0 or die for 1 .. 2000;
        print "up"; sleep"""
    server = """$| = 1; $s = IO::Socket::UNIX->new(Local => "/s", Listen => 99); print "up";
        while ($c = $s->accept) { push @all, $c; syswrite $c, "x" }"""
    for script in others, server:
        machine.start(["perl", "-MIO::Socket", "-e", script]).read()
    with ExitStack() as clients, machine.forward("/s") as forward:
        for _ in range(40):
            client = clients.enter_context(socket.create_connection(("127.0.0.1", forward.port)))
            assert client.recv(1) == b"x"
        [child] = cluster.fork(1)
    assert child["m0"].exec("sleep 0.1", timeout=2).ok


# Its last lines wait in its pipes when it exits, since a stream is at most 512 KiB ahead.
EXITS_UNREAD = "seq 95000; seq 5000 >&2; touch /done; exit 3"


def lines_up_to(last: int) -> str:
    return "".join(f"{n + 1}\n" for n in range(last))


@pytest.mark.parametrize("fate", ["timeout", "kill", "read"])
def test_a_process_that_has_exited_keeps_its_result(cluster, machine, fate):
    process = machine.start(EXITS_UNREAD, timeout=2 if fate == "timeout" else None)
    cluster.advance(5)
    machine.exec("test -e /done").check()
    if fate == "kill":
        process.kill()
    result = process.wait()
    assert (result.exit_code, result.timed_out) == (3, False)
    assert (result.stdout, result.stderr) == (lines_up_to(95000), lines_up_to(5000))


def test_a_process_that_has_exited_with_enlarged_pipes_keeps_its_result(cluster, machine):
    script = r"""fcntl $_, 1031, 1 << 20 for STDOUT, STDERR;  # F_SETPIPE_SZ
        print "$_\n" for 1 .. 200_000; print STDERR join "", map "$_\n", 1 .. 150_000"""
    process = machine.start(["perl", "-e", script], timeout=8)
    cluster.advance(10)
    result = process.wait().check()
    assert (result.stdout, result.stderr) == (lines_up_to(200_000), lines_up_to(150_000))


def test_a_process_that_has_exited_with_too_much_unread_is_not_called_killed(cluster, machine):
    command = ["perl", "-e", 'fcntl STDOUT, 1031, 4 << 20; print "x" x 4e6; exit 3']
    late, patient = machine.start(command, timeout=2), machine.start(command)
    cluster.advance(5)
    with pytest.raises(coppice.OutputLimit, match="had exited with 3"):
        late.wait()
    result = patient.wait()
    assert (result.exit_code, result.stdout) == (3, "x" * 4_000_000)


@pytest.mark.xfail(reason="the host keeps 2 MiB of it", raises=coppice.OutputLimit, strict=True)
def test_any_amount_of_unread_output_outlasts_a_timeout_after_the_exit(cluster, machine):
    process = machine.start("perl -e 'fcntl STDOUT, 1031, 4 << 20; print 1 x 4e6'", timeout=2)
    cluster.advance(5)
    assert len(process.wait().stdout) == 4_000_000


def test_a_process_that_has_exited_keeps_its_result_in_a_fork(cluster, machine):
    process = machine.start(EXITS_UNREAD)
    cluster.advance(5)
    twin = process.twin(cluster.fork(1)[0])
    twin.kill()
    result = twin.wait()
    assert (result.exit_code, result.stderr) == (3, lines_up_to(5000))
    assert result.stdout == lines_up_to(95000)[512 << 10 :]


@pytest.mark.parametrize("is_blocked", [False, True])
def test_an_attached_command_runs_to_its_end_in_forks(fleet, cluster, tmp_path, is_blocked):
    """As `coppice exec` starts one on a live cluster. Nobody reads its output in a fork."""
    script = "sleep 1; head -c 3M /dev/zero && touch /done"
    start = api.StartRequest(
        request_id=cluster.id,
        target=api.Target(cluster=cluster.id, machine="m0"),
        task=arguments.command(script, None, None, None),
        attached=True,
    )
    fleet._connection.call("Start", start, api.StartReply)
    cluster.advance(2 if is_blocked else 0.1)
    first, second = cluster.fork(2)
    digest = cluster.digest()  # Before its own command is killed for want of a client.
    [live] = second.fork(1, clock="live", paused=True)
    imported = fleet.import_(second.export(tmp_path / "export"), clock="stepped")
    forks = fleet.group([first, second, *second.fork(1), imported])
    assert set(forks.digests()) == {digest}
    forks.advance(5)
    assert [each.ok for each in forks.exec("test -e /done", "m0")] == [True] * 4
    assert len(set(forks.digests())) == 1
    live.resume()
    end = first.status().moment.seconds
    eventually(lambda: live.status().moment.seconds > end, "it has run as far, with no input")
    assert live["m0"].exec("test -e /done").ok


def test_a_twin_is_never_another_process_that_has_the_same_number(cluster, machine):
    [earlier] = cluster.fork(1)
    process = machine.start("cat")
    earlier["m0"].start("echo unrelated; sleep 1")
    for fork in (*earlier.fork(1), earlier):
        with pytest.raises(coppice.ProcessNotFound):
            process.twin(fork).wait()
