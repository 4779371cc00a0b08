"""`coppice mcp`, used through the official SDK's client."""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from lock_task import LOCK
from waiting import eventually

import coppice
from coppice import rl
from coppice.lease import Lease
from coppice.local import PROGRAM, LocalFleet
from coppice.mcp.tools import FleetTools

TESTS = Path(__file__).parent


class Client:
    def __init__(self, node: subprocess.Popen[str]) -> None:
        self._node = node

    def ask(self, *request: object) -> Any:
        assert self._node.stdout
        print(json.dumps(request), file=self._node.stdin, flush=True)
        return json.loads(self._node.stdout.readline())

    def call(self, tool: str, **arguments: object) -> Any:
        result = self.ask("call", tool, arguments)
        assert not result.get("isError"), result
        return result.get("structuredContent", result["content"][0]["text"])

    def fail(self, tool: str, **arguments: object) -> str:
        result = self.ask("call", tool, arguments)
        assert result["isError"]
        return result["content"][0]["text"]


@contextmanager
def connect(local: LocalFleet, *options: str) -> Iterator[Client]:
    sdk = subprocess.check_output([TESTS.parent / "scripts/fetch-mcp-sdk"], text=True).strip()
    command = ["node", TESTS / "mcp_client.cjs", PROGRAM, "mcp", "--dir", local.dir, *options]
    env, pipe = {**os.environ, "NODE_PATH": sdk}, subprocess.PIPE
    with subprocess.Popen(
        list(map(str, command)), stdin=pipe, stdout=pipe, env=env, text=True
    ) as node:
        yield Client(node)
    assert node.returncode == 0


def test_a_model_forks_and_uses_clusters(local, fleet):
    stranger = fleet.create("minimal", paused=True)
    # The SDK kills a server that takes seconds to tidy up. The time to live then does it instead.
    with connect(local, "--ttl=60", "--patience=120") as client:
        assert client.ask("about")["name"] == "coppice"
        assert client.ask("ping") == {}
        tools = {tool["name"]: tool for tool in client.ask("list")["tools"]}
        assert all(tool["description"] for tool in tools.values())
        assert tools["exec"]["inputSchema"]["required"] == ["cluster", "machine", "command"]

        base = client.call("create", environment="minimal")["cluster"]
        client.call("exec", cluster=base, machine="m1", command="install -m600 -o5 /dev/null /note")
        client.call("write_file", cluster=base, machine="m1", path="/note", text="héllo")
        assert fleet.get(base)["m1"].exec("stat -c %a:%u /note").stdout == "600:5\n"
        copies = client.call("fork", cluster=base, n=3)["clusters"]
        same = [["exec", {"cluster": id, "machine": "m1", "command": "date +%N"}] for id in copies]
        first, *rest = client.ask("together", *same)
        assert rest == [first, first] and first["structuredContent"]["exit_code"] == 0
        assert len(set(client.call("digest", clusters=copies).values())) == 1

        m1 = {"cluster": copies[0], "machine": "m1"}
        assert client.call("read_file", **m1, path="/note") == "héllo"
        assert client.call("exec", **m1, command="sleep 9", timeout=0.5)["timed_out"]
        assert client.call("exec", **m1, command="id -un", user="nobody")["stdout"] == "nobody\n"
        flood = client.call("exec", **m1, command="[[ -e /note ]] && echo first; yes")
        assert flood["stdout"].startswith("first\ny\n") and flood["killed_for_its_output"]
        client.call("advance", cluster=copies[0], seconds=1)
        for state in "cut", "slow", "lossy":
            client.call("set_link", **m1, state=state)
            assert fleet.get(copies[0]).faults()
            client.call("set_link", **m1, state="healthy")
            assert not fleet.get(copies[0]).faults()
        client.call("power", **m1, action="off")
        assert "powered off" in client.fail("exec", **m1, command="true")

        assert "It has m0, m1" in client.fail("exec", cluster=base, machine="m7", command="true")
        assert "give machine and command" in client.fail("exec", cluster=base)
        assert "n must fit" in client.fail("fork", cluster=base, n="3")
        assert "no argument 'count'" in client.fail("fork", cluster=base, count=3)
        assert "not made by you" in client.fail("prune", clusters=[base, stranger.id])
        assert client.ask("call", "frok", {})["refused"] == -32602

        client.call("protect", cluster=copies[2])
        assert client.call("prune", clusters=[base]) == {"pruned": [base]}
        assert len(client.call("list_clusters")["clusters"]) == 4
    left = {stranger.id, copies[2]}
    eventually(lambda: {each.id for each in fleet.list()} == left, "the rest are pruned")


def test_a_model_tries_a_repair_in_a_fork(local, fleet):
    with connect(local, "--patience=120") as client:
        assert set(client.call("list_tasks")) == set(rl.TASKS)
        broken = client.call("start_task", task="disk-full")["cluster"]
        [copy] = client.call("fork", cluster=broken)["clusters"]
        client.call("exec", cluster=copy, machine="m4", command="systemctl restart orders")
        assert [client.call("score", cluster=id)["reward"] for id in (broken, copy)] == [0, 1]


def test_a_link_that_is_healthy_again_is_so_for_the_judge(local, fleet):
    with connect(local, "--patience=120") as client:
        m4 = {"cluster": client.call("start_task", task="disk-full")["cluster"], "machine": "m4"}
        client.call("exec", **m4, command="systemctl restart orders")
        for state in "cut", "slow", "lossy":
            client.call("set_link", **m4, state=state)
            client.call("set_link", **m4, state="healthy")
            assert not fleet.get(m4["cluster"]).faults()
        assert client.call("score", cluster=m4["cluster"])["reward"] == 1


def test_on_an_old_machine_version_a_heal_spares_only_a_partitioned_judge(fleet, monkeypatch):
    monkeypatch.setattr(coppice.Cluster, "machine_version", 4)
    with Lease(fleet) as lease, rl.start(fleet, LOCK) as start:
        cluster, tools = fleet.get(start.id), FleetTools(lease)
        tools.set_link(start.id, "m4", "cut")
        tools.set_link(start.id, "m4", "healthy")
        assert not cluster.faults()
        cluster[rl.JUDGE].exec("rm /run/judge-is-filtered").check()
        cluster.partition(rl.JUDGE)
        partitioned = cluster.faults()
        tools.set_link(start.id, "m4", "healthy")
        assert cluster.faults() == partitioned


def test_a_model_under_test_may_be_offered_looks(local, fleet):
    with connect(local, "--task=disk-full", "--looks", "--patience=120") as client:
        assert client.call("look", machine="m4", command="touch /run/a && echo made") == "made"
        assert client.call("act", action="m4: test -e /run/a") == "[exit 1]"


def test_a_model_under_test_gets_one_try(local, fleet):
    with connect(local, "--task=disk-full", "--patience=120") as client:
        assert [tool["name"] for tool in client.ask("list")["tools"]] == [
            "incident",
            "act",
            "submit",
        ]
        assert "disk is full" in client.call("incident")
        assert "100%" in client.call("act", action="m4: df /")
        assert client.call("submit")["reward"] == 0
        assert "turn is over" in client.fail("act", action="m4: systemctl restart orders")


@pytest.mark.parametrize(
    "words, passed_on",
    [("mcp", []), ("mcp --patience=3", ["--patience=3"]), ("--patience=3 mcp", ["--patience=3"])],
)
def test_the_server_keeps_its_own_patience_unless_one_is_given(local, words, passed_on):
    command, pipe = [PROGRAM, *words.split(), "--dir", local.dir], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as server:
        print('{"id": 1, "method": "ping"}', file=server.stdin, flush=True)
        assert server.stdout and server.stdout.readline()
        given = Path(f"/proc/{server.pid}/cmdline").read_text().split("\0")
    assert [each for each in given if "--patience" in each] == passed_on


def test_nonsense_is_refused_and_the_server_carries_on(local):
    lines = ["{", "[]", '{"id": 1, "method": "prompts/list"}', '{"method": "notifications/x"}']
    done = local.run("mcp", stdin="\n".join([*lines, '{"id": 2, "method": "ping"}']))
    *refusals, pong = map(json.loads, done.stdout.splitlines())
    assert [each["error"]["code"] for each in refusals] == [-32700, -32600, -32601]
    assert (pong, done.returncode) == ({"jsonrpc": "2.0", "id": 2, "result": {}}, 0)
    assert "Choose from bad-deploy" in local.run("mcp", "--task=typo").stderr


def test_a_link_that_is_made_slow_is_no_longer_cut(local, fleet):
    cluster = fleet.create("minimal", "stepped")
    with connect(local, "--patience=120") as client:
        for state in "cut", "slow":
            client.call("set_link", cluster=cluster.id, machine="m1", state=state)
    assert {(each.partitioned, each.delay > 0) for each in cluster.faults()} == {(False, True)}


def test_a_link_stays_cut_if_its_new_state_is_refused(local, fleet):
    cluster = fleet.create("minimal", "stepped")
    cluster.partition("m1")
    faults = cluster.faults()
    m1 = {"cluster": cluster.id, "machine": "m1"}
    with connect(local, "--patience=120") as client:
        assert "fraction" in client.fail("set_link", **m1, state="lossy", loss=30)
        for delay in -1, 0, 4000:
            assert "delay" in client.fail("set_link", **m1, state="slow", delay=delay)
    assert cluster.faults() == faults
