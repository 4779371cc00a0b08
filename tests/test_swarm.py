"""Real distributed software doesn't notice being forked."""

import json
import re
import subprocess
import sys
from datetime import datetime
from pathlib import Path

import probe
import pytest
from waiting import eventually

import coppice

REPOSITORY = Path(__file__).parents[1]

# One TLS connection from m3 to m4, over which m3 asks for each line of its input to be shouted.
TLS = """
import socket, ssl, sys
if sys.argv[1] == "server":
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("/etc/etcd/tls/certificate.pem", "/etc/etcd/tls/key.pem")
    with socket.create_server(("", 4433)) as listener:
        print("listening", flush=True)
        peer = context.wrap_socket(listener.accept()[0], server_side=True)
    for line in peer.makefile("rb"):
        peer.sendall(line.upper())
else:
    context = ssl.create_default_context(cafile="/etc/etcd/tls/ca.crt")
    context.verify_flags = ssl.VERIFY_DEFAULT
    peer = context.wrap_socket(socket.create_connection(("m4.wg", 4433)), server_hostname="m4")
    for line in sys.stdin.buffer:
        peer.sendall(line)
        print(peer.recv(1000).decode(), end="", flush=True)
"""


def leaders_and_terms(cluster: coppice.Cluster) -> list[object]:
    manager = cluster["m0"]
    etcd = json.loads(manager.exec("etcdctl endpoint status -w json").check().stdout)
    swarm = manager.exec("docker node ls --format '{{.Hostname}} {{.Status}} {{.ManagerStatus}}'")
    elections = "journalctl -u docker | grep -cE 'new election|became (candidate|leader)' || true"
    return [
        sorted((m["Endpoint"], m["Status"]["leader"], m["Status"]["raftTerm"]) for m in etcd),
        swarm.check().stdout,
        probe.run_everywhere(cluster, elections),
    ]


def swarm_connections(cluster: coppice.Cluster) -> list[set[str]]:
    """Swarm's mutual-TLS connections. One that was opened again would have another port."""
    script = "ss -Htn state established dport = 2377 | awk '{print $3, $4}'"
    return [set(lines.splitlines()) for lines in probe.run_everywhere(cluster, script)]


def handshakes(cluster: coppice.Cluster) -> list[str]:
    return probe.run_everywhere(cluster, "wg show wg0 latest-handshakes")


def ping_over_wireguard(cluster: coppice.Cluster) -> None:
    probe.run_everywhere(cluster, "for m in 0 1 2 3 4; do ping -qc1 -W2 m$m.wg || exit; done")


def oldest_handshake_s(cluster: coppice.Cluster) -> int:
    times = [int(line.split()[1]) for lines in handshakes(cluster) for line in lines.splitlines()]
    return int(cluster["m0"].exec("date +%s").stdout) - min(times)


def test_connections_carry_on_and_nobody_holds_an_election(fleet, long):
    base = fleet.create("swarm")
    assert next(base["m4"].start(["python3", "-c", TLS, "server"]).lines()) == "listening"
    client = base["m3"].start(["python3", "-c", TLS, "client"])
    client.write("before\n")
    assert next(client.lines()) == "BEFORE"
    elected, connections = leaders_and_terms(base), swarm_connections(base)
    assert all(connections)

    # WireGuard makes new keys every 120 s of its own accord, so fork well before that is due.
    def keys_are_fresh() -> bool:
        ping_over_wireguard(base)
        if oldest_handshake_s(base) < 80:
            return True
        probe.run_everywhere(base, "wg set wg0 private-key /dev/null; wg-quick strip wg0 >/run/wg")
        probe.run_everywhere(base, "wg setconf wg0 /run/wg")
        return False

    eventually(keys_are_fresh, "WireGuard's keys are fresh", patience_s=600)
    keys = handshakes(base)

    group = base.fork(48 if long else 4, clock="stepped")
    base.pause()
    group.advance(12)  # Longer than Swarm's and etcd's election timeouts.
    for copy in group:
        ping_over_wireguard(copy)
        assert handshakes(copy) == keys
        assert leaders_and_terms(copy) == elected
        assert all(old <= new for old, new in zip(connections, swarm_connections(copy)))
        twin = client.twin(copy)
        twin.write(f"in {copy.id}\n")
        assert f"in {copy.id}".upper() in twin.lines()
        twin.kill()

    base.resume()
    client.write("after\n")
    assert next(client.lines()) == "AFTER"
    assert leaders_and_terms(base) == elected


def met_dockers_race(cluster: coppice.Cluster, machine: str) -> bool:
    """Whether the leader marked it Down for a missed heartbeat just as it registered again."""
    [node] = json.loads(cluster["m0"].exec(f"docker node inspect {machine}").check().stdout)
    if (node["Status"]["State"], node["Status"].get("Message")) != ("down", "heartbeat failure"):
        return False
    logs = "".join(log.stdout for log in cluster.exec("journalctl -u docker -o cat"))
    times = re.findall(f'time="(\\S+)".*worker {node["ID"]} was successfully registered', logs)
    gap = max(map(datetime.fromisoformat, times)) - datetime.fromisoformat(node["UpdatedAt"])
    return abs(gap.total_seconds()) < 0.1


@pytest.mark.parametrize("listed_as", ["Unreachable", "Down.*Unreachable"], ids=["early", "late"])
def test_a_crashed_manager_rejoins_when_it_is_rebooted(fleet, listed_as):
    cluster = fleet.create("swarm", clock="stepped")

    def await_in_guest(machine: str, condition: str) -> coppice.Result:
        return cluster[machine].exec(f"until {condition}; do sleep 2; done", timeout=600)

    cluster["m1"].crash()
    await_in_guest("m0", f"docker node ls | grep -q 'm1 .*{listed_as}'").check()
    await_in_guest("m0", "etcdctl put written while-down").check()
    cluster["m1"].reboot()
    ready = await_in_guest("m1", "[ $(docker node ls | grep -cE 'Ready.*(Reachable|Leader)') = 3 ]")
    cluster["m1"].exec("[ $(docker node ls | grep -cE 'Reachable|Leader') = 3 ]").check()
    serves = "etcdctl endpoint health && curl -fsS -m 2 localhost/cgi-bin/hostname"
    await_in_guest("m1", serves).check()
    assert "while-down" in cluster["m1"].exec("etcdctl get written").check().stdout
    # Each guest's clock, less the cluster's.
    offsets = [float(date.stdout) - date.ended_ns / 1e9 for date in cluster.exec("date +%s.%N")]
    assert max(offsets) - min(offsets) < 0.5
    if listed_as == "Unreachable" and not ready.ok and met_dockers_race(cluster, "m1"):
        pytest.xfail("Docker leaves a node Down if it registers just as its heartbeat expires")
    ready.check()


def test_etcdctl_tells_a_flag_from_one_that_begins_like_it(fleet):
    with fleet.create("swarm", clock="stepped") as cluster:
        cluster["m0"].exec("etcdctl --key /etc/etcd/tls/key.pem put /greeting hello").check()
        listed = cluster["m0"].exec("etcdctl get --prefix /greet --keys-only")
        assert listed.stdout.split() == ["/greeting"], listed.stderr


def run(script: str, *arguments: str) -> str:
    command = [sys.executable, str(REPOSITORY / script), *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def test_the_demo():
    assert "identical, byte for byte" in run("examples/training_step.py", "--copies=4")


def test_the_training_load_gets_the_right_answers():
    options = "--json --group=3 --seconds=0.001 --think=0.01 --commands 20 20 --memory=16GiB"
    rollouts = json.loads(run("bench/training.py", *options.split()))["rollouts"]
    assert rollouts.pop("finished") >= 3
    assert not any(rollouts.values())


def test_a_container_gets_its_network_without_a_second_dockerd(fleet):
    machine = fleet.create("swarm", clock="stepped")["m3"]
    like_the_hook = '"path":"/proc/1/exe","args":["libnetwork-setkey"'
    look = 'echo "$TEXT"; wget -qO- 172.16.0.10'
    run = ["docker", "run", "--rm", "--env", f"TEXT={like_the_hook}", "busybox", "sh", "-c", look]
    machine.exec(
        """strace -f -qq -e trace=execve -o /run/started -p $(pidof containerd) >&- 2>&- &
           until grep -q '^TracerPid:.[1-9]' /proc/$(pidof containerd)/status; do sleep 0.1; done"""
    ).check()

    assert machine.exec(run).check().stdout == f"{like_the_hook}\nversion 1\n"
    started = re.findall(r'execve\("(.*?)"', machine.read("/run/started").decode())
    assert "/usr/bin/crun" in started
    assert not [each for each in started if re.fullmatch(r"/proc/\d+/exe", each)]

    refused = machine.exec(
        """controller=$(basename /run/docker/libnetwork/*.sock .sock)
           echo '{"id":"none","pid":1,"root":""}' |
             /usr/local/sbin/libnetwork-setkey -exec-root=/run/docker none $controller"""
    )
    assert refused.exit_code == 1
    assert "sandbox" in refused.stderr
