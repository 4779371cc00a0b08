"""Bytes arrive whole, or there is an error: in processes, pipes and the command's own output."""

import asyncio
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from command import spawn
from waiting import PATIENCE_S

import coppice
from coppice import deadlines
from coppice.local import LocalFleet

AWAIT_GO = "until test -e /run/go; do sleep 0.1; done"


def fail_once(monkeypatch, cluster: coppice.Cluster, method: str, after: int) -> None:
    """Has a call reach its host and then raise, once so many of its kind have succeeded."""
    call = cluster._connection.call

    def failing(name, *arguments):
        nonlocal after
        reply = call(name, *arguments)
        if name == method and (after := after - 1) == -1:
            raise coppice.Unavailable("the answer was lost")
        return reply

    monkeypatch.setattr(cluster._connection, "call", failing)


def test_a_wait_that_raised_loses_no_output(base, monkeypatch):
    process = base["m0"].start("echo first >&2; seq 300000")
    fail_once(monkeypatch, base, "Receive", after=1)
    with pytest.raises(coppice.Unavailable):
        process.wait()
    result = process.wait()
    assert result.stderr == "first\n"
    assert result.stdout_bytes.split() == [b"%d" % n for n in range(1, 300_001)]


def test_a_wait_that_was_cancelled_loses_no_output(local, base):
    async def scenario() -> str:
        async with coppice.aio.connect(local.dir) as fleet:
            machine = (await fleet.get(base.id))["m0"]
            process = await machine.start(f"echo first; {AWAIT_GO}; echo second")
            waiting = asyncio.create_task(process.wait())
            while not process._stdout_offset:
                await asyncio.sleep(0.05)
            waiting.cancel()
            await machine.exec("touch /run/go")
            return (await process.wait()).stdout

    assert asyncio.run(scenario()) == "first\nsecond\n"


def test_lines_that_were_not_taken_are_still_to_be_read(base):
    process = base["m0"].start(r"printf 'a\n\nb\nc\nd'")
    assert [next(process.lines()) for _ in range(3)] == ["a", "", "b"]
    assert process.wait().stdout == "c\nd"
    assert list(base["m0"].start(r"printf 'a\n\nd'").lines()) == ["a", "", "d"]


def test_no_write_is_dropped_in_silence(base, monkeypatch, rng):
    data = rng.randbytes(2_500_000)
    process = base["m0"].start(f"cat >/run/got; {AWAIT_GO}")
    fail_once(monkeypatch, base, "Send", after=1)
    with pytest.raises(coppice.Unavailable):
        process.write(data)
    with pytest.raises(coppice.InvalidRequest, match="Repeat that write"):
        process.write("more")
    process.write(data)
    process.write("more")
    process.close_stdin()
    with pytest.raises(coppice.InvalidRequest, match="closed"):
        process.write("too late")
    base["m0"].write("/run/go", "")
    process.wait().check()
    assert base["m0"].read("/run/got") == data + b"more"


def test_a_twin_takes_no_input_if_that_was_closed_before_the_cut(base):
    process = base["m0"].start(f"cat; {AWAIT_GO}")
    process.write("in time")
    process.close_stdin()
    [fork] = base.fork()
    twin = process.twin(fork)
    with pytest.raises(coppice.InvalidRequest, match="closed"):
        twin.write("too late")
    fork["m0"].write("/run/go", "")
    twin.wait().check()


def test_no_input_is_lost_however_a_twin_was_got(fleet):
    base = fleet.create("minimal", "stepped")
    process = base["m0"].start("cat >/run/got")
    process.write("before ")
    child, idle = base.fork(2)
    process.write("only for the parent")

    process.twin(child).write("one ")
    first, second = process.twin(child), process.twin(child)
    for twin, word in (first, "two "), (second, "six "), (first, "ten "):
        twin.write(word)
    [grandchild] = child.fork()
    process.twin(grandchild).write("more")

    for cluster, got in [
        (base, b"before only for the parent"),
        (idle, b"before "),
        (child, b"before one two six ten "),
        (grandchild, b"before one two six ten more"),
    ]:
        process.twin(cluster).wait().check()
        assert cluster["m0"].read("/run/got") == got


@pytest.mark.parametrize("clock, size", [("live", 3 << 20), ("stepped", 17 << 20)])
def test_a_long_pipe_is_read_from_its_start(local, fleet, tmp_path, clock, size):
    cluster = fleet.create("minimal", clock)
    # The writer outlives a reader that goes, and closes the pipe once that is empty.
    writer = f"""rm -f /run/pipe; mkfifo /run/pipe; exec 3<>/run/pipe
                 (echo start; head -c {size} /dev/zero; while read -t 0 <&3; do sleep 0.1; done
                 ) >&3 2>/dev/null &"""

    def by_download() -> bytes:
        cluster["m0"].download("/run/pipe", tmp_path / "file")
        return (tmp_path / "file").read_bytes()

    def by_command() -> bytes:
        local.json("cp", f"{cluster.id}:m0:/run/pipe", tmp_path / "file")
        return (tmp_path / "file").read_bytes()

    for read in lambda: cluster["m0"].read("/run/pipe"), by_download, by_command:
        cluster["m0"].exec(["bash", "-c", writer]).check()
        got = read()
        assert (got[:6], len(got)) == (b"start\n", 6 + size)


def test_a_read_of_several_machines_is_ok(base):
    [found] = base.read("/etc/hostname", "m0")
    assert (found.check().exit_code, found.stdout) == (0, "m0\n")
    [missing] = base.read("/nothing", "m0")
    assert not missing.ok and isinstance(missing.error, coppice.NotFound)


def test_results_are_in_order_though_a_cluster_is_named_twice(fleet, base):
    a, b = base.fork(2, clock="stepped")
    b._record.host = "another"  # The client asks each host for its own part.
    for machine, names in ("m1", ["m1"]), (None, base.machines):
        results = fleet.group([a, b, a]).exec("true", machine)
        expected = [(each.id, str(name)) for each in (a, b, a) for name in names]
        assert [(each.cluster_id, each.machine) for each in results] == expected


def test_the_command_fails_if_its_output_is_lost(local, fleet):
    id = fleet.create("minimal", clock="stepped").id
    with open("/dev/full", "w") as full:
        for code, words in [
            (125, ["exec", id, "m0", "echo hello"]),
            (125, ["exec", "--json", id, "m0", "seq 100000"]),
            (1, ["fork", id]),
            (1, ["events", "--after=1"]),
        ]:
            with spawn(local, *words, stdout=full, stderr=subprocess.PIPE) as run:
                try:
                    assert run.wait(PATIENCE_S) == code, words
                finally:
                    run.kill()
                assert b"Cannot write the output" in run.stderr.read()
        assert spawn(local, "exec", id, "m0", "echo no >&2", stderr=full).wait() == 125


def test_a_closed_stdin_is_an_empty_one(local, base):
    words = "exec", "--timeout=20", base.id, "m0", "cat"
    assert spawn(local, *words, preexec_fn=lambda: os.close(0)).wait() == 0


@pytest.mark.parametrize("text", ["abc", "abc\n", ""])
def test_a_terminal_sees_the_end_of_its_input(local, base, text):
    process = base["m0"].start("cat >/run/python", timeout=20, terminal=(24, 80))
    process.write(text)
    process.wait().check()
    for name, option in ("streamed", "--tty"), ("whole", "--json"):
        words = "exec", "-ti", "--timeout=20", option, base.id, "m0", f"cat >/run/{name}"
        assert local.run(*words, stdin=text).returncode == 0
    assert base["m0"].exec("cd /run; cat python streamed whole").stdout == 3 * text


def test_a_very_long_deadline_has_not_passed(local, base):
    assert base["m0"].exec("true", deadline=1e10).ok
    assert local.run("exec", "--deadline=876000h", base.id, "m0", "true").returncode == 0


@pytest.mark.parametrize("clock", ["live", "stepped"])
def test_a_copy_shows_a_guests_escape_sequences_as_text(local, fleet, tmp_path, clock):
    cluster = fleet.create("minimal", clock)
    attack = r"printf 'caf\303\251 \033]0;a\007 \302\233b \233c\n'"
    shell = f'#!/bin/sh\ncase $2 in *tar*) {attack} >&2; exit 2; esac; exec /bin/sh "$@"'
    cluster["m0"].write("/usr/local/bin/sh", shell, 0o755)
    remote = f"{cluster.id}:m0:/root"
    for source, target in (remote, tmp_path), (tmp_path, remote):
        with spawn(local, "cp", source, target, stderr=subprocess.PIPE) as run:
            assert r"café \x1b]0;a\x07 \xc2\x9bb \x9bc".encode() in run.stderr.read()


def test_a_read_of_a_pipe_waits_for_its_writer(fleet):
    machine = fleet.create("minimal", "stepped")["m0"]
    machine.exec("mkfifo /run/pipe; (sleep 1; echo late >/run/pipe) >/dev/null 2>&1 &").check()
    assert machine.read("/run/pipe", timeout=10) == b"late\n"
    with pytest.raises(coppice.TaskFailed, match="took over"):
        machine.read("/run/pipe", timeout=1)


@pytest.mark.parametrize("grace_s", [PATIENCE_S, 0])
def test_a_large_output_costs_no_result_at_the_deadline(fleet, monkeypatch, grace_s):
    def reply_at_the_deadline(method, *arguments):
        reply = call(method, *arguments)
        if method == "Exec":
            assert any(each.receive_task_id for each in reply.results)
            vars(deadlines.current()).update(_at=time.monotonic(), _grace_s=grace_s)
        return reply

    group = fleet.create("minimal", "stepped").fork(4)
    group[0]["m0"].write("/large", "")
    call = fleet._connection.call
    monkeypatch.setattr(fleet._connection, "call", reply_at_the_deadline)
    try:
        results = group.exec("test -e /large && head -c 10M /dev/zero; true", deadline=PATIENCE_S)
    except coppice.DeadlineExceeded as error:
        results = error.results
    assert [each.ok for each in results] == [grace_s > 0] + [True] * 19
    assert len(results[0].stdout_bytes) == (10 << 20 if grace_s else 0)


def test_a_download_into_a_full_pipe_shows_that_its_client_lives(fleet, tmp_path, monkeypatch):
    def watched(method, *arguments):
        reply = call(method, *arguments)
        if method == "Send":
            has_sent.set()
        return reply

    machine = fleet.create("minimal", "stepped")["m0"]
    machine.exec("truncate -s 20M /large").check()
    os.mkfifo(pipe := tmp_path / "pipe")
    call, has_sent = fleet._connection.call, threading.Event()
    monkeypatch.setattr(fleet._connection, "call", watched)
    monkeypatch.setattr("coppice.blocking.process._KEEP_ALIVE_EVERY_S", 0.2, raising=False)
    with ThreadPoolExecutor() as threads:
        download = threads.submit(machine.download, "/large", pipe)
        with open(pipe, "rb") as reader:
            assert has_sent.wait(PATIENCE_S)
            assert len(reader.read()) == 20 << 20
        download.result()


def test_a_terminals_lines_come_without_their_ends(base):
    assert list(base["m0"].start("echo a; echo b", terminal=(24, 80)).lines()) == ["a", "b"]


def test_stepped_siblings_stay_alike_however_often_a_read_is_repeated(local, fleet, rng):
    script = "while :; do i=0; while [ $i -lt 150 ]; do i=$((i+1)); done; echo x; done"
    ids = [each.id for each in fleet.create("minimal", clock="stepped").fork(2)]

    async def read_in_fits(process: coppice.aio.Process, usual_s: float) -> object:
        while True:
            with suppress(asyncio.TimeoutError):
                return await asyncio.wait_for(process.read(), rng.uniform(0, usual_s))
            usual_s *= 1.2

    async def read_both() -> None:
        async with coppice.aio.connect(local.dir) as client:
            calm, hasty = [await client.get(id) for id in ids]
            first, second = await calm["m0"].start(script), await hasty["m0"].start(script)
            for _ in range(200):
                began = time.monotonic()
                output = await first.read()
                assert await read_in_fits(second, time.monotonic() - began) == output
                assert (await hasty.status()).moment == (await calm.status()).moment

    asyncio.run(read_both())


# Its small writes are joined differently by a replay, which learns of a grant before they are made.
TWO_STREAMS = r"""
sub small {
  for (1..$_[0]) {
    syswrite STDOUT, "o" x $_[1]; select undef, undef, undef, 0.002;
    syswrite STDERR, "e" x $_[1]; select undef, undef, undef, 0.002;
  }
}
small(140, 1000); <STDIN>;
small(40, 5); <STDIN>;
syswrite STDOUT, "B" x 270000; select undef, undef, undef, 0.1; small(3, 5); <STDIN>;
small(3, 5); <STDIN>;
syswrite STDOUT, "C" x 900000; <STDIN>;
"""


def test_a_replay_changes_no_later_grant_to_a_process_with_two_streams():
    def run(cluster: coppice.Cluster, kill_after: int | None) -> list[object]:
        process = cluster["m0"].start(["perl", "-e", TWO_STREAMS])
        seen: list[object] = []
        for step, seconds in enumerate([5, 0.2, 0.5, 0.2, 1]):
            cluster.advance(seconds)
            seen.append(hash(process.read()))
            if step == kill_after:
                os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
            process.write("\n")
        process.wait().check()
        return [*seen, cluster.status().moment, cluster.digest()]

    with LocalFleet("2GiB", threads=2) as local, local.connect() as fleet:
        spared, replayed = fleet.create("minimal", clock="stepped").fork(2)
        assert run(spared, kill_after=None) == run(replayed, kill_after=2)
