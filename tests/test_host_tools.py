"""`kubeconfig` and `docker_host`, with stand-ins in the guest. test_kubernetes.py has kubectl."""

import asyncio
import json
import socket
import stat
import sys
import time
from pathlib import Path

import pytest
from command import output, spawn

import coppice
from coppice.local import LocalFleet

SLEEP_S = 2
SLACK_S = 0.5  # As in aio/wall_pace.py.


def create(fleet: coppice.Fleet) -> coppice.Cluster:
    """Its "Docker" answers a line with m1's uptime."""
    cluster = fleet.create("minimal", "stepped")
    cluster["m1"].exec(
        """systemd-run systemd-socket-activate --listen /run/docker.sock --inetd --accept \
             sh -c 'read line; cat /proc/uptime'
           until test -S /run/docker.sock; do sleep 0.1; done"""
    ).check()
    return cluster


@pytest.fixture
def cluster(fleet) -> coppice.Cluster:
    return create(fleet)


def uptime_s(address: str) -> float:
    with socket.create_connection(("127.0.0.1", int(address.rpartition(":")[2]))) as connection:
        connection.sendall(b"\n")
        return float(connection.makefile().readline().split()[0])


def test_a_stepped_clock_moves_while_a_tool_sleeps(cluster):
    began_s = float(cluster["m1"].read("/proc/uptime").split()[0])
    with cluster.docker_host("m1", max_lag=None) as address:
        time.sleep(SLEEP_S)
        assert uptime_s(address) >= began_s + SLEEP_S - SLACK_S - 0.1
        cluster.advance(30)  # The next sleep counts all the same.
        before_s = uptime_s(address)
        time.sleep(SLEEP_S)
        assert uptime_s(address) >= before_s + SLEEP_S - 2 * SLACK_S
    with pytest.raises(ConnectionRefusedError):
        uptime_s(address)


def test_a_request_waits_for_a_slow_cluster_and_too_much_lag_gives_no_verdict(cluster, monkeypatch):
    advance = cluster.advance

    def slowly(seconds: float) -> None:
        time.sleep(3 * seconds)
        advance(seconds)

    began_s = float(cluster["m1"].read("/proc/uptime").split()[0])
    monkeypatch.setattr(cluster, "advance", slowly)
    with pytest.raises(coppice.Overloaded, match="behind this machine's clock"):
        with cluster.docker_host("m1", max_lag=0.5) as address:
            time.sleep(2 * SLEEP_S)
            seen_s = uptime_s(address)
    assert seen_s >= began_s + 2 * SLEEP_S - SLACK_S - 0.1


@pytest.mark.xfail(strict=True, raises=coppice.Overloaded, reason="it looks like a slow fleet")
def test_a_policy_cannot_void_its_episode_by_leaving_the_machines_busy():
    """One thread runs these five machines at under a fifth of wall pace."""
    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        cluster = create(fleet)
        cluster.exec("sh -c 'while :; do /bin/true; done' >/dev/null 2>&1 &")
        with cluster.docker_host("m1", max_lag=0.1) as address:
            time.sleep(1)
            assert uptime_s(address) > 0


def test_a_lost_cluster_is_raised_in_place_of_the_tools_own_error(cluster):
    with pytest.raises(coppice.ClusterNotFound), cluster.docker_host("m1") as address:
        cluster.prune()
        uptime_s(address)


def test_the_guests_take_this_machines_date_and_a_wrong_clock_stays_wrong(cluster):
    cluster["m1"].skew(days=3)
    for days in 0, 4000:
        cluster.jump(days=days)
        with cluster.docker_host("m1", host_date=True, max_lag=None):
            dates = [int(each.stdout) for each in cluster.exec("date +%s")]
        assert [round((each - time.time()) / 3600) for each in dates] == [0, 72, 0, 0, 0]


def test_a_guests_kubeconfig_can_name_nothing_of_this_machines(cluster):
    with pytest.raises(coppice.TaskFailed, match="m0 has no kubeconfig.*kubectl"):
        cluster.kubeconfig().__enter__()
    with pytest.raises(coppice.TaskFailed, match="m0 has no /run/docker.sock"):
        cluster.docker_host().__enter__()
    server = {"server": "https://m1:6443", "proxy-url": "http://127.0.0.1:1"}
    user = {"token": "t", "tokenFile": "/a/secret", "exec": {"command": "a-program"}}
    given = {"clusters": [{"cluster": server}], "users": [{"user": user}]}
    cluster["m2"].write("/usr/local/bin/kubectl", f"#!/bin/sh\necho '{json.dumps(given)}'", 0o755)
    with cluster.kubeconfig("m2") as path:
        assert stat.S_IMODE(Path(path).stat().st_mode) == 0o600
        written = json.loads(Path(path).read_text())
    assert written["users"][0]["user"] == {"token": "t"}
    assert [*written["clusters"][0]["cluster"]] == ["server", "tls-server-name"]
    assert not Path(path).exists()


def test_asyncio(local, cluster):
    async def main() -> float:
        async with coppice.aio.connect(local.dir) as fleet:
            async with (await fleet.get(cluster.id)).docker_host("m1", max_lag=None) as address:
                before_s = await asyncio.to_thread(uptime_s, address)
                await asyncio.sleep(SLEEP_S)
                return await asyncio.to_thread(uptime_s, address) - before_s

    assert asyncio.run(main()) >= SLEEP_S - 2 * SLACK_S


def test_the_commands(local, cluster):
    script = "import os, sys; print(os.environ['DOCKER_HOST'][:6], sys.argv[1:]); sys.exit(7)"
    words = "docker-host", cluster.id, "-m", "m1", "--", sys.executable, "-c", script, "--", "-m"
    ran = local.run(*words)
    assert (ran.returncode, ran.stdout) == (7, "tcp:// ['--', '-m']\n"), ran.stderr
    with spawn(local, "docker-host", cluster.id, "--machine=m1", text=True) as held:
        try:
            assert uptime_s(held.stdout.readline()) > 0
        finally:
            held.terminate()
    assert held.returncode == 0
    failed = local.run("kubeconfig", cluster.id, "--", "true")
    assert failed.returncode == 125 and "m0 has no kubeconfig" in failed.stderr
    assert "--host-date" in output(local, "kubeconfig", "--help")
