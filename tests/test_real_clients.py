"""The host's own docker, etcdctl, curl and ssh talk to one chosen copy, and to no other."""

import os
import subprocess
from pathlib import Path

import pytest
from command import forwarded
from waiting import eventually

import coppice

SCRIPTS = Path(__file__).parents[1] / "scripts"
SSH_ENVIRONMENT = """
memory = "512MiB"
packages = ["openssh-server"]
ready = "systemctl is-active ssh"
"""


def run(*words: object, stdin: bytes = b"") -> bytes:
    """No proxy or context of the user's comes between."""
    env = {"PATH": os.environ["PATH"], "HOME": "/nonexistent"}
    done = subprocess.run(list(map(str, words)), input=stdin, capture_output=True, env=env)
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.fixture
def copies(fleet) -> coppice.Group:
    return fleet.create("swarm", "stepped").fork(2)


def test_docker(local, copies, rng):
    chosen, other = copies
    program = subprocess.check_output(SCRIPTS / "fetch-docker-client", text=True).strip()
    with forwarded(local, chosen, "m0", "/run/docker.sock") as port:
        docker = (program, "-H", f"tcp://127.0.0.1:{port}")
        assert run(*docker, "service", "ls", "--format={{.Name}}") == b"web\n"
        # This takes over its connection, and closes one direction before the other.
        data = rng.randbytes(300_000)
        container = ("run", "-i", "--name=mine", "--network=none", "--log-driver=none", "busybox")
        assert run(*docker, *container, "cat", stdin=data) == data
    assert chosen["m0"].exec("docker container inspect mine").ok
    assert not other["m0"].exec("docker container inspect mine").ok


def test_etcdctl(copies, tmp_path):
    chosen, other = copies
    chosen["m1"].download("/etc/etcd/tls", tmp_path)
    with chosen["m1"].forward(2379) as forward:
        etcdctl = (
            "etcdctl",
            f"--endpoints=https://127.0.0.1:{forward.port}",
            f"--cacert={tmp_path}/ca.crt",
            f"--cert={tmp_path}/certificate.pem",
            f"--key={tmp_path}/key.pem",
            # Guests have a date of their own, so their certificates need not be valid here.
            "--insecure-skip-tls-verify",
            "--dial-timeout=10m",
            "--command-timeout=10m",
            "--keepalive-timeout=10m",
        )
        run(*etcdctl, "put", "from", "outside")
        assert run(*etcdctl, "get", "from") == b"from\noutside\n"
    assert chosen["m4"].exec("etcdctl get from").stdout == "from\noutside\n"
    assert other["m4"].exec("etcdctl get from").check().stdout == ""


def test_curl(local, copies):
    for copy in copies:
        copy["m3"].exec(f"echo {copy.id} >/run/name; busybox httpd -p 8080 -h /run").check()
    for copy in copies:
        with forwarded(local, copy, "m3", 8080) as port:
            assert run("curl", "-fsS", f"127.0.0.1:{port}/name").decode() == f"{copy.id}\n"
    # The Swarm's routing mesh.
    with copies[0]["m3"].forward(80) as forward:
        assert run("curl", "-fsS", f"127.0.0.1:{forward.port}") == b"version 1\n"


def test_ssh_carries_on_through_a_fork(local, fleet, tmp_path):
    (tmp_path / "environment.toml").write_text(SSH_ENVIRONMENT)
    chosen, other = fleet.create(tmp_path, "stepped").fork(2, clock="live")
    run("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", tmp_path / "key")
    chosen["m0"].upload(tmp_path / "key.pub", "/root/.ssh/authorized_keys")
    options = ["StrictHostKeyChecking=no", "UserKnownHostsFile=/dev/null", "BatchMode=yes"]
    sessions = "pgrep -x cat"

    with forwarded(local, chosen, "m0", 22) as port:
        ssh = ["ssh", "-qFnone", f"-i{tmp_path}/key", f"-p{port}", *(f"-o{o}" for o in options)]
        pipe = subprocess.PIPE
        with subprocess.Popen([*ssh, "root@127.0.0.1", "cat"], stdin=pipe, stdout=pipe) as session:
            assert session.stdin and session.stdout
            os.write(session.stdin.fileno(), b"before\n")
            assert session.stdout.readline() == b"before\n"
            [child] = chosen.fork(1)
            eventually(lambda: not child["m0"].exec(sessions).ok, "the child's session has ended")
            assert chosen["m0"].exec(sessions).ok and not other["m0"].exec(sessions).ok
            assert session.communicate(b"after\n")[0] == b"after\n"
        assert session.returncode == 0
