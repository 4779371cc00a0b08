"""An operator pastes a command twice, or mistypes one."""

import os
import subprocess

import pytest
from outages import free_address, log_of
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
