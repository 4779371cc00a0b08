"""Clusters of amd64 machines keep the main promises, beside riscv64 ones on the same host.

COPPICE_ARCH=amd64 runs any other file of tests on them (CONTRIBUTING.md).
"""

import os
import signal
import struct

import probe
import pytest
from command import output
from test_own_environment import docker_archive

import coppice

WORK = "head -c 64K /dev/urandom | gzip | tee /root/work | sha256sum; sync; cat /proc/uptime"


@pytest.fixture
def base(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped", arch="amd64")


def test_both_architectures_share_a_host_and_are_told_apart(local, fleet, base):
    other = fleet.create("minimal", clock="stepped", arch="riscv64")
    both = fleet.group([base, other])
    assert [r.stdout for r in both.exec("uname -m", machine="m0")] == ["x86_64\n", "riscv64\n"]
    assert [base.fork(1)[0].arch, other.arch] == ["amd64", "riscv64"]
    kept = [each.arch for each in fleet.environments() if each.name == "minimal"]
    assert kept == ["amd64", "riscv64"]
    assert local.json("create", "minimal", "--paused", "--arch=x86_64")["arch"] == "amd64"
    [host] = fleet.hosts()
    assert host.amd64_signature and host.amd64_signature in output(local, "hosts")
    assert host.amd64_signature in local.run("doctor").stdout


def test_forks_in_a_storm_equal_a_replay_and_stay_equal(base):
    probe.install(base)
    probe.start_storms(base, memory_mib=2)
    base.advance(0.01)
    group = base.fork(3, paused=True)
    base.advance(0.01)
    [replayed] = base.fork(1, paused=True, at=group.cut.moment)
    everyone = group + [replayed]
    assert len(set(everyone.digests())) == 1

    everyone.resume()
    assert len({r.check().stdout for r in everyone.exec("cat /proc/uptime", machine="m1")}) == 1
    assert len(set(everyone.digests())) == 1
    group[0]["m1"].exec("true")
    assert group[0].digest() != group[1].digest()


def test_a_crash_of_the_host_changes_nothing(local, fleet, base):
    probe.install(base)
    probe.start_packets(base)
    group = base.fork(2)
    group.exec(WORK, machine="m2")
    digests = group.digests()
    [host] = fleet.hosts()
    os.kill(host.pid, signal.SIGKILL)
    local.up()
    assert fleet.hosts()[0].pid != host.pid
    assert group.digests() == digests
    probe.assert_packets_arrived_exactly_once(group[0])


def test_a_file_names_the_architecture_and_an_export_keeps_it(fleet, tmp_path):
    (tmp_path / "environment.toml").write_text('arch = "amd64"\nmemory = "256MiB"\ndisk = "1GiB"\n')
    base = fleet.create(tmp_path, clock="stepped")
    imported = fleet.import_(base.export(tmp_path / "export"), clock="stepped")
    assert imported.arch == "amd64"
    both = fleet.group([base, imported])
    assert len({r.check().stdout for r in both.exec(WORK, machine="m0")}) == 1
    assert imported.digest() == base.digest()


def test_a_spare_boots_for_rescue_on_time_and_tells_a_panic_from_power_off(fleet):
    cluster = fleet.create("minimal", clock="stepped", arch="amd64", spare="judge")
    judge = cluster["judge"]
    assert cluster.status().states["judge"] == "powered off"
    judge.reboot(rescue=True)
    answer = judge.exec('uname -mn; test "$COPPICE_RESCUE"; ping -c1 172.16.0.10 >/dev/null')
    assert answer.check().stdout == "judge x86_64\n"
    # It was booted later than the others, and must have their clock all the same.
    times = [float(result.stdout) for result in cluster.exec("/bin/date +%s.%N")]
    assert max(times) - min(times) < 0.02

    for machine, key, state in ("m0", "o", "powered off"), ("m1", "c", "panicked"):
        with pytest.raises(coppice.MachineDown):
            cluster[machine].exec(f"echo {key} >/proc/sysrq-trigger; sleep 10")
        assert cluster.status().states[machine] == state


def test_a_program_for_another_architecture_says_so(base):
    i386 = b"\x7fELF\1\1\1".ljust(16, b"\0") + struct.pack("<HH", 2, 3) + bytes(200)
    for name, program in ("i386", i386), ("riscv64", probe.PROGRAMS["riscv64"].read_bytes()):
        base["m0"].write("/root/program", program, mode=0o755)
        for command in ["/root/program"], "./program", "unshare --root=/root /program":
            result = base["m0"].exec(command)
            assert result.exit_code == 126, result
            assert f"is a program for {name}, and this machine runs only" in result.stderr


def test_a_wrong_architecture_is_refused_with_its_cause(fleet, tmp_path):
    with pytest.raises(coppice.InvalidRequest, match='"arm64". Use "amd64" or "riscv64"'):
        fleet.create("minimal", arch="arm64")
    (tmp_path / "app.tar").write_bytes(docker_archive(b"", "riscv64"))
    (tmp_path / "environment.toml").write_text('arch = "amd64"\nimages = ["app.tar"]\n')
    with pytest.raises(coppice.BadEnvironment, match="linux/riscv64, but machines are linux/amd64"):
        fleet.create(tmp_path)


# Has the kernel count the stores to one byte with a debug register, as `perf stat -e mem:` does.
COUNT_STORES = r"""
    vec($watched, 7, 8) = 0;
    $address = unpack "Q", pack "p", $watched;
    ($breakpoint, $not_in_kernel, $writes, $perf_event_open) = (5, 32, 2, 298);
    $event = pack "LL x32 Q x4 LQQ x56", $breakpoint, 128, $not_in_kernel, $writes, $address, 1;
    open $counter, "<&=", syscall $perf_event_open, $event, 0, -1, -1, 0 or die $!;
    vec($watched, $_ % 2, 8) = 1 for 1..200;
    sysread $counter, $count, 8;
    print unpack "Q", $count;
"""


def test_a_hardware_watchpoint_counts_every_store_alike_in_siblings(fleet):
    siblings = fleet.create("minimal", "stepped", arch="amd64").fork(2)
    counts = [each["m0"].exec(["perl", "-e", COUNT_STORES]).check().stdout for each in siblings]
    assert counts == ["100", "100"]
    assert siblings[0].digest() == siblings[1].digest()
