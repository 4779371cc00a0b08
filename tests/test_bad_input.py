"""Bad input gets a clear error, and leaves nothing behind."""

import os
import socket
import subprocess
import sys
import time
from pathlib import Path
from contextlib import ExitStack
from typing import Any

import grpc
import pytest
from waiting import eventually

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS, FleetFolder
from coppice.local import BUILD, PROGRAM
from coppice.v1 import coppice_pb2 as api


def running(machine: coppice.Machine, program: str) -> bool:
    return bool(machine.exec(f"grep -sx {program} /proc/*/comm").stdout)


def test_an_unknown_cluster(fleet):
    for id in "no-such-cluster", "../../etc", "x" * 10_000, "":
        with pytest.raises((coppice.NotFound, coppice.InvalidRequest), match=id[:15]):
            fleet.get(id)


def test_a_pruned_cluster(fleet, base, tmp_path):
    gone, sibling = group = base.fork(2)
    gone.prune()
    for call in (
        lambda: fleet.get(gone.id),
        lambda: gone.fork(1),
        lambda: gone["m0"].exec("true"),
        lambda: gone["m0"].start("true"),
        lambda: gone.advance(1),
        lambda: gone.export(tmp_path / "export"),
        lambda: sibling.diff(gone),
        lambda: group.exec("touch /run/reached"),
        gone.digest,
        gone.clock_ns,
        group.pause,
        group.protect,
        gone.prune,
        lambda: group.prune(missing_ok=False),
    ):
        with pytest.raises(coppice.NotFound, match=gone.id):
            call()
    assert list(tmp_path.iterdir()) == []
    assert not sibling["m0"].exec("test -e /run/reached").ok
    assert not fleet.get(sibling.id).protected


def test_a_nul_byte_does_not_cut_a_command_short(base):
    for call in (
        lambda: base["m0"].exec("touch /run/reached\0.not"),
        lambda: base["m0"].exec("touch $FILE", env={"FILE": "/run/reached\0.not"}),
        lambda: base["m0"].write("/run/reached\0.not", ""),
    ):
        with pytest.raises(coppice.InvalidRequest, match="NUL"):
            call()
    assert not base["m0"].exec("test -e /run/reached").ok


def test_an_argument_of_the_wrong_kind(base, tmp_path):
    machine, group = base["m0"], base.fork(1)
    for expected, call in {
        "bytes or a str, not int": lambda: machine.write("/run/reached", 5),
        "list of words": lambda: machine.exec(b"touch /run/reached"),
        "number of seconds, not '1h'": lambda: base.fork(1, ttl="1h"),
        "whole number": lambda: base.fork(2.0),
        "a dict": lambda: machine.exec("true", env=["A=1"]),
        "timeout=60": lambda: group.exec("true", 60),
        "takes the winners": lambda: group.keep(1),
        "fleet.get": lambda: base.diff(group[0].id),
        "is a folder": lambda: machine.download("/etc/hosts", tmp_path),
    }.items():
        with pytest.raises(coppice.InvalidRequest, match=expected):
            call()
    assert not machine.exec("test -e /run/reached").ok
    assert base.fork(1, hosts=base.host)[0].host == base.host


def test_a_cluster_that_is_pruned_under_a_command(base):
    process = base["m0"].start("sleep 1000")
    base.prune()
    with pytest.raises(coppice.NotFound):
        process.wait()


@pytest.mark.parametrize("count", [0, -1, 1_000_000, 2**40])
def test_a_count_out_of_range(fleet, base, count):
    with pytest.raises((coppice.InvalidRequest, coppice.BudgetExceeded), match=str(count)):
        base.fork(count)
    assert fleet.list() == [base]


def test_a_moment_in_the_future(fleet, base):
    with pytest.raises(coppice.InvalidRequest):
        base.fork(1, at=coppice.Moment(instant_ns=10**15, input_count=0))
    assert fleet.list() == [base]


def test_an_unknown_machine_or_file(base):
    with pytest.raises(coppice.NotFound, match="m9"):
        base["m9"]
    with pytest.raises(coppice.NotFound, match="m9"):
        base.exec("true", machine="m9")
    with pytest.raises(coppice.NotFound, match="/no/such/file"):
        base["m0"].read("/no/such/file")
    with pytest.raises(coppice.TaskFailed, match="/etc"):
        base["m0"].write("/etc", "a folder is in the way")


def test_an_unknown_environment(fleet):
    with pytest.raises(coppice.Error, match="(?s)no-such-environment.*minimal"):
        fleet.create("no-such-environment")


@pytest.mark.parametrize("line", ['memory = "4 parsecs"', "memory = = 4", 'memroy = "1GiB"'])
def test_a_broken_environment_file_names_the_line(fleet, tmp_path, line):
    (tmp_path / "environment.toml").write_text(f"machines = 1\n\n{line}\n")
    with pytest.raises(coppice.BadEnvironment, match=r"environment\.toml(:| line |, line )3\b"):
        fleet.create(tmp_path)
    assert fleet.list() == []


def test_a_failing_setup_command_shows_its_output(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text(
        'machines = 1\n[[setup]]\nrun = "echo the answer is $((6 * 7)) >&2; exit 5"\n'
    )
    with pytest.raises(coppice.BadEnvironment, match="the answer is 42"):
        fleet.create(tmp_path)
    assert fleet.list() == []


def test_a_folder_that_is_no_export(fleet, tmp_path):
    (tmp_path / "m0").mkdir()
    (tmp_path / "m0/registers").write_bytes(b"junk")
    with pytest.raises(coppice.InvalidRequest):
        fleet.import_(tmp_path)
    (tmp_path / "cluster.state").write_bytes(b"junk")  # So that the client sends it.
    with pytest.raises(coppice.InvalidRequest, match="not a whole export"):
        fleet.import_(tmp_path)
    assert fleet.list() == []


@pytest.mark.parametrize("name", ["agent", "console"])
def test_an_export_with_a_file_that_was_emptied(fleet, tmp_path, name):
    export = fleet.create("minimal", paused=True).export(tmp_path / "export")
    (export / "m1" / name).write_bytes(b"")
    with pytest.raises(coppice.InvalidRequest, match=f"not a whole export.*m1/{name}"):
        fleet.import_(export, paused=True)


def test_an_export_is_checked_against_its_hashes_unless_that_is_waived(local, fleet, tmp_path):
    original = fleet.create(Path(__file__).parent / "audit/pair", paused=True)
    export = original.export(tmp_path / "export")
    hashes = (export / "cluster.hashes").read_text()
    assert hashes.endswith(f"\n{original.digest()}\n")
    # A file whose name had no dot could be in the way of a machine's folder.
    assert all("." in each.name for each in export.iterdir() if each.is_file())
    (export / "notes").write_text("no part of it")
    assert fleet.import_(export, paused=True).digest() == original.digest()

    with open(export / "m0/disk", "r+b") as disk:
        disk.write(b"another disk")
    with pytest.raises(coppice.InvalidRequest, match="m0/disk has changed"):
        fleet.import_(export, paused=True)
    edited = fleet.import_(export, paused=True, unchecked=True).digest()
    assert edited != original.digest()
    (export / "cluster.hashes").write_text(hashes.splitlines(keepends=True)[0])
    with pytest.raises(coppice.InvalidRequest, match="hashes has changed"):
        fleet.import_(export, paused=True)
    (export / "cluster.hashes").unlink()
    with pytest.raises(coppice.InvalidRequest, match="hashes is missing.*--unchecked"):
        fleet.import_(export, paused=True)
    imported = local.json("import", export, "--paused", "--unchecked")["id"]
    assert fleet.get(imported).digest() == edited


def test_an_export_of_a_version_that_once_had_no_hashes_needs_none(fleet, tmp_path):
    original = fleet.create(Path(__file__).parent / "audit/pair", paused=True, machine_version=4)
    export = original.export(tmp_path / "export")
    (export / "cluster.hashes").unlink()
    assert fleet.import_(export, paused=True).digest() == original.digest()


def test_a_folder_of_other_things_is_not_even_sent(local):
    done = local.run("import", "/etc")
    assert done.returncode == 1 and "not a folder that `coppice export` wrote" in done.stderr


def test_endless_output(base):
    with pytest.raises(coppice.OutputLimit, match=r"\d"):
        base["m0"].exec(["yes"])
    eventually(lambda: not running(base["m0"], "yes"), "the command is killed")


def test_endless_output_that_nobody_reads_waits(fleet, base):
    with base["m0"].start(["yes"]):
        base.advance(5)
        written = base["m0"].exec("cat $(dirname $(grep -lx yes /proc/*/comm))/io").check().stdout
        assert int(written.split()[3]) < 64 << 20


def test_a_client_that_vanishes_in_mid_request(local, fleet, base, rng):
    script = f"""
import coppice, threading
base = coppice.connect({str(local.dir)!r}).get({base.id!r})
threading.Thread(target=base["m0"].exec, args=["sleep 1; touch /run/finished"]).start()
threading.Thread(target=base.export, args=[{str(local.dir / "export")!r}]).start()
print(flush=True)
while True:
    base.fork(7).prune()
"""
    for _ in range(10):
        with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as client:
            assert client.stdout and client.stdout.readline()
            time.sleep(rng.uniform(0, 0.2))
            client.kill()
        assert len(fleet.list()) % 7 == 1
    assert all(result.ok for result in base.exec("true"))
    eventually(lambda: not running(base["m0"], "sleep"), "the abandoned commands have ended")

    def nothing_is_held() -> bool:
        fleet.list().prune(missing_ok=True)
        return [(host.cluster_count, host.reserved_bytes) for host in fleet.hosts()] == [(0, 0)]

    eventually(nothing_is_held, "no memory is reserved")


def test_a_port_in_use(local, base, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        with pytest.raises(coppice.InvalidRequest, match=f"{port}.*in use"):
            with base["m0"].forward(80, local_port=port):
                pass


def test_a_forward_to_a_closed_port_hangs_up(base):
    with base["m0"].forward(9) as forward:
        with pytest.raises(ConnectionResetError):
            socket.create_connection(("127.0.0.1", forward.port)).recv(1)


def test_no_fleet(tmp_path):
    with pytest.raises(coppice.Unavailable, match="coppice up"):
        coppice.connect(tmp_path)


def test_a_client_with_no_certificate_is_turned_away(local):
    [address] = FleetFolder(local.dir).endpoints()
    trusting = grpc.ssl_channel_credentials((local.dir / "tls/client/ca.pem").read_bytes())
    for channel in (
        grpc.insecure_channel(address, CHANNEL_OPTIONS),
        grpc.secure_channel(address, trusting, CHANNEL_OPTIONS),
    ):
        with channel, pytest.raises(grpc.RpcError):
            channel.unary_unary("/coppice.v1.Coppice/List")(b"", timeout=10)


ENDS_EVERY_CALL_WITH_NO_STATUS = """
const [key, cert] = ["key.pem", "cert.pem"].map((name) => fs.readFileSync(name));
const server = http2.createSecureServer({ key, cert }).on("stream", (call) => {
  call.on("error", () => {});
  call.respond({ ":status": 200, "content-type": "application/grpc" }, { endStream: true });
  console.log("called");
});
server.listen(0, "127.0.0.1", () => console.log(`127.0.0.1:${server.address().port}`));
"""


def test_a_call_that_etcd_ends_with_no_status_is_tried_again(local, tmp_path):
    """The real one does that only now and then, as it stops."""
    said = tmp_path / "said"
    with ExitStack() as stack:

        def start(*command: object, **options: Any) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen(list(map(str, command)), **options))
            stack.callback(process.kill)
            return process

        output = stack.enter_context(open(said, "w"))
        keys = local.dir / "tls/etcd"
        start("node", "-e", ENDS_EVERY_CALL_WITH_NO_STATUS, cwd=keys, stdout=output)
        [etcd] = eventually(lambda: said.read_text().split(), "it listens")
        address = subprocess.check_output(BUILD / "test/free-address", text=True).strip()
        options = f"--dir={tmp_path}/host", f"--etcd={etcd}", f"--listen={address}", "--memory=1GiB"
        host = start(PROGRAM, "host", *options, env={**os.environ, "COPPICE_DIR": str(local.dir)})
        eventually(lambda: host.poll() or said.read_text().count("called") > 2, "it has tried")
        assert host.poll() is None


def test_requests_that_the_package_would_never_send(fleet, base):
    """Each is refused, and the host serves on."""
    target = api.Target(cluster=base.id, machine="m0")
    true = api.Task(command=api.Task.Command(argv=["true"]))
    for method, request in (
        ("Fork", api.ForkRequest(request_id="a", cluster=base.id, count=0)),
        ("Fork", api.ForkRequest(request_id="b" * 100_000, cluster=base.id, count=1)),
        ("Exec", api.ExecRequest(request_id="c", targets=[target])),
        ("Exec", api.ExecRequest(request_id="d", targets=[target], task=api.Task(command={}))),
        (
            "Start",
            api.StartRequest(request_id="e", target=target, task=api.Task(connect_port=2**20)),
        ),
        ("Start", api.StartRequest(request_id="f", task=true)),
        ("Send", api.SendRequest(request_id="g", target=target, task_id=2**63, stdin=b"x")),
        ("Receive", api.ReceiveRequest(target=target, task_id=2**63)),
        (
            "Advance",
            api.AdvanceRequest(request_id="h", clusters=[base.id], duration_ns=2**64 - 1),
        ),
    ):
        with pytest.raises((coppice.InvalidRequest, coppice.NotFound)):
            fleet._connection.call(method, request, object)
            pytest.fail(f"accepted {method} {request!r:.300}")
    assert fleet.list() == [base]


def test_an_advance_needs_no_request_id(fleet, base):
    base.pause()
    before = base.clock_ns()["m0"]
    request = api.AdvanceRequest(clusters=[base.id], duration_ns=10**9)
    fleet._connection.call("Advance", request, api.AdvanceReply)
    assert base.clock_ns()["m0"] >= before + 10**9


@pytest.mark.parametrize("path", ["../escaped", "/tmp/escaped", "link/escaped"])
def test_an_upload_cannot_leave_its_folder(fleet, tmp_path, path):
    requests = [
        api.CreateRequest(request_id=path, environment_folder="hostile"),
        api.CreateRequest(chunk=api.FileChunk(path="link", mode=0o120777, data=bytes(tmp_path))),
        api.CreateRequest(chunk=api.FileChunk(path=path, file_bytes=1, mode=0o644, data=b"x")),
    ]
    with pytest.raises((coppice.InvalidRequest, coppice.BadEnvironment)):
        fleet._connection.retry(lambda to: list(to.methods["Create"](iter(requests))), list)
    assert list(tmp_path.iterdir()) == []


def test_many_calls_of_an_unknown_method_at_once(local, base):
    folder = FleetFolder(local.dir)
    options = CHANNEL_OPTIONS[:1]  # No pings, since a late answer to one would end every call.
    with grpc.secure_channel(folder.endpoints()[0], folder.credentials(), options) as host:
        unknown: Any = host.unary_unary("/coppice.v1.Coppice/OfALaterRelease")
        for _ in range(100):
            calls = [unknown.future(b"", timeout=120) for _ in range(200)]
            assert {call.code() for call in calls} == {grpc.StatusCode.UNIMPLEMENTED}
    assert base["m0"].exec("hostname").stdout == "m0\n"
