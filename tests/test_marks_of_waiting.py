"""That a call waits for an earlier one's task leaves no mark on the cluster or its history."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from command import output, spawn
from outages import kill
from waiting import eventually

from coppice.local import LocalFleet

# It leaves the cluster behind the wall clock.
BUSY = "i=0; while [ $i -lt 60000 ]; do i=$((i+1)); done; sleep 1; cat /proc/uptime"


@pytest.mark.parametrize("stdin_bytes", [0, 300_000])
def test_diff_does_not_blame_a_command_for_its_deadline(local, fleet, stdin_bytes):
    stdin = os.urandom(stdin_bytes)
    with fleet.create("minimal", "stepped") as root, root.fork(2) as [left, right]:
        left["m0"].exec("wc -c", stdin=stdin, deadline=600)
        right["m0"].exec("wc -c", stdin=stdin)
        left["m0"].exec("echo left")
        right["m0"].exec("echo right")
        assert "echo left" in local.run("diff", left.id, right.id).stdout


def test_a_fork_that_waits_for_a_recovered_command_does_not_part_siblings():
    with LocalFleet("3GiB", threads=2) as local, local.connect() as fleet:
        root = fleet.create("minimal", "stepped")
        inputs = len(root.history())
        undisturbed, *group = root.fork(7)
        output(local, "exec", undisturbed.id, "m0", "-n", "--", BUSY)
        clients = []
        for each in group:
            clients.append(spawn(local, "exec", "--patience=10m", each.id, "m0", "-n", "--", BUSY))
        try:
            eventually(lambda: all(len(each.history()) > inputs for each in group), "they begin")
            for client in clients:
                client.send_signal(signal.SIGSTOP)
            kill(local, "h0")
            local.up()
            with ThreadPoolExecutor(len(group)) as threads:
                list(threads.map(lambda each: each.fork(1), group))
        finally:
            for client in clients:
                client.send_signal(signal.SIGCONT)
        assert [client.wait() for client in clients] == [0] * len(group)
        assert {each.digest() for each in group} == {undisturbed.digest()}
