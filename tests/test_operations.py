"""Metrics, health, reflection, logs, the doctor and completion, each with its real client."""

import importlib.util
import itertools
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import grpc
import pytest
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from outages import ETCD, free_address, kill, log_of, paused
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

TOP = Path(__file__).parents[1]
PROMETHEUS = TOP / "deploy/prometheus"


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    local = LocalFleet(memory="4GiB", threads=2)
    try:
        local.json("up", "--web", "--memory=4GiB", "--threads=2")
        yield local
    finally:
        local.__exit__()


def web_address(local: LocalFleet) -> str:
    return eventually(lambda: local.json("hosts", "--patience=2m")[0]["web_address"], "it serves")


def https(local: LocalFleet, path: str, role: str | None = "client") -> str:
    tls = ssl.create_default_context(cafile=local.dir / "tls/client/ca.pem")
    if role:
        tls.load_cert_chain(local.dir / f"tls/{role}/cert.pem", local.dir / f"tls/{role}/key.pem")
    return read(f"https://{web_address(local)}{path}", tls)


def read(url: str, tls: ssl.SSLContext | None = None) -> str:
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    with urllib.request.build_opener(*handlers).open(url) as reply:
        return reply.read().decode()


def metrics(local: LocalFleet) -> dict[str, float]:
    lines = [line.rsplit(" ", 1) for line in https(local, "/metrics").splitlines()]
    return {name: float(value) for name, value in lines if not name.startswith("#")}


def test_metrics_say_what_happened_and_pass_promtool(local, fleet):
    base = fleet.create("minimal", paused=True)
    before, log_start = metrics(local), len(log_of(local, "h0"))
    base.fork(3, paused=True)
    base.fork(2, paused=True)
    with pytest.raises(coppice.BudgetExceeded):
        base.fork(500, clock="live")

    def growth(name: str) -> float:
        return metrics(local)[name] - before[name]

    refusals = 'coppice_requests_total{method="Fork",result="BUDGET_EXCEEDED"}'
    forks = 'coppice_request_duration_seconds_count{method="Fork"}'
    # A client that had to retry has made more calls, and the log has those too.
    for name, result, least in (refusals, "BUDGET_EXCEEDED", 1), (forks, "OK", 2):
        counted = growth(name)
        log = log_of(local, "h0")[log_start:]
        assert counted == log.count(f'"method":"Fork","result":"{result}"') >= least
    assert growth("coppice_clusters") == 5
    assert before["coppice_memory_budget_bytes"] == 4 << 30
    assert before['coppice_fleet_hosts{state="serving"}'] == 1
    for text in https(local, "/metrics"), local.run("metrics").stdout:
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_the_alerts_are_sound_and_name_real_metrics(local, tmp_path):
    subprocess.run(["promtool", "check", "rules", PROMETHEUS / "alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", PROMETHEUS / "alerts_test.yml"], check=True)
    text = https(local, "/metrics")
    alerted_on = set(re.findall(r"coppice_\w+", (PROMETHEUS / "alerts.yml").read_text()))
    assert alerted_on <= set(re.findall(r"^coppice_\w+", text, re.M))
    with LocalFleet("1GiB", threads=1) as shared:  # Only a fleet with users has their metrics.
        quotas = "--clusters=1", "--cores=1", "--memory=1GiB"
        shared.json("user", "add", "ada", f"--out={tmp_path / 'ada'}", *quotas)
        text += shared.run("metrics").stdout
    documented = set(re.findall(r"`(coppice_\w+)", (TOP / "docs/operations.md").read_text()))
    assert documented == set(re.findall(r"^# TYPE (\w+)", text, re.M))


def test_prometheus_finds_and_scrapes_the_hosts(local, tmp_path):
    shutil.copy(PROMETHEUS / "alerts.yml", tmp_path)
    example = (PROMETHEUS / "prometheus.yml").read_text()
    example = example.replace("/etc/coppice", str(local.dir)).replace("15s", "2s")
    example = example.replace("a:7401/targets", f"{web_address(local)}/targets")
    (tmp_path / "prometheus.yml").write_text(example + "        refresh_interval: 2s\n")
    address = free_address()

    def budgets() -> Any:
        with suppress(OSError):
            answer = read(f"http://{address}/api/v1/query?query=coppice_memory_budget_bytes")
            return json.loads(answer)["data"]["result"]

    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    command = ["prometheus", *options, f"--web.listen-address={address}"]
    with subprocess.Popen(command, cwd=tmp_path) as server:
        try:
            [budget] = eventually(budgets, "Prometheus has a figure")
        finally:
            server.kill()
    assert (budget["metric"]["instance"], float(budget["value"][1])) == ("h0", 4 << 30)


@pytest.mark.parametrize("path", ["/", "/metrics", "/tree"])
def test_https_takes_the_certificates_that_the_api_does(local, path):
    assert https(local, path)
    for role in None, "etcd":
        with pytest.raises(OSError):
            https(local, path, role)
    with pytest.raises(OSError):
        read(f"http://{web_address(local)}{path}")


def test_silent_callers_are_dropped_to_make_room_for_a_scrape(local):
    machine, port = web_address(local).split(":")
    silent = [socket.create_connection((machine, int(port))) for _ in range(300)]
    assert "coppice_clusters" in metrics(local)
    assert silent[0].recv(1) == b""
    for each in silent:
        each.close()


def channel_to(local: LocalFleet, address: str = "", anonymous: bool = False) -> grpc.Channel:
    files = ["ca.pem"] if anonymous else ["ca.pem", "key.pem", "cert.pem"]
    tls = grpc.ssl_channel_credentials(
        *((local.dir / "tls/client" / f).read_bytes() for f in files)
    )
    address = address or (local.dir / "endpoints").read_text().strip()
    return grpc.secure_channel(address, tls, [("grpc.enable_http_proxy", 0)])


def standard_messages(proto: str, tmp_path: Path) -> Any:
    """Compiled from gRPC's own definition."""
    subprocess.run(["protoc", "-I/usr/share/grpc-proto", f"--python_out={tmp_path}", proto])
    path = tmp_path / proto.replace(".proto", "_pb2.py")
    spec = importlib.util.spec_from_file_location(path.stem, path)
    assert spec and spec.loader
    spec.loader.exec_module(module := importlib.util.module_from_spec(spec))
    return module


def test_health_follows_etcd(local, tmp_path):
    health = standard_messages("grpc/health/v1/health.proto", tmp_path)
    ask, answer = health.HealthCheckRequest, health.HealthCheckResponse
    coding = ask.SerializeToString, answer.FromString
    with channel_to(local) as channel, channel_to(local, anonymous=True) as stranger:
        check = channel.unary_unary("/grpc.health.v1.Health/Check", *coding)
        for service in "", "coppice.v1.Coppice":
            eventually(lambda: check(ask(service=service)).status == answer.SERVING, "it serves")
        with pytest.raises(grpc.RpcError, match="NOT_FOUND"):
            check(ask(service="other"))
        with pytest.raises(grpc.RpcError, match="UNAVAILABLE"):
            stranger.unary_unary("/grpc.health.v1.Health/Check", *coding)(ask())

        watch = channel.unary_stream("/grpc.health.v1.Health/Watch", *coding)
        news = (each.status for each in watch(ask(), timeout=3 * PATIENCE_S))
        assert answer.SERVING in news
        with paused(local, *ETCD):
            assert answer.NOT_SERVING in news
            eventually(lambda: metrics(local)["coppice_etcd_reachable"] == 0, "a scrape shows it")
        assert answer.SERVING in news


def test_reflection_is_enough_to_call_the_api(local, fleet, tmp_path):
    base = fleet.create("minimal", paused=True)
    reflection = standard_messages("grpc/reflection/v1alpha/reflection.proto", tmp_path)
    ask = reflection.ServerReflectionRequest
    with channel_to(local) as channel:
        reflect = channel.stream_stream(
            "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo",
            ask.SerializeToString,
            reflection.ServerReflectionResponse.FromString,
        )
        listed, missing = reflect(iter([ask(list_services=""), ask(file_by_filename="none")]))
        assert missing.error_response.error_code == grpc.StatusCode.NOT_FOUND.value[0]
        pool = descriptor_pool.DescriptorPool()
        names = [each.name for each in listed.list_services_response.service]
        for reply in reflect(ask(file_containing_symbol=name) for name in names):
            # Each file comes before those that it imports.
            for file in reversed(reply.file_descriptor_response.file_descriptor_proto):
                pool.Add(descriptor_pb2.FileDescriptorProto.FromString(file))

        method = pool.FindServiceByName("coppice.v1.Coppice").methods_by_name["List"]
        reply_type = message_factory.MessageFactory(pool).GetPrototype(method.output_type)
        call = channel.unary_unary("/coppice.v1.Coppice/List", None, reply_type.FromString)
        assert [each.id for each in call(b"").clusters] == [base.id]


def logged(local: LocalFleet, request_id: str, message: str = "answered") -> dict[str, Any]:
    def find() -> Any:
        text = log_of(local, "h0")
        # gRPC's library writes a plain line for a handshake that fails.
        lines = [json.loads(line) for line in re.findall(r"^(\{.*)\n", text, re.M)]
        mine = [line for line in lines if line.get("request_id") == request_id]
        return [line for line in mine if message in line["message"]]

    return eventually(find, f"{request_id!r} is logged")[-1]


def test_the_log_is_json_with_request_ids(local, fleet):
    base = fleet.create("minimal", paused=True)
    awkward = 'say "when"\n{"level":"error"}'
    base.fork(1, paused=True, request_id=awkward)
    line = logged(local, awkward)
    assert (line["level"], line["host"], line["cluster"]) == ("info", "h0", base.id)
    assert (line["method"], line["result"]) == ("Fork", "OK") and line["seconds"] > 0
    assert re.fullmatch(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z", line["time"])

    with pytest.raises(coppice.BudgetExceeded):
        base.fork(500, clock="live", request_id="too-many")
    line = logged(local, "too-many")
    assert line["result"] == "BUDGET_EXCEEDED" and line["error"]


def test_a_forwarded_request_is_logged_twice_and_counted_once():
    with LocalFleet("2GiB", hosts=2, threads=1) as local, local.connect() as fleet:
        base = fleet.create("minimal", paused=True)
        attempts = itertools.count()

        def forks_timed() -> int:
            return sum(each["count"] for host in local.json("hosts") for each in host["fork_times"])

        def fork_through_the_other() -> bool:
            request_id = f"relayed-{next(attempts)}"
            owner = fleet.get(base.id).host
            [other] = [each for each in fleet.hosts() if each.name != owner]
            request = api.ForkRequest(request_id=request_id, cluster=base.id, count=1)
            request.settings.paused = True
            before = forks_timed()
            with channel_to(local, other.address) as channel:
                channel.unary_unary("/coppice.v1.Coppice/Fork")(request.SerializeToString())
            counted = forks_timed() - before
            text = log_of(local, "h0") + log_of(local, "h1")
            # A slow fork also logs its steps under that id.
            lines = map(json.loads, re.findall(f'.*"answered".*"{request_id}","method".*}}', text))
            forwarded = {line["host"]: line["forwarded"] for line in lines}
            return counted == 1 and forwarded == {other.name: False, owner: True}

        def attempt() -> bool:
            """On a busy machine a host may be cut off, and the cluster moved, in the middle."""
            with suppress(grpc.RpcError, coppice.Error):
                return fork_through_the_other()
            return False

        eventually(attempt, "both have logged it, and one has counted it")


def doctor(local: LocalFleet, *options: str, **env: str) -> dict[str, str]:
    """What it finds amiss, by check."""
    done = local.run("doctor", "--json", *options, env=env)
    amiss = [each for each in json.loads(done.stdout) if each["grade"] != "ok"]
    assert done.returncode == any(each["grade"] == "problem" for each in amiss)
    assert all(each["remedy"] for each in amiss)
    found: dict[str, str] = {}
    for each in amiss:
        found[each["check"]] = f"{found.get(each['check'], '')}{each['seen']} {each['remedy']}\n"
    return found


def test_the_doctor_tells_one_trouble_from_another(local, tmp_path):
    ours = {"fleet", "credentials", "endpoints", "etcd", "hosts", "clusters", "programs", "images"}
    eventually(lambda: not ours & doctor(local).keys(), "it finds nothing amiss")
    assert "coppice up" in doctor(local, f"--dir={tmp_path}")["fleet"]
    assert "etcd is missing" in doctor(local, COPPICE_ETCD=f"{tmp_path}/etcd")["programs"]
    assert "COPPICE_CACHE" in doctor(local, COPPICE_CACHE="/dev/null/cache")["cache"]

    other = tmp_path / "other"
    address = (local.dir / "endpoints").read_text().strip()
    local.json("init-fleet", f"--dir={other}", f"--hosts={address}")
    (other / "etcd-endpoints").unlink()
    (other / "tls/client/key.pem").chmod(0o644)
    found = doctor(local, f"--dir={other}", "--patience=2m")
    assert "another fleet's credentials" in found["endpoints"]
    assert "chmod 600" in found["credentials"]

    with paused(local, "h0"):
        assert "frozen" in doctor(local, "--patience=1")["endpoints"]

    host = eventually(lambda: local.json("hosts", "--patience=2m")[0], "it answers")
    os.kill(host["engine_pid"], signal.SIGKILL)
    eventually(lambda: "engine has died" in doctor(local).get("hosts", ""), "it sees the crash")

    kill(local, "h0", local.json("status")["etcd"][0]["name"])

    def sees_both() -> bool:
        found = doctor(local, "--patience=1")
        return "Nothing listens" in found["endpoints"] and "does not answer" in found["etcd"]

    eventually(sees_both, "it sees that both are down")
    local.up()
