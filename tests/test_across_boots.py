"""Clocks, randomness and uploaded files, across a machine's boot or its agent's restart."""

from pathlib import Path

import pytest

import coppice

EARLY_UNIT = """[Unit]
DefaultDependencies=no
Before=sysinit.target
[Service]
Type=oneshot
ExecStart=/bin/sh -c 'echo drawing-soon >/dev/console; sleep 0.2; head -c 16 /dev/urandom >/run/key'
[Install]
WantedBy=sysinit.target
"""


def keys_of(group: coppice.Group) -> set[bytes]:
    return {each["m0"].read("/run/key") for each in group}


@pytest.fixture
def stepped(fleet) -> coppice.Cluster:
    return fleet.create("minimal", "stepped")


def test_at_3_ghz_a_rebooted_machines_clock_agrees_with_one_that_has_run_for_hours(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text(
        'machines = 2\nmemory = "256MiB"\ncpu_speed = "3GHz"'
    )
    cluster = fleet.create(tmp_path, "stepped")
    cluster.advance(8 * 3600)
    cluster["m1"].reboot()
    cluster.advance(60)
    readings = [[int(each.stdout) for each in cluster.exec("date +%s%N")] for _ in range(6)]
    assert min(abs(second - first) for first, second in readings[1:]) < 300_000


def test_siblings_that_are_reseeded_during_a_boot_draw_their_own_keys(stepped):
    machine = stepped["m0"]
    machine.write("/etc/systemd/system/key.service", EARLY_UNIT)
    machine.exec("systemctl enable key && sync").check()
    machine.reboot()
    while "drawing-soon" not in machine.console():
        stepped.advance(0.1)
    assert len(keys_of(stepped.fork(3, reseed=True))) == 3
    assert len(keys_of(stepped.fork(3))) == 1


def reseeded_while_no_agent_runs(cluster: coppice.Cluster, draw_after_s: float) -> coppice.Group:
    cluster.advance(300)  # A young kernel changes its key every few seconds.
    draw = f"sleep {draw_after_s}; head -c 16 /dev/urandom >/run/key"
    find = "agent=$(systemctl show --value -p MainPID coppice-agent)"
    cluster["m0"].exec(f"{find}; (sleep 1; kill -9 $agent; {draw}) >/dev/null 2>&1 &").check()
    cluster.advance(1.02)
    group = cluster.fork(3, reseed=True)
    group.advance(3)
    return group


def test_a_new_agent_takes_up_a_reseed_that_the_last_one_missed(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text('memory = "256MiB"')
    cluster = fleet.create(tmp_path, "stepped", machine_version=4)  # It has no generation id.
    assert len(keys_of(reseeded_while_no_agent_runs(cluster, draw_after_s=1))) == 3


def test_a_reseed_takes_effect_before_the_new_agent_has_started(stepped):
    assert len(keys_of(reseeded_while_no_agent_runs(stepped, draw_after_s=0.04))) == 3


def test_each_reseed_takes_effect_while_the_agent_is_frozen(stepped):
    stepped.advance(300)
    draw = "sleep 1; echo key=$(cat /proc/sys/kernel/random/uuid) >/dev/console"
    freeze = "echo 1 >/sys/fs/cgroup/system.slice/coppice-agent.service/cgroup.freeze"
    script = f"sleep 1; {freeze}; {draw}; {draw}"
    stepped["m0"].exec(["systemd-run", "sh", "-c", script]).check()
    stepped.advance(1.5)

    def next_keys(group: coppice.Group) -> set[str]:
        group.advance(1)
        return {each["m0"].console().split("key=")[-1][:36] for each in group}

    children = stepped.fork(3, reseed=True)
    assert len(next_keys(children)) == 3
    assert len(next_keys(children[0].fork(3, reseed=True))) == 3
    assert len(next_keys(children[0].fork(3))) == 1


def test_an_uploaded_folders_files_are_whole_once_their_names_have_reached_the_disk(
    stepped, tmp_path: Path
):
    files = {f"{digits}.conf": b"x" * 10**digits for digits in range(6)}
    for name, content in files.items():
        (tmp_path / name).write_bytes(content)
    machine = stepped["m0"]
    machine.upload(tmp_path, "/etc/app")
    machine.write("/etc/installed", "yes")  # This commits the file system's journal.
    machine.reboot()
    assert {name: machine.read(f"/etc/app/{name}") for name in files} == files
