"""What commands' input and replies take of a host's memory."""

import subprocess
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from host_meter import MIB, status_bytes, weigh
from outages import stopped
from test_fleet import Pinned, host_named
from waiting import PATIENCE_S, eventually

import coppice
from coppice import arguments
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

# It takes the agent's port, asks for the next command's input a byte at a time, and reads none.
FALSE_AGENT = r"""
#include <glob.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static int port;

static void Put(const uint8_t* bytes, long size) {
  while (size > 0) {
    pollfd writable = {port, POLLOUT};
    poll(&writable, 1, -1);
    const long sent = write(port, bytes, size);
    if (sent > 0) bytes += sent, size -= sent;
  }
}

int main() {
  usleep(100000);  // The command that started this has yet to be answered.
  glob_t found;
  glob("/proc/[0-9]*/fd/*", 0, nullptr, &found);
  int agent = 0, fd = 0;
  for (size_t i = 0; agent == 0 && i < found.gl_pathc; ++i) {
    char target[99] = {};
    if (readlink(found.gl_pathv[i], target, 98) < 0 || !strstr(target, "/dev/vport")) continue;
    sscanf(found.gl_pathv[i], "/proc/%d/fd/%d", &agent, &fd);
  }
  port = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, agent, 0), fd, 0);
  ptrace(PTRACE_ATTACH, agent, 0, 0);
  waitpid(agent, nullptr, 0);

  uint8_t bytes[4096], *exec = nullptr;
  for (; !exec; usleep(1000)) {
    const long got = read(port, bytes, sizeof bytes);
    if (got > 0) exec = (uint8_t*)memmem(bytes, got, "\xf8\x0d", 2);
  }
  const uint8_t credit[15] = {0xf8, 6, exec[2], 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0xf9};
  static uint8_t credits[2048][15];
  for (auto& each : credits) memcpy(each, credit, sizeof credit);
  for (int i = 0; i < INPUT_BYTES / 2048; ++i) Put(credits[0], sizeof credits);
  uint8_t done[20] = {0xf8, 5, exec[2]};
  done[19] = 0xf9;
  Put(done, sizeof done);
  for (;;) pause();
}
"""


INPUT_BYTES = 8 * MIB


@contextmanager
def false_agent(
    tmp_path: Path, machine_version: int | None = None
) -> Iterator[tuple[coppice.Fleet, coppice.Cluster]]:
    program = tmp_path / "false-agent"
    compiler = ["riscv64-linux-gnu-g++", "-O1", "-static", f"-DINPUT_BYTES={INPUT_BYTES}"]
    command = [*compiler, "-x", "c++", "-", "-o", str(program)]
    subprocess.run(command, input=FALSE_AGENT, text=True, check=True)

    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped", machine_version=machine_version)
        cluster["m0"].write("/usr/local/bin/false-agent", program.read_bytes(), mode=0o755)
        cluster["m0"].exec("setsid false-agent >/dev/null 2>&1 &").check()
        cluster.advance(1)
        yield fleet, cluster


def test_input_that_a_guest_leaves_unread_takes_only_a_few_times_its_size(tmp_path):
    with false_agent(tmp_path) as (fleet, cluster):
        before = weigh(fleet, cluster).account.resident_bytes
        cluster["m0"].exec("wc -c", stdin=b"x" * INPUT_BYTES, deadline=PATIENCE_S).check()
        grown_bytes = weigh(fleet, cluster).account.resident_bytes - before
    assert grown_bytes < 6 * INPUT_BYTES  # With the real agent it is about 3.


IS_SPELT_OUT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a state file is saved as one string"
)


@pytest.mark.parametrize("version", [None, pytest.param(4, marks=IS_SPELT_OUT)])
def test_input_that_a_guest_leaves_unread_is_saved_in_a_few_times_its_size(tmp_path, version):
    with false_agent(tmp_path, version) as (fleet, cluster):
        cluster["m0"].exec("wc -c", stdin=b"x" * INPUT_BYTES, deadline=PATIENCE_S).check()
        [host] = fleet.hosts()
        before = status_bytes(host.engine_pid, "VmRSS")
        cluster.digest()  # It puts the cluster in the form in which it is saved.
        grown_bytes = status_bytes(host.engine_pid, "VmHWM") - before
    assert grown_bytes < 6 * INPUT_BYTES


def ask_for_zeros(machine: coppice.Machine, size: int, deadline: float = PATIENCE_S) -> None:
    """The same request each time."""
    script = f"head -c {size} /dev/zero"
    result = machine.exec(script, max_output=size, request_id=str(size), deadline=deadline)
    assert result.check().stdout_bytes.count(0) == size


def test_large_replies_that_are_sent_together_stay_within_the_budget():
    size, calls = 64_000_000, 12
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        machine = fleet.create("minimal", clock="stepped")["m0"]
        [host] = fleet.hosts()
        # They repeat one request, so all are answered at once, and the host holds one result.
        with ThreadPoolExecutor(calls) as threads:
            list(threads.map(ask_for_zeros, [machine] * calls, [size] * calls))
        peak_bytes = status_bytes(host.pid, "VmHWM")
    assert peak_bytes <= host.budget_bytes


def test_a_client_that_does_not_take_its_reply_holds_others_up_only_for_a_while():
    """The host has room for either reply, and not for both."""
    size = 12_000_000
    script = (
        f"touch /run/asked; until test -e /run/go; do sleep 0.1; done; head -c {size} /dev/zero"
    )
    program = (
        "import sys, coppice; machine = coppice.connect(sys.argv[1]).get(sys.argv[2])['m0'];"
        "print(len(machine.exec(sys.argv[3]).check().stdout_bytes))"
    )
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal")
        command = [sys.executable, "-B", "-c", program, str(local.dir), cluster.id, script]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as client:
            eventually(lambda: cluster["m0"].exec("test -e /run/asked").ok, "it has asked")
            with stopped(client.pid):
                cluster["m0"].exec("touch /run/go").check()
                eventually(
                    lambda: cluster.status().activity.account.sent_bytes >= size, "it has written"
                )
                ask_for_zeros(cluster["m1"], 64_000_000, deadline=3 * PATIENCE_S)
            assert client.communicate()[0] == f"{size}\n"


def test_large_replies_that_a_host_gathers_stay_within_its_budget():
    size, calls = 64_000_000, 12
    script = f"test -e /run/loud && head -c {size} /dev/zero || sleep 15"

    def ask(_: int) -> None:
        """The Python client would send each host its own part."""
        request = api.ExecRequest(
            request_id="large",
            targets=[api.Target(cluster=each.id, machine="m0") for each in (loud, quiet)],
            task=arguments.command(script, None, None, None),
            max_output_bytes=size,
        )
        fleet._connection.call("Exec", request, api.ExecReply)

    with LocalFleet("1GiB", hosts=2, threads=1, env={"COPPICE_REBALANCE": "off"}) as local:
        with local.connect() as fleet:
            loud, quiet = (fleet.create("minimal", host=host) for host in ("h0", "h1"))
            loud["m0"].exec("touch /run/loud").check()
            with ThreadPoolExecutor(calls) as threads:
                list(threads.map(ask, range(calls)))
            for host in fleet.hosts():
                assert status_bytes(host.pid, "VmHWM") <= host.budget_bytes


def test_hosts_that_pass_on_each_others_large_replies_do_not_wait_for_each_other():
    """Each host has room for one of these at a time. The second is fetched with Receive."""

    def ask(through: coppice.Host, cluster: coppice.Cluster, size: int) -> None:
        script = f"echo >>/root/{size}; wc -l </root/{size} >&2; head -c {size} /dev/zero"
        with coppice.Fleet(Pinned(local, through.address)) as pinned:
            results = pinned.get(cluster.id).exec(
                f"test $(hostname) != m0 || {{ {script}; }}",
                max_output=size + 2,
                request_id=f"{cluster.id}-{size}",
                deadline=3 * PATIENCE_S,
            )
        assert (results[0].check().stdout_bytes.count(0), results[0].stderr) == (size, "1\n")

    with LocalFleet("1GiB", hosts=2, threads=1, env={"COPPICE_REBALANCE": "off"}) as local:
        with local.connect() as fleet, ThreadPoolExecutor(8) as threads:
            hosts = fleet.hosts()
            clusters = [fleet.create("minimal", clock="stepped", host=each.name) for each in hosts]
            calls = [
                threads.submit(ask, through, cluster, size)
                for through, cluster in zip(hosts[::-1], clusters)
                for size in [36_000_000, 48_000_000] * 2
            ]
            for call in calls:
                call.result()


@pytest.mark.parametrize("paused_on", ["h0", "h1"])
def test_fetching_a_large_reply_starts_no_task_that_was_refused(paused_on):
    script = "touch /run/ran; until test -e /run/go; do sleep 0.1; done; head -c 40000 /dev/zero"
    with LocalFleet("1GiB", hosts=3, threads=1, env={"COPPICE_REBALANCE": "off"}) as local:
        with local.connect() as fleet, ThreadPoolExecutor(1) as thread:
            root = fleet.create("minimal", clock="stepped", host="h0")
            [slow] = root.fork(1, hosts=["h0"])
            root["m0"].exec("touch /run/go").check()
            quick, paused = root.fork(2, hosts=[paused_on])
            paused.pause()
            request = api.ExecRequest(
                request_id="once",
                targets=[
                    api.Target(cluster=each.id, machine="m0") for each in (slow, quick, paused)
                ],
                task=arguments.command(script, None, None, None),
                begun=True,  # Or else the paused one would refuse it for all.
            )
            relay = Pinned(local, host_named(fleet, "h2").address)
            with coppice.Fleet(relay) as through:
                call = thread.submit(
                    lambda: through._connection.call("Exec", request, api.ExecReply)
                )
                eventually(lambda: quick["m0"].exec("test -e /run/ran").ok, "that share has begun")
                paused.resume()
                slow["m0"].exec("touch /run/go").check()
                results = call.result().results
            assert [len(each.stdout) for each in results] == [40000, 40000, 0]
            assert results[2].end.error.reason == api.Error.PAUSED
            assert not paused["m0"].exec("test -e /run/ran").ok


def test_a_relay_learns_the_size_first_though_a_task_was_refused():
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        running = fleet.create("minimal", clock="stepped")
        [paused] = running.fork(1, paused=True)
        request = api.ExecRequest(
            request_id="once",
            targets=[api.Target(cluster=each.id, machine="m0") for each in (running, paused)],
            task=arguments.command("head -c 1000000 /dev/zero", None, None, None),
            begun=True,
            size_first=True,
        )
        assert fleet._connection.call("Exec", request, api.ExecReply).withheld_bytes == 1_000_000


@pytest.mark.parametrize("spans_hosts", [False, True])
def test_a_relay_gives_large_results_and_refusals_in_order(spans_hosts):
    with LocalFleet("1GiB", hosts=2, threads=1, env={"COPPICE_REBALANCE": "off"}) as local:
        with local.connect() as fleet:
            first = fleet.create("minimal", clock="stepped", host="h0")
            [last] = first.fork(1, hosts=["h1" if spans_hosts else "h0"])
            # Only a paused cluster's refusal is left out of the relay's second request.
            [paused] = first.fork(1, paused=True, hosts=["h0"])
            clusters = first, paused, last, paused, first
            first["m1"].crash()
            last["m3"].crash()
            with coppice.Fleet(Pinned(local, host_named(fleet, "h1").address)) as through:
                request = api.ExecRequest(
                    request_id="once",
                    targets=[api.Target(cluster=each.id) for each in clusters],
                    task=arguments.command("hostname; head -c 40000 /dev/zero", None, None, None),
                    begun=True,
                )
                results = through._connection.call("Exec", request, api.ExecReply).results
    places = [(each.id, f"m{i}") for each in clusters for i in range(5)]
    assert [(each.target.cluster, each.target.machine) for each in results] == places
    for place, result in zip(places, results):
        if place[0] == paused.id:
            assert result.end.error.reason == api.Error.PAUSED
        elif place in [(first.id, "m1"), (last.id, "m3")]:
            assert result.end.error.reason == api.Error.MACHINE_DOWN
        else:
            assert result.stdout == f"{place[1]}\n".encode() + bytes(40000)
