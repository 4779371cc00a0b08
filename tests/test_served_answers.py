"""What a served server sends reaches the guest with its meaning unchanged."""

import gzip
from collections.abc import Iterator

import pytest
from web_server import MODEL, Handler, WebServer, write_environment

import coppice


@pytest.fixture
def cluster(fleet, tmp_path) -> Iterator[coppice.Cluster]:
    with fleet.create(write_environment(tmp_path), "stepped") as cluster:
        yield cluster


def answer(call: Handler) -> None:
    if call.path == "/hints":
        call.wfile.write(b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n")
    if call.path == "/login":
        cookies = b"Set-Cookie: a=1\r\nSet-Cookie: b=2\r\n"
        call.wfile.write(b"HTTP/1.1 200 OK\r\n" + cookies + b"Content-Length: 0\r\n\r\n")
    elif call.path == "/v1":
        call.reply(status=307, location=f"http://{call.heard.headers['host']}/v1/")
    elif call.path == "/zipped":
        call.reply(gzip.compress(b"one") + gzip.compress(b"two") + b"\n", content_encoding="gzip")
    else:
        call.reply(call.path.encode())


@pytest.mark.parametrize(
    "command, output",
    [
        (f"curl -sSi {MODEL}/login | grep -ci ^set-cookie", "2\n"),
        (f"curl -sSL {MODEL}/v1", "/v1/"),
        (f"curl -sS --compressed {MODEL}/zipped", "onetwo"),
        (f"curl -sS {MODEL}/hints", "/hints"),
    ],
    ids=["cookies", "redirect", "gzip", "interim"],
)
def test_an_answer_keeps_its_meaning(cluster, command, output):
    with WebServer() as server, cluster.serve(MODEL, to=server.address):
        server.answer = answer
        assert cluster["m0"].exec(command).stdout == output


def test_a_block_serves_again_when_one_within_it_has_ended(cluster):
    with cluster.serve(MODEL, to=lambda _: coppice.Answer("outer")):
        with cluster.serve(MODEL, to=lambda _: coppice.Answer("inner")):
            assert cluster["m0"].exec(f"curl -sS {MODEL}").stdout == "inner"
            [fork] = cluster.fork(1)
            assert fork["m0"].exec(f"curl -sS {MODEL}").stdout == "inner"
        for _ in range(20):
            with cluster.serve(MODEL, to=lambda _: coppice.Answer("inner")):
                pass
        assert len(cluster._connection.servings) == 1
        with fork:
            for each in cluster, fork:
                assert each["m0"].exec(f"curl -sS {MODEL}").stdout == "outer"
    assert "neither allowed nor served" in cluster["m0"].exec(f"curl -sS {MODEL}").stdout
