"""Clients send a host of commit 2e434e9 no method that it lacks: several at once can crash it.

That is a race, so the host here is a stand-in, which lists what it is sent.
"""

import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from google.protobuf.message import Message

import coppice
from coppice.local import PROGRAM
from coppice.v1 import coppice_pb2 as api

ID = "0123456789abcdef"


class OldHost(grpc.GenericRpcHandler):
    """It has one stepped cluster, whose commands outlast their deadlines."""

    def __init__(self) -> None:
        self.unknown_methods: list[str] = []
        self.machine_versions: list[int] = []

    def service(self, call):
        method = call.method.rpartition("/")[2]
        cluster = api.Cluster(id=ID, machines=["m0"], clock=api.CLOCK_STEPPED)
        replies: dict[str, Message] = {
            "Hosts": api.HostsReply(hosts=[api.Host(machine_versions=self.machine_versions)]),
            "List": api.ListReply(clusters=[cluster]),
        }

        def answer(_, context) -> bytes:
            if method == "Exec":
                error = api.Error(reason=api.Error.DEADLINE_EXCEEDED, message="late")
                context.set_trailing_metadata([("coppice-error-bin", error.SerializeToString())])
                context.abort(grpc.StatusCode.DEADLINE_EXCEEDED, "late")
            return replies[method].SerializeToString()

        if method not in (*replies, "Exec"):
            return self.unknown_methods.append(method)
        return grpc.unary_unary_rpc_method_handler(answer)


@pytest.fixture
def host(local, tmp_path) -> Iterator[OldHost]:
    """Its clients' folder is `tmp_path`."""
    shutil.copytree(local.dir / "tls/client", tmp_path / "tls/client")
    key, chain = ((local.dir / f"tls/host/{name}.pem").read_bytes() for name in ("key", "cert"))
    server = grpc.server(ThreadPoolExecutor(4), [host := OldHost()])
    port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([(key, chain)]))
    (tmp_path / "endpoints").write_text(f"127.0.0.1:{port}\n")
    server.start()
    yield host
    server.stop(None)


def test_python_withholds_what_an_old_host_lacks(host, tmp_path):
    with coppice.connect(tmp_path) as fleet:
        cluster = fleet.get(ID)
        with pytest.raises(coppice.DeadlineExceeded):
            cluster["m0"].exec("true", deadline=100)
        with pytest.raises(coppice.InvalidRequest, match="too old for Move"):
            cluster.move("h1")
        assert host.unknown_methods == []

        host.machine_versions = [2, 3]
        with pytest.raises(coppice.Error, match="UNIMPLEMENTED"):
            cluster.move("h1")


def test_the_command_withholds_what_an_old_host_lacks(host, tmp_path):
    def complaint(*words: str) -> str:
        command = [str(PROGRAM), *words, f"--dir={tmp_path}", "--patience=120"]
        return subprocess.run(
            command, stdin=subprocess.DEVNULL, capture_output=True
        ).stderr.decode()

    assert "late" in complaint("exec", "--deadline=100", ID, "m0", "true")
    assert "too old" in complaint("move", ID, "h1")
    assert host.unknown_methods == []

    host.machine_versions = [2, 3]
    complaint("exec", "--deadline=100", ID, "m0", "true")
    assert host.unknown_methods == ["Cancel"]
