"""A guest calls an HTTPS address, this process answers, and siblings stay identical."""

import asyncio
import gzip
import hashlib
import itertools
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from waiting import PATIENCE_S, eventually
from web_server import MODEL, Handler, WebServer, write_environment

import coppice
from coppice import Answer
from coppice.adapters import failures

KEY = "sk-" + "7f3a9c" * 6
ASK = f"curl -sS {MODEL}/v1/ask"
NOBODY = "http://127.0.0.1:1"  # A port that is merely free could go to another process.
STATUS = "curl -sS -o /dev/null -w %{http_code} "


@pytest.fixture
def parent(fleet, tmp_path) -> coppice.Cluster:
    return fleet.create(write_environment(tmp_path / "calling"), "stepped")


def echo(request: coppice.Request) -> Answer:
    return Answer(request.path)


def in_background(cluster: coppice.Cluster, command: str) -> None:
    cluster["m0"].exec(f"(sleep 1; {command}) >/run/heard 2>&1 &").check()


def await_request(cluster: coppice.Cluster) -> None:
    eventually(lambda: "waiting" in [e.outcome for e in cluster.requests()], "it has asked")


def test_siblings_are_identical_however_slowly_and_in_whatever_order_they_are_answered(parent, rng):
    def answer(call):
        time.sleep(rng.uniform(0, 0.3) + (1.1 if len(server.heard) == 1 else 0))  # A later Date.
        call.reply(call.path.encode())

    group = parent.fork(4)
    with WebServer(answer) as server, group.serve(MODEL, server.address):
        results = group.exec(f"curl -sS -m 0.9 -Z --parallel-immediate '{MODEL}/[1-6]'", "m1")
    assert {result.check().stdout for result in results} == {results[0].stdout}
    assert sorted(results[0].stdout.split("/")[1:]) == list("123456")
    assert len(server.heard) == 4 * 6
    assert len(set(group.digests())) == 1


def test_each_sibling_gets_its_own_sample_and_the_requests_are_listed(parent):
    group = parent.fork(3)
    with group.serve(MODEL, lambda request: Answer(request.cluster + request.body.decode(), 201)):
        results = group.exec(f"{ASK} -d :hello", "m0")
    assert [result.stdout for result in results] == [f"{each.id}:hello" for each in group]
    [listed] = group[0].requests()
    assert (listed.method, listed.url, listed.status) == ("POST", f"{MODEL}/v1/ask", 201)
    assert (listed.outcome, listed.request_bytes) == ("served", 6)
    assert parent.requests() == []


def test_a_live_clock_stands_still_while_it_waits_and_costs_no_cpu_time(parent):
    [live] = parent.fork(1, clock="live")
    seen = []

    def answer(request):
        for _ in range(2):
            time.sleep(2)
            status = live.status()
            seen.append((live.clock_ns()["m0"], status.activity.account.cpu_seconds))
        return Answer("late")

    with live.serve(MODEL, answer):
        assert live["m0"].exec(f"{ASK} -m 1", timeout=2).check().stdout == "late"
        began_ns, began = live.clock_ns()["m0"], time.monotonic()
        time.sleep(0.5)
        # It does not race to make the time up.
        assert (live.clock_ns()["m0"] - began_ns) / 1e9 < time.monotonic() - began + 1
    (clock_ns, cpu_s), (later_clock_ns, later_cpu_s) = seen
    assert later_clock_ns == clock_ns and later_cpu_s - cpu_s < 0.02
    assert live.requests()[0].waited >= 4


def files_with(text: str, folder: Path) -> list[str]:
    """A running fleet may delete a file in the middle of the search."""
    words, env = ["grep", "-rlaF", text, str(folder)], {**os.environ, "LC_ALL": "C"}
    found = subprocess.run(words, env=env, capture_output=True, text=True)
    assert all("No such file" in line for line in found.stderr.splitlines()), found.stderr
    return found.stdout.splitlines()


def test_a_key_reaches_the_server_and_neither_the_guest_nor_the_fleet(parent, local, tmp_path):
    def answer(call):
        told = json.dumps(call.heard.headers).encode()
        call.reply(gzip.compress(told), content_encoding="gzip", x_seen=KEY)

    with WebServer(answer) as server:
        with parent.serve(MODEL, server.address, headers={"Authorization": f"Bearer {KEY}\n"}):
            told = parent["m0"].exec(f"{ASK} -i -H 'authorization: dummy' -r 0-9").check().stdout
    assert server.heard[0].headers["authorization"] == f"Bearer {KEY}"
    assert "range" not in server.heard[0].headers
    assert "x-seen: ****" in told and '"authorization": "****' in told and KEY not in told
    # What the guest was told is in etcd as it is, so the key would be found there too.
    assert files_with("x-seen: ***", local.dir) and not files_with(KEY, local.dir)


def test_a_streamed_reply_arrives_whole(parent):
    events = [b"data: %d\n\n" % n for n in range(20)]

    def answer(call):
        call.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n")
        call.wfile.write(b"Transfer-Encoding: chunked\r\n\r\n")
        for event in events + [b""]:
            time.sleep(0.02)
            call.wfile.write(b"%x\r\n%s\r\n" % (len(event), event))

    with WebServer(answer) as server, parent.serve(MODEL, server.address):
        result = parent["m0"].exec(ASK + " -N -w %{content_type}").check()
    assert result.stdout == b"".join(events).decode() + "text/event-stream"


def test_large_bodies_pass_both_ways_and_larger_ones_are_refused(parent, rng):
    body = rng.randbytes(32 << 20)
    heard = []

    def answer(request):
        heard.append(hashlib.sha256(request.body).hexdigest())
        return Answer(body)

    with parent.serve(MODEL, answer):
        script = f"{ASK} -o /tmp/got; {ASK} -T - -o /dev/null </tmp/got; sha256sum </tmp/got"
        digest = parent["m0"].exec(script).check().stdout.split()[0]
        assert digest == heard[1] == hashlib.sha256(body).hexdigest()
        refusal = parent["m0"].exec(f"echo >>/tmp/got; {ASK} -T /tmp/got").stdout
        assert "32 MiB" in refusal and len(heard) == 2
    with WebServer(lambda call: call.reply(body + b"!")) as server:
        with parent.serve(MODEL, server.address):
            assert "32 MiB" in parent["m0"].exec(ASK).stdout


def test_more_requests_at_once_than_the_host_takes_wait_their_turn(parent):
    with parent.serve("http://model.test", echo):
        command = "curl -sS -Z --parallel-immediate --parallel-max 100 'http://model.test/[1-100]'"
        heard = parent["m0"].exec(command).check().stdout
    assert sorted(map(int, heard.split("/")[1:])) == list(range(1, 101))


def test_what_nobody_serves_is_refused_and_local_names_do_not_exist(parent):
    with parent.serve(MODEL, echo):
        assert "other.test" in parent["m0"].exec("curl -sS https://other.test").stdout
        assert parent["m0"].exec(STATUS + "http://model.test").stdout == "403"
        assert parent["m0"].exec(STATUS + "https://MODEL.test.:443/a").stdout == "200"
        assert parent["m0"].exec("getent hosts redis db.local").stdout == ""
    assert parent["m0"].exec(STATUS + MODEL).stdout == "403"
    assert [e.outcome for e in parent.requests()] == ["refused", "refused", "served", "refused"]


def test_forks_are_served_until_the_block_ends(parent):
    parent["m0"].exec(f"({ASK}; echo >/run/asked) >/run/heard 2>&1 &").check()
    with parent.serve(MODEL, lambda request: Answer(request.cluster)):
        live, [paused] = parent.fork(2, clock="live"), parent.fork(1, True, "live")
        heard = live.exec("until test -s /run/asked; do sleep 0.1; done; cat /run/heard", "m0")
        assert [each.stdout for each in heard] == [each.id for each in live]
        assert paused.paused and not live[0].paused
        [grandchild] = live[0].fork(1, clock="stepped")
        live.prune()
        assert grandchild["m0"].exec(ASK).stdout == grandchild.id
    for cluster in grandchild, *grandchild.fork(1):
        assert cluster["m0"].exec(STATUS + MODEL).stdout == "403"


def test_the_gateway_outlives_nonsense(parent):
    script = r"""
      say() { exec 3<>/dev/tcp/model.test/$1; printf "$2" >&3; head -c 12 <&3; echo; }
      say 80 'SSH-2.0-OpenSSH\r\n\r\n'
      say 80 'GET / HTTP/1.1\r\n\r\n'
      say 80 'GET / HTTP/1.1\r\nHost: a b\r\n\r\n'
      say 80 'GET / HTTP/1.1\r\nHost: model.test:81\r\n\r\n'
      say 80 'CONNECT model.test:443 HTTP/1.1\r\nHost: model.test\r\n\r\n'
      say 80 "GET / HTTP/1.1\r\nHost: model.test\r\nA: $(printf %070000d 0)\r\n\r\n"
      say 443 'GET / HTTP/1.1\r\n\r\n' >/dev/null 2>&1
      head -c 600 /dev/urandom >/dev/udp/model.test/53
      say 80 'GET /\303\251 HTTP/1.0\r\nHost: model.test\r\n\r\n'"""
    with parent.serve("http://model.test", echo):
        lines = parent["m0"].exec(["bash", "-c", script]).stdout.splitlines()
    assert [line[-3:] for line in lines] == ["400"] * 5 + ["431", "200"]
    assert parent.requests()[-1].url == "http://model.test/%C3%A9"


def test_the_gateway_is_hidden_from_lists_and_faults_and_outlasts_a_reboot(parent):
    assert [machine.name for machine in parent] == ["m0", "m1"]
    assert len(parent.exec("true")) == len(parent.status().states) == len(parent.links()) == 2
    parent.partition("m0")
    parent["m0"].reboot()
    [reseeded] = parent.fork(1, reseed=True)
    with reseeded.serve(MODEL, echo):
        assert reseeded["m0"].exec(ASK).check().stdout == "/v1/ask"


def test_an_export_keeps_an_open_request(parent, fleet, tmp_path, long):
    if not long:
        pytest.skip("it writes and reads gigabytes")
    in_background(parent, ASK)
    parent.advance(1.02)
    copy = fleet.import_(parent.export(tmp_path / "export"), "stepped")
    assert [machine.name for machine in copy] == ["m0", "m1"]
    with copy.serve(MODEL, echo):
        copy.advance(1)
    assert copy["m0"].read("/run/heard") == b"/v1/ask"


def test_a_spare_machine_takes_its_place_before_the_gateway(fleet, tmp_path):
    cluster = fleet.create(write_environment(tmp_path / "calling"), "stepped", spare="judge")
    assert [machine.name for machine in cluster] == ["m0", "m1", "judge"]
    cluster["judge"].reboot()
    with cluster.serve(MODEL, echo):
        results = cluster.exec(f"ping -c1 172.16.0.12 >/dev/null && {ASK}")
    assert [result.check().stdout for result in results] == ["/v1/ask"] * 3


def test_a_reimaged_machine_finds_and_trusts_the_gateway(parent):
    parent["m1"].reimage()
    with parent.serve(MODEL, echo):
        result = parent["m1"].exec(ASK)
    assert result.stdout == "/v1/ask", result.stderr

    # That happens once for each disk, so a reboot mends no fault.
    parent["m1"].exec(": >/etc/resolv.conf; sync").check()
    parent["m1"].reboot()
    assert parent["m1"].read("/etc/resolv.conf") == b""


def test_a_machine_that_started_off_finds_and_trusts_the_gateway(fleet, tmp_path):
    environment = write_environment(tmp_path / "calling", rest="[machine.m0]\noff = true")
    cluster = fleet.create(environment, "stepped")
    cluster["m0"].reboot()
    with cluster.serve(MODEL, echo):
        assert [each.check().stdout for each in cluster.exec(ASK)] == ["/v1/ask"] * 2


def test_a_fork_in_mid_call_asks_once_for_each_child(parent):
    forked = []
    samples = itertools.count()

    def fork_first(request):
        forked.append(parent.fork(2))
        return Answer("parent's")

    in_background(parent, ASK)
    with parent.serve(MODEL, fork_first):
        parent.advance(2)
    [children] = forked
    with children.serve(MODEL, lambda request: Answer(str(next(samples)))):
        children.advance(1)
    assert sorted(result.stdout for result in children.read("/run/heard", "m0")) == ["0", "1"]
    assert parent["m0"].read("/run/heard") == b"parent's"


def test_a_stepped_cluster_is_not_answered_until_its_clock_must_go_on(parent):
    """Otherwise its digest would depend on whether the answer had come yet."""
    in_background(parent, ASK)
    scout, late = parent.fork(2)
    with scout.serve(MODEL, echo):
        scout.advance(2)
    with late.serve(MODEL, echo):
        late.advance((scout.requests()[0].instant_ns - late.clock_ns()["m0"]) / 1e9)
        assert late.clock_ns()["m0"] == scout.requests()[0].instant_ns
        time.sleep(0.5)
        assert late.requests() == []
        late.advance((scout.clock_ns()["m0"] - late.clock_ns()["m0"]) / 1e9)
    assert late.digest() == scout.digest()


@pytest.mark.parametrize("how", ["down", "busy", "proxy", "cut short", "slow", "raises"])
def test_a_server_that_fails_gives_the_command_no_exit_code(parent, how):
    def broken(request):
        raise ValueError(KEY)

    answers = {
        "busy": lambda call: call.reply(status=429),
        "proxy": lambda call: call.reply(status=504),
        "cut short": lambda call: call.reply(b"half", length=8),
        "slow": lambda call: time.sleep(2),
    }
    with WebServer(answers.get(how, Handler.reply)) as server, pytest.raises(
        coppice.OutsideUnavailable
    ) as raised:
        to = {"down": NOBODY, "raises": broken}.get(how, server.address)
        with parent.serve(MODEL, to, patience=0.3, timeout=0.5):
            with pytest.raises(coppice.OutsideUnavailable, match="v1/ask"):
                parent["m0"].exec(f"{ASK} -d once || true")
            parent["m0"].exec("true").check()
    assert raised.value.clusters == [parent.id]
    [listed] = parent.requests()
    assert listed.outcome == "failed" and KEY not in listed.reason
    if how in ("proxy", "cut short", "slow"):
        assert len(server.heard) == 1  # It may have acted on that.


def test_a_busy_server_is_asked_again_and_its_other_errors_are_answers(parent):
    statuses = iter([503, 429, 500])
    with WebServer(lambda call: call.reply(status=next(statuses))) as server:
        with parent.serve(MODEL, server.address):
            assert parent["m0"].exec(STATUS + MODEL).stdout == "500"


@pytest.mark.parametrize("how", ["busy", "proxy", "cut short"])
def test_a_guest_cannot_fake_an_outage_of_a_server_that_may_be_asked_twice(parent, how):
    def fail(call: Handler) -> None:
        call.reply(b"half", {"busy": 429, "proxy": 502}.get(how, 200), 8 if "cut" in how else None)

    with WebServer(lambda call: fail(call) if call.path == "/bad" else call.reply()) as server:
        with pytest.raises(coppice.OutsideUnavailable):
            with parent.serve(MODEL, server.address, patience=0.2, repeatable=True) as serving:
                said = parent["m0"].exec(f"{STATUS} {MODEL}/good; {STATUS} {MODEL}/bad").stdout
                assert said == ("200429" if how == "busy" else "200502") and not serving.failures
                server.answer = fail
                with pytest.raises(coppice.OutsideUnavailable):
                    parent["m0"].exec(f"{STATUS} {MODEL}/bad")
    assert [each.outcome for each in parent.requests()] == ["served", "served", "failed"]


@pytest.mark.xfail(strict=True, raises=coppice.OutsideUnavailable, reason="it has no control")
def test_a_policy_cannot_void_its_episode_through_a_server_that_is_asked_once(parent):
    with WebServer(lambda call: call.reply(status=502 if call.path == "/bad" else 200)) as server:
        with parent.serve(MODEL, server.address, patience=0.2):
            said = parent["m0"].exec(f"{STATUS} -d a {MODEL}/good; {STATUS} -d a {MODEL}/bad")
    assert said.stdout == "200502"


@pytest.mark.parametrize(
    "method, outcome, status, starved_s",
    [("POST", "waiting", 0, 0), ("GET", "fetched", 502, 0), ("GET", "fetched", 200, 30)],
)
def test_an_adapter_counts_only_a_slow_download_as_time_that_the_fleet_lost(
    method, outcome, status, starved_s
):
    """Otherwise an agent could void its episode by keeping its model busy until time is up."""
    cluster = mock.Mock(id="a", clock="live")
    cluster.status().moment.seconds = cluster.status().activity.account.cpu_seconds = 1
    with mock.patch.object(failures, "Lapses") as lapses, mock.patch.object(
        failures, "time"
    ) as clock:
        attempt = failures.Attempt(cluster)
        [take_reading] = lapses.call_args.args
        for wall_s in range(0, 40, 10):
            clock.monotonic.return_value = wall_s
            request = {"method": method, "outcome": outcome, "status": status, "waited": wall_s}
            cluster.requests.return_value = [mock.Mock(instant_ns=5, **request)] * 2
            take_reading()
    assert attempt.lost_time().starved_s == starved_s


def test_a_failure_in_the_background_is_told_by_the_next_command_of_each_fork(parent):
    in_background(parent, ASK)
    with pytest.raises(coppice.OutsideUnavailable):
        with parent.serve(MODEL, NOBODY, patience=0):
            parent.advance(2)
    for cluster in [*parent.fork(1), parent]:
        with pytest.raises(coppice.OutsideUnavailable):
            cluster["m1"].exec("true")
        cluster["m1"].exec("true").check()


def test_the_command_serves_and_the_clock_waits_for_another_once_it_is_killed(
    parent, local, tmp_path
):
    released = threading.Event()

    def answer(call):
        if call.path == "/slow":
            released.wait(PATIENCE_S)
        call.reply(b"first")

    (tmp_path / "keys").write_text(f"x-api-key: {KEY}\r\n")
    with WebServer(answer) as server, ThreadPoolExecutor() as threads:
        words = ["serve", parent.id[:6], MODEL, "--to", server.address]
        command = subprocess.Popen(
            [local.program, *words, "--header", f"@{tmp_path}/keys"],
            env={**os.environ, "COPPICE_DIR": str(local.dir)},
            stdout=subprocess.PIPE,
        )
        try:
            assert command.stdout and b"leads to" in command.stdout.readline()
            assert parent["m0"].exec(ASK).stdout == "first"
            assert server.heard[0].headers["x-api-key"] == KEY
            asking = threads.submit(parent["m0"].exec, f"curl -sS -m 1 {MODEL}/slow")
            eventually(lambda: len(server.heard) == 2, "the guest has asked again")
        finally:
            command.send_signal(signal.SIGKILL)
            command.communicate()
            released.set()
        await_request(parent)
        why = f"for the process that serves {MODEL}"
        try:
            for word in "status", "doctor":
                eventually(lambda: why in local.run(word).stdout, f"`{word}` says why it waits")
        except BaseException:
            parent.prune()  # Or the command would wait for ever.
            raise
        with parent.serve(MODEL, echo):
            assert asking.result().check().stdout == "/slow"
    assert [each["outcome"] for each in local.json("requests", parent.id)] == ["served"] * 2


def test_asyncio_serves_more_siblings_at_once_than_its_loop_has_threads(parent, local):
    everyone = threading.Barrier(6)

    def meet(call):
        everyone.wait(PATIENCE_S)
        call.reply(b"met")

    async def own(request):
        return Answer("awaited")

    async def main():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(2))
        async with coppice.aio.connect(local.dir) as fleet:
            group = await (await fleet.get(parent.id)).fork(6)
            async with group.serve(MODEL, server.address), group.serve("https://own.test", own):
                return await group.exec(f"{ASK}; curl -sS https://own.test", "m0")

    with WebServer(meet) as server:
        assert [result.stdout for result in asyncio.run(main())] == ["metawaited"] * 6


@pytest.mark.parametrize(
    "origin, to, advice",
    [
        ("model.test", "http://127.0.0.1:1", "begins with https://"),
        ("https://model.test/v1", "http://127.0.0.1:1", "no path"),
        ("http://model.test:8000", "http://127.0.0.1:1", "only 80"),
        ("https://model", "http://127.0.0.1:1", "cannot find that name"),
        (MODEL, "127.0.0.1:1", "such as http://"),
        (MODEL, "http://127.0.0.1:1/v1", "own path"),
    ],
)
def test_a_wrong_address_is_refused_with_advice(parent, origin, to, advice):
    with pytest.raises(coppice.InvalidRequest, match=advice), parent.serve(origin, to):
        pass


def test_a_cluster_without_a_gateway_says_how_to_get_one(base):
    with pytest.raises(coppice.InvalidRequest, match=r"\[outside\]"), base.serve(MODEL, echo):
        pass


def test_a_bundled_riscv64_base_gets_a_gateway(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text('base = "minimal"\n[outside]\n')
    cluster = fleet.create(str(tmp_path), "stepped")
    with cluster.serve(MODEL, echo):
        fetch = f"/usr/lib/apt/apt-helper -qq download-file {MODEL}/page /tmp/page; cat /tmp/page"
        assert cluster["m4"].exec(fetch).check().stdout == "/page"
