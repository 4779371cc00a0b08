"""A host that is slow to stop, or cannot start, takes no cluster with it."""

import os
import shutil
import signal
import subprocess
import time
from functools import partial
from pathlib import Path
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from failing_disk import FailingDisk
from outages import (
    etcd_addresses,
    etcdctl,
    free_address,
    joined,
    kill,
    log_of,
    pid_of,
    running,
    stopped,
)
from waiting import PATIENCE_S, eventually

from coppice.local import PROGRAM, LocalFleet


def start_host(
    local: LocalFleet, *options: str, program: Path = PROGRAM, crash_at: str = "", plant: str = ""
) -> subprocess.Popen[bytes]:
    command = [str(program), "host", f"--listen={free_address()}", "--memory=2GiB", "--threads=1"]
    env = {
        **os.environ,
        "COPPICE_DIR": str(local.dir),
        "COPPICE_CRASH_AT": crash_at,
        "COPPICE_PLANT": plant,
    }
    with open(local.dir / "logs/x.log", "a") as log:
        return subprocess.Popen([*command, *options], env=env, stdout=log, stderr=log)


@pytest.mark.parametrize("fate", ["deleted", "replaced"])
def test_a_host_whose_folder_has_gone_stops_and_leaves_the_next_one_alone(fate):
    with LocalFleet("1GiB", threads=1) as local:
        with local.connect() as fleet:
            fleet.create("minimal", clock="stepped")["m0"].exec("true").check()
        pid, folder = pid_of(local, "h0"), local.dir / "hosts/h0"
        with stopped(pid):
            if fate == "deleted":
                shutil.rmtree(folder)
            else:
                shutil.copytree(folder.rename(local.dir / "aside"), folder)
        eventually(lambda: not running(pid), "the host has stopped")
        assert "has been deleted or replaced" in log_of(local, "h0")
        assert "checkpointing every cluster" not in log_of(local, "h0")


def test_times_to_live_stand_still_while_the_last_host_stops(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", threads=2, env=disk.env) as local, local.connect() as fleet:

        def ticks() -> int:
            members = etcd_addresses(local.dir)
            found = eventually(
                lambda: etcdctl(local.dir, members, "get", "coppice/tree/clock"), "etcd answers"
            )
            return int(found["kvs"][0]["version"]) if "kvs" in found else 0

        cluster = fleet.create("minimal", clock="stepped", ttl=3600)
        cluster["m0"].exec("echo precious > /root/work").check()
        eventually(ticks, "the clock runs")
        pid = pid_of(local, "h0")
        with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
            os.kill(pid, signal.SIGTERM)
            eventually(lambda: "before stopping" in log_of(local, "h0"), "h0 begins to stop")
            before = ticks()
            time.sleep(4)
            assert running(pid)
            assert ticks() <= before + 1  # One tick may have been under way.
        eventually(lambda: not running(pid), "h0 has stopped")


def test_a_name_that_is_not_utf8_is_refused_and_such_a_folder_is_not():
    latin1 = os.fsdecode(b"donn\xe9es")
    with LocalFleet("2GiB", threads=1) as local, local.connect(patience=20) as fleet:
        folder = f"--dir={local.dir}/hosts/{latin1}"
        assert start_host(local, folder).wait(PATIENCE_S) == 1
        assert start_host(local, folder, "--name=x", f"--rack={latin1}").wait(PATIENCE_S) == 1
        assert log_of(local, "x").count("'donn?es' is not UTF-8") == 2

        with start_host(local, folder, "--name=x") as host:
            try:
                eventually(lambda: sum(each.serving for each in fleet.hosts()) == 2, "x serves")
            finally:
                host.kill()


@pytest.mark.parametrize("crash_at", ["", "journal.registered"])
def test_a_host_that_fails_at_each_start_gives_up_its_clusters_and_can_come_back(
    tmp_path, crash_at
):
    broken = Path(shutil.copy(PROGRAM, tmp_path))  # It has no engine beside it.
    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        with joined(local, "x"):
            cluster = fleet.create("minimal", clock="stepped", host="x")
            cluster["m0"].exec("echo saved > /root/note").check()
        options = [f"--dir={local.dir}/hosts/x"]
        host = start_host(local, *options, program=broken, crash_at=crash_at)

        def is_adopted() -> bool:
            nonlocal host
            if host.poll() is not None:
                host = start_host(local, *options, program=broken, crash_at=crash_at)
            return fleet.get(cluster.id).host == "h0"

        try:
            eventually(is_adopted, "h0 has the cluster")
        finally:
            host.kill()
            host.wait()
        assert cluster["m0"].exec("cat /root/note").stdout == "saved\n"
        with joined(local, "x"):
            cluster.move("x")


def test_a_host_whose_recoveries_keep_being_cut_short_gives_up_its_clusters():
    """Its processes last for longer than a lease, and none finishes a recovery."""
    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        with joined(local, "x") as first:
            cluster = fleet.create("minimal", clock="stepped", host="x")
            cluster["m0"].exec("echo saved > /root/note").check()
            first.kill()

        def has_gone_on(lives: int) -> bool:
            is_adopted = fleet.get(cluster.id).host == "h0"
            return is_adopted or log_of(local, "x").count(" serves on ") > lives

        for lives in range(1, 6):
            with start_host(local, f"--dir={local.dir}/hosts/x", plant="recovery.stalls") as host:
                try:
                    eventually(partial(has_gone_on, lives), "x serves, or h0 has the cluster")
                    if fleet.get(cluster.id).host == "h0":
                        break
                    time.sleep(5.5)
                finally:
                    host.kill()
        assert fleet.get(cluster.id).host == "h0"
        assert cluster["m0"].exec("cat /root/note").stdout == "saved\n"


def test_answers_from_other_clusters_do_not_excuse_a_command_that_never_ends():
    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        quick = fleet.create("minimal", clock="stepped")
        slow = fleet.create("minimal")

        def has_count(lives: int) -> bool:
            return (local.dir / "hosts/h0/short-lives").stat().st_size == lives

        with ThreadPoolExecutor() as threads:
            command = "touch /run/begun; until test -e /run/end; do sleep 1; done"
            waiting = threads.submit(slow["m0"].exec, command, timeout=3600)
            try:
                eventually(lambda: slow["m0"].exec("test -e /run/begun").exit_code == 0, "it runs")
                for lives in range(1, 4):
                    kill(local, "h0")
                    local.up()
                    for cluster in slow, quick:
                        cluster["m0"].exec("true").check()
                    eventually(partial(has_count, lives), "this life still counts")
            finally:
                slow["m0"].exec("touch /run/end")
            waiting.result().check()
        eventually(partial(has_count, 0), "the count is cleared")


def test_being_polled_between_its_crashes_does_not_clear_a_hosts_record():
    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal")

        def has_counted_three() -> bool:
            kill(local, "h0")
            local.up()
            for _ in range(20):
                fleet.get(cluster.id)
                time.sleep(0.05)
            return (local.dir / "hosts/h0/short-lives").stat().st_size >= 3

        eventually(has_counted_three, "three short lives in a row are counted")


def test_a_host_that_answers_between_its_crashes_is_not_kept_away():
    with LocalFleet("2GiB", 2, threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped", host="h1")
        for _ in range(12):
            cluster["m0"].exec("true").check()
            kill(local, "h1")
            local.up()
        assert "keeps failing" not in log_of(local, "h1")


def test_up_starts_a_host_again_that_was_still_stopping(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("2GiB", threads=1, env=disk.env) as local, ThreadPoolExecutor() as threads:
        with local.connect() as fleet:
            cluster = fleet.create("minimal", clock="stepped")
            cluster["m0"].exec("echo kept > /root/note").check()
            with disk.failing("sync", "delay", local.dir / "hosts/h0/store"):
                os.kill(pid_of(local, "h0"), signal.SIGTERM)
                eventually(lambda: "before stopping" in log_of(local, "h0"), "h0 begins to stop")
                up = threads.submit(local.up)
                wait([up], timeout=2)  # For it to look. The test holds even if it has not yet.
            up.result()
            assert cluster["m0"].read("/root/note") == b"kept\n"


def test_etcd_takes_no_option_and_no_proxy_from_the_environment():
    env = {"ETCD_NAME": "mine", "ETCD_VERSION": "3.5.16", "https_proxy": f"http://{free_address()}"}
    with LocalFleet("1GiB", threads=1, env=env) as local:
        # It never calls a loopback address through a proxy, so that is looked at and not tried.
        with open(f"/proc/{pid_of(local, 'etcd0')}/environ") as variables:
            assert "https_proxy" not in variables.read()
