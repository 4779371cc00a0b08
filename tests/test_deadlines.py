"""Every call ends: at its deadline, when it is cancelled, or when its client dies."""

import asyncio
import json
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import Any

import endless
import pytest
from command import spawn
from endless import LATE_S, SLEEP, YEAR_S, cancels, is_sleeping, now_ns, stands_still
from outages import running, stopped
from waiting import PATIENCE_S, eventually

import coppice
from coppice import rl
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

MIB = 1 << 20
SILENT_PIPE = "mkfifo /run/pipe; exec 3<>/run/pipe; sleep infinity &"


@pytest.fixture
def stepped(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped")


def crash(local: LocalFleet) -> None:
    local.json("down", "--force")
    local.up()


def outlasts(call, deadline_s: float = 1) -> coppice.DeadlineExceeded:
    began = time.monotonic()
    with pytest.raises(coppice.DeadlineExceeded, match=f"deadline of {deadline_s:g} s") as raised:
        call(deadline=deadline_s)
    assert deadline_s <= time.monotonic() - began < deadline_s + LATE_S
    return raised.value


def answer_to(call) -> coppice.DeadlineExceeded:
    """What the host says to a retry, which has no deadline to hurry it."""
    with pytest.raises(coppice.DeadlineExceeded) as raised:
        call()
    return raised.value


@pytest.mark.parametrize("clock", ["live", "stepped"])
def test_a_command_is_killed_at_its_deadline_and_a_retry_hears_the_same(local, fleet, clock):
    cluster = fleet.create("minimal", clock=clock)
    assert cluster["m0"].exec("echo soon", deadline=PATIENCE_S).stdout == "soon\n"

    def run(**options):
        script = f"[ $(hostname) != m0 ] || {{ sleep 0.5; {SLEEP}; }}"
        return cluster.exec(script, request_id=cluster.id, **options)

    with ThreadPoolExecutor() as threads:
        without_deadline = threads.submit(answer_to, run)
        try:
            eventually(lambda: cluster["m0"].exec("test -e /run/runs").ok, "it has begun")
        finally:
            outlasts(run)
    first = without_deadline.result()
    assert [each.exit_code for each in first.results] == [-1, 0, 0, 0, 0]
    assert first.results[0].stdout == "begun\n"
    assert [detail.endswith("at its deadline of 1 s") for detail in cancels(cluster)] == [True]
    crash(local)
    assert str(answer_to(run)) == str(first)
    assert not is_sleeping(cluster)
    assert cluster["m0"].read("/run/runs") == b"once\n"


def test_the_host_keeps_a_deadline_without_the_clients_help(fleet, stepped):
    request = api.ExecRequest(
        targets=[api.Target(cluster=stepped.id, machine="m0")],
        task=api.Task(command=api.Task.Command(argv=["sleep", "infinity"])),
        deadline=api.Deadline(allowed_us=3600 * 10**6, spent_us=3599 * 10**6),
    )
    [result] = fleet._connection.call("Exec", request, api.ExecReply).results
    assert result.end.error.reason == api.Error.DEADLINE_EXCEEDED


def test_an_advance_stops_at_its_deadline_and_a_retry_moves_no_clock(local, stepped):
    group = stepped.fork(2)

    def run(**options):
        return group.advance(YEAR_S, request_id="far", **options)

    outlasts(run)
    first = answer_to(run)
    digests = group.digests()
    crash(local)
    assert str(answer_to(run)) == str(first)
    assert group.digests() == digests
    group.advance(1, deadline=PATIENCE_S)


def test_transfers_end_at_their_deadline(stepped, tmp_path):
    machine = stepped["m0"]
    machine.exec(SILENT_PIPE).check()
    machine.write("/usr/local/bin/tar", f"#!/bin/sh\n{SLEEP}", 0o755)
    stalling = f'#!/bin/sh\nif test "$3" = /root/folder; then {SLEEP}; fi; exec /bin/sh "$@"'
    machine.write("/usr/local/bin/sh", stalling, 0o755)  # An upload begins in a shell.
    (tmp_path / "file").write_bytes(bytes(17 * MIB))
    outlasts(lambda **limit: machine.upload(tmp_path, "/root/folder", **limit))
    outlasts(lambda **limit: machine.download("/etc", tmp_path / "back", **limit))
    outlasts(lambda **limit: machine.download("/dev/zero", tmp_path / "back", **limit), 2)
    outlasts(lambda **limit: machine.read("/run/pipe", **limit))
    assert stands_still(stepped)
    assert machine.exec("sleep 0.2; grep -lsx sleep /proc/*/comm | wc -l").stdout == "1\n"
    assert sorted(tmp_path.iterdir()) == [tmp_path / "file"]


@pytest.mark.parametrize("process", ["pid", "engine_pid"])
def test_a_deadline_holds_while_the_host_is_frozen(fleet, stepped, process):
    def run(**options):
        return stepped["m0"].exec(SLEEP, request_id=f"frozen {process}", **options)

    with stopped(getattr(fleet.hosts()[0], process)):
        outlasts(run, 0.5)
        outlasts(lambda **limit: stepped["m0"].write("/root/file", "data", **limit), 0.5)
    answer_to(run)
    assert not is_sleeping(stepped)


@pytest.mark.parametrize("process", ["pid", "engine_pid"])
def test_calls_that_only_read_end_at_their_deadline(fleet, stepped, tmp_path, process):
    export = partial(stepped.export, tmp_path / "export")
    with stopped(getattr(fleet.hosts()[0], process)):
        for call in stepped.status, stepped.digest, fleet.group([stepped]).digests, export:
            outlasts(call, 0.3)
    assert list(tmp_path.iterdir()) == []
    assert stepped.digest(deadline=PATIENCE_S) == stepped.digest()


def test_a_fork_makes_nothing_after_its_deadline(fleet, stepped):
    with stopped(fleet.hosts()[0].engine_pid):
        outlasts(partial(stepped.fork, 2, request_id="late"), 0.5)
    # This waits for the first to end. Had that made a group, the id could not be used for another.
    group = stepped.fork(3, request_id="late", deadline=PATIENCE_S)
    assert fleet.list() == [stepped, *group]


def test_a_fork_stops_waiting_for_room_at_its_deadline(fleet, stepped):
    room = fleet.hosts()[0].counters["reservable_bytes"] // (40 * MIB)
    stepped.fork(room * 3 // 4)
    request = api.ForkRequest(cluster=stepped.id, count=room // 2, wait_us=3600 * 10**6)
    request.deadline.allowed_us = 10**6
    with pytest.raises(coppice.DeadlineExceeded, match="no fork was made"):
        fleet._connection.call("Fork", request, api.ForkReply)
    outlasts(partial(stepped.fork, room // 2, wait=10 * PATIENCE_S))
    eventually(lambda: fleet.hosts()[0].counters["waiting_forks"] == 0, "both have left the queue")


def test_a_deadline_holds_while_the_agent_is_frozen(base):
    machine = base["m0"]
    machine.exec("(sleep 0.1; kill -STOP $PPID) >/dev/null 2>&1 &").check()
    base.advance(1)
    outlasts(lambda **limit: machine.exec("true", **limit))
    outlasts(lambda **limit: machine.write("/root/file", bytes(17 * MIB), **limit))


def test_a_deadline_holds_while_the_host_is_down_and_the_work_ends_when_it_is_back(local, base):
    with ThreadPoolExecutor() as threads:
        call = threads.submit(base["m0"].exec, SLEEP, deadline=6, request_id="down")
        eventually(lambda: call.done() or is_sleeping(base), "it has started")
        local.json("down", "--force")
        try:
            assert isinstance(call.exception(LATE_S + 6), coppice.DeadlineExceeded)
        finally:
            local.up()
    assert not is_sleeping(base)
    answer_to(lambda: base["m0"].exec(SLEEP, request_id="down"))


def test_a_request_that_arrives_after_its_cancellation_does_nothing(fleet, stepped):
    for id in ("exec", "advance"):
        request = api.CancelRequest(cancelled_request_id=id, clusters=[stepped.id, "0" * 12])
        fleet._connection.call("Cancel", request, api.CancelReply)
    before = stepped.digest()
    with pytest.raises(coppice.Cancelled, match="cancelled.*not started"):
        stepped["m0"].exec("true", request_id="exec")
    with pytest.raises(coppice.Cancelled, match="cancelled.*not advanced"):
        stepped.advance(1, request_id="advance")
    assert stepped.digest() == before


@pytest.mark.parametrize("work", ["exec", "advance"])
def test_cancelling_an_asyncio_task_ends_its_work(local, stepped, work):
    async def main():
        async with coppice.aio.connect(local.dir) as fleet:
            cluster = await fleet.get(stepped.id)
            began_ns = now_ns(stepped)
            task = asyncio.create_task(
                eval(endless.CALLS[work], {"cluster": cluster, "name": cluster.id})
            )
            await asyncio.to_thread(endless.await_running, stepped, began_ns)
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            await cluster.status()
            assert stands_still(stepped) and len(cancels(stepped)) == 1
            assert not is_sleeping(stepped)

    asyncio.run(main())


@pytest.mark.parametrize("work", ["exec", "advance"])
def test_a_stepped_clock_stops_when_its_client_dies_and_a_retry_goes_on(local, stepped, work):
    # An idle cluster would get to the end before its client could be killed.
    stepped.exec("while :; do :; done >/dev/null 2>&1 &", "m1")
    cluster, twin = stepped.fork(2)
    call = endless.CALLS[work].replace("infinity", "4").replace(str(YEAR_S), "4")
    began_ns = now_ns(cluster)
    with endless.client(local.dir, [cluster.id], call):
        endless.await_running(cluster, began_ns)
    eventually(lambda: stands_still(cluster), "its clock has stopped")
    stopped_ns = now_ns(cluster)
    crash(local)
    assert stands_still(cluster) and now_ns(cluster) == stopped_ns < began_ns + 4 * 10**9

    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda c: eval(call, {"cluster": c, "name": c.id}), (cluster, twin)))
    assert cluster.digest() == twin.digest()


def test_the_tasks_of_dead_clients_are_killed_after_a_recovery_too(local, base, tmp_path):
    """And those of live clients are not, however long they go without a call."""
    of_python, of_command, of_slow_reader = base.fork(3)
    count = "seq 1000000"
    with ExitStack() as stack:
        python = stack.enter_context(
            endless.client(local.dir, [of_python.id], endless.CALLS["exec"])
        )
        command = stack.enter_context(spawn(local, "exec", of_command.id, "m0", "--", SLEEP))
        slow = stack.enter_context(
            spawn(local, "exec", "--patience=10m", of_slow_reader.id, "m0", "--", count)
        )
        stack.callback(slow.kill)
        stack.callback(command.kill)
        assert slow.stdout.readline() == b"1\n"
        eventually(lambda: is_sleeping(of_python) and is_sleeping(of_command), "they have started")
        python.kill()
        command.kill()
        crash(local)
        for cluster in (of_python, of_command):
            eventually(lambda: cancels(cluster), "the task has been killed")
            assert "client had gone" in cancels(cluster)[0] and not is_sleeping(cluster)
        time.sleep(2)
        assert slow.stdout.read().endswith(b"\n1000000\n") and slow.wait() == 0


@pytest.mark.parametrize("how", ["--deadline=1", "ctrl-c"])
@pytest.mark.parametrize("work", ["exec", "advance", "cp"])
def test_the_command_line_ends_its_work(local, stepped, tmp_path, work, how):
    stepped["m0"].exec(SILENT_PIPE).check()
    arguments = {
        "exec": [stepped.id, "m0", "--", SLEEP],
        "advance": [stepped.id, str(YEAR_S)],
        "cp": [f"{stepped.id}:m0:/run/pipe", tmp_path / "copy"],
    }[work]
    began_ns = now_ns(stepped)
    options = ["--json"] if how == "ctrl-c" else ["--json", how]
    with spawn(local, work, *options, *arguments) as command:
        try:
            if how == "ctrl-c":
                endless.await_running(stepped, began_ns)
                command.send_signal(signal.SIGINT)
            report = json.loads(command.communicate(timeout=LATE_S)[0])
        finally:
            command.kill()
    assert command.returncode == (
        -signal.SIGINT if how == "ctrl-c" else 125 if work == "exec" else 1
    )
    assert report["error"]["reason"] == ("INTERRUPTED" if how == "ctrl-c" else "DEADLINE_EXCEEDED")
    eventually(lambda: stands_still(stepped), "its clock has stopped")
    assert list(tmp_path.iterdir()) == []


def test_a_tool_call_that_a_model_cancels_is_ended(local, stepped):
    def tell(**message) -> None:
        server.stdin.write(json.dumps({"jsonrpc": "2.0", **message}).encode() + b"\n")
        server.stdin.flush()

    began_ns = now_ns(stepped)
    arguments = {"cluster": stepped.id, "seconds": YEAR_S}
    with spawn(local, "mcp", stdin=subprocess.PIPE) as server:
        tell(id=1, method="tools/call", params={"name": "advance", "arguments": arguments})
        endless.await_running(stepped, began_ns)
        tell(method="notifications/cancelled", params={"requestId": 1})
        eventually(lambda: cancels(stepped) and stands_still(stepped), "it has stopped")
        limited = {**arguments, "deadline": 0.5}
        tell(id=2, method="tools/call", params={"name": "advance", "arguments": limited})
        answer = json.loads(server.stdout.readline())
        assert answer["id"] == 2 and "deadline of 0.5 s" in answer["result"]["content"][0]["text"]


def test_a_streamed_command_ends_at_its_deadline(local, base):
    done = local.run("exec", "--deadline=2", base.id, "m0", "--", SLEEP)
    assert done.returncode == 125 and "deadline of 2 s" in done.stderr
    eventually(lambda: not is_sleeping(base), "it has been killed", LATE_S)


def test_a_score_ends_at_its_deadline_and_leaves_no_copy(fleet):
    task = rl.Task(
        name="endless",
        prompt="",
        environment="minimal",
        inject=lambda cluster: None,
        goals={"never": lambda cluster: cluster.exec(SLEEP, timeout=10**7)},
        healthy=True,  # Or the start would be judged.
    )
    with rl.start(fleet, task) as episode:
        outlasts(episode.score, 2)
        outlasts(lambda **limit: episode.act("m0: while :; do :; done", **limit))
    assert fleet.list() == []


@pytest.mark.parametrize("process", ["pid", "engine_pid"])
def test_patience_is_for_each_outage(process):
    """Two brief outages are further apart than either client's patience."""
    patience_s = PATIENCE_S / 15
    wait = "until [ -e /run/go ]; do sleep 0.2; done; echo done"
    with LocalFleet(memory="2GiB", threads=2) as local, local.connect() as fleet:
        base = fleet.create("minimal")
        hasty = local.connect(patience=patience_s).get(base.id)
        with ThreadPoolExecutor() as threads:
            calls: list[Any] = [
                threads.submit(hasty["m0"].exec, wait),
                threads.submit(
                    local.run, "exec", f"--patience={patience_s}", base.id, "all", "--", wait
                ),
            ]
            try:
                eventually(lambda: len(base.history()) == 6, "both have begun")
                for apart_s in (0, patience_s + 1):
                    time.sleep(apart_s)
                    host = fleet.hosts()[0]
                    os.kill(getattr(host, process), signal.SIGKILL)
                    eventually(lambda: not running(getattr(host, process)), "it died")
                    local.up()
                    base.status()
            finally:
                base.exec("touch /run/go")
            assert [call.result().stdout.count("done") for call in calls] == [1, 5]


@pytest.mark.parametrize("stderr", [None, subprocess.STDOUT], ids=["apart", "joined"])
def test_a_command_ends_at_its_deadline_while_nobody_reads_its_output(local, base, stderr):
    with spawn(local, "exec", base.id, "m0", "--deadline=2", "--", "yes", stderr=stderr) as command:
        try:
            assert command.wait(2 + LATE_S) == 125
        finally:
            command.kill()


@pytest.mark.parametrize("other_end", ["stalled", "absent"])
@pytest.mark.parametrize("way", ["upload", "download"])
def test_a_transfer_ends_at_its_deadline_on_a_local_pipe(local, base, tmp_path, way, other_end):
    os.mkfifo(pipe := tmp_path / "pipe")
    paths = [str(pipe), "/root/copy"] if way == "upload" else ["/usr/bin/bash", str(pipe)]
    words = [each if each == str(pipe) else f"{base.id}:m0:{each}" for each in paths]
    call = f"""try: cluster[0]["m0"].{way}(*{paths}, deadline=2)
except coppice.DeadlineExceeded: raise SystemExit(7)"""
    with ExitStack() as stack:
        if other_end == "stalled":
            stack.callback(os.close, os.open(pipe, os.O_RDWR))
        python = stack.enter_context(endless.client(local.dir, [base.id], call))
        command = spawn(local, "cp", "--json", "--deadline=2", *words)
        stack.enter_context(command)
        stack.callback(command.kill)
        assert python.wait(PATIENCE_S) == 7
        error = json.loads(command.communicate(timeout=PATIENCE_S)[0])["error"]
        assert error["reason"] == "DEADLINE_EXCEEDED"
