"""An operator pastes a command twice, mistypes one, or replaces a host or a disk."""

import json
import os
import shutil
import subprocess

import pytest
from etcd_members import replace_folder
from outages import ETCD, free_address, kill, log_of
from waiting import PATIENCE_S, eventually

from coppice.local import PROGRAM, LocalFleet


@pytest.mark.parametrize(
    "options, refusal",
    [
        (["--spare", ""], ""),
        (["--etcd=a:7379,a:7380,a:7385"], "also needs the next two ports"),
        (["--etcd=a:7379,b:7379,c:99999"], "is not an ADDRESS:PORT"),
    ],
)
def test_init_fleet_takes_an_empty_spare_and_no_impossible_port(tmp_path, options, refusal):
    command = [str(PROGRAM), "init-fleet", f"--dir={tmp_path}/fleet", "--hosts=a:7400", *options]
    done = subprocess.run(command, capture_output=True, text=True)
    assert refusal in done.stderr and (done.returncode == 0) == (not refusal)


def test_a_host_that_advertises_a_running_hosts_address_does_not_take_its_name():
    with LocalFleet("1GiB", threads=1) as local:
        address, env = free_address(), {**os.environ, "COPPICE_DIR": str(local.dir)}
        host = [str(PROGRAM), "host", "--memory=1GiB", "--threads=1", f"--advertise={address}"]
        first = [*host, f"--dir={local.dir}/hosts/a", f"--listen={address}"]
        second = [*host, f"--dir={local.dir}/hosts/b", f"--listen={free_address()}"]
        with open(local.dir / "logs/a.log", "w") as log:
            running = subprocess.Popen(first, env=env, stdout=log, stderr=log)
        try:
            eventually(lambda: "serves on" in log_of(local, "a"), "the first serves")
            done = subprocess.run(second, env=env, capture_output=True, timeout=PATIENCE_S)
            assert done.returncode != 0 and b"has the name" in done.stderr
        finally:
            running.kill()
            running.wait()


def remove(local: LocalFleet, host: str) -> None:
    local.json("drain", host)
    kill(local, host)
    eventually(lambda: local.run("hosts", "remove", host).returncode == 0, "it is removed")


def test_up_gives_a_new_host_a_name_of_its_own_after_one_was_edited_out():
    with LocalFleet("256MiB", 3, 1) as local:
        local.down()
        saved = json.loads((local.dir / "fleet.json").read_text())
        del saved["hosts"][1]
        (local.dir / "fleet.json").write_text(json.dumps(saved))
        hosts = local.json("up", "--hosts=3")["hosts"]
        assert [each["name"] for each in hosts] == ["h0", "h2", "h3"]


def test_doctor_does_not_ask_for_a_host_that_was_removed():
    with LocalFleet("256MiB", 2, 1) as local:
        remove(local, "h1")
        findings = json.loads(local.run("doctor", "--json").stdout)
        [found] = [each for each in findings if each["check"] == "endpoints"]
        assert found["grade"] == "warning" and "has no host at" in str(found)


def test_up_fails_while_a_running_host_refuses_an_old_etcd(tmp_path):
    with LocalFleet("1GiB", threads=1) as local:
        kill(local, *ETCD)
        shutil.copytree(local.dir / "etcd", tmp_path / "old")
        local.up()
        local.json("create", "minimal", "--paused")
        kill(local, *ETCD)
        replace_folder(local.dir / "etcd", tmp_path / "old")
        assert "lost writes" in local.run("up").stderr
        assert "refusing" in local.run("status").stdout
        said = local.run("doctor").stdout
        assert "h0 refuses etcd, which has lost writes" in said and "cannot reach" not in said
        kill(local, "h0")
        assert "lost writes that it acknowledged to h0" in local.run("doctor").stdout
