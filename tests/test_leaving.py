"""A host exits with 0 only if its disk may go, whatever else happens while it leaves."""

import base64
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import pytest
from etcd_members import Members, killed_afterwards
from failing_disk import FailingDisk
from outages import ETCD, etcd_addresses, etcdctl, joined, log_of, paused
from test_copies import MIB, holders, store_of
from test_failover import notes, root_on
from test_handover import (
    DISK_IS_NEEDED,
    LEAVERS,
    await_environment,
    owners,
    stop_together,
    terminate,
    treasure_on_three_leavers,
)
from test_starts_and_stops import start_host
from waiting import PATIENCE_S, eventually, is_stopped

import coppice
from coppice.local import LocalFleet

HASTY = {"COPPICE_TIMINGS": "copies_await_hosts=1,handover_awaits_hosts=1"}
PATIENT = {
    "COPPICE_TIMINGS": "copies_await_hosts=600,handover_awaits_hosts=600,stop_awaits_etcd=600"
}
Host = subprocess.Popen[bytes]


def await_log(local: LocalFleet, words: str, *names: str) -> None:
    eventually(lambda: all(words in log_of(local, each) for each in names), f"{names}: '{words}'")


def names_under(local: LocalFleet, folder: str) -> list[str]:
    """It asks etcd, since a paused host would hold up any other's answer."""
    found = etcdctl(
        local.dir, etcd_addresses(local.dir), "get", "--prefix", f"coppice/tree/{folder}/"
    )
    keys = [base64.b64decode(each["key"]).decode() for each in (found or {}).get("kvs", [])]
    return [key.rpartition("/")[2] for key in keys]


@contextmanager
def lingering(local: LocalFleet, fleet: coppice.Fleet, **hosts: Host) -> Iterator[None]:
    """These hosts have had SIGTERM, and wait for z's last checkpoint until the block ends."""
    disk = FailingDisk(local.dir)
    env = {**disk.env, "COPPICE_TIMINGS": "disk_hung=3600"}
    # As it is ephemeral it is given no copy, which its disk would hold up.
    with joined(local, "z", env=env, options=["--ephemeral"]) as slow:
        root_on(fleet, "z")
        await_environment(fleet)
        with disk.failing("sync", "delay", store_of(local, "z")):
            slow.send_signal(signal.SIGINT)
            await_log(local, "before stopping", "z")
            for host in hosts.values():
                host.terminate()
            await_log(local, "before stopping", *hosts)
            eventually(lambda: {*hosts} <= {*names_under(local, "leaving")}, "they are leaving")
            yield
            assert all(host.poll() is None for host in hosts.values())
            slow.kill()
    for host in hosts.values():
        host.wait(PATIENCE_S)


def test_new_copies_go_to_hosts_that_stay(rng):
    with LocalFleet("1GiB", 2, 1) as local, local.connect() as fleet, ExitStack() as stack:
        _, x1, x2 = (stack.enter_context(joined(local, name)) for name in LEAVERS)
        cluster = root_on(fleet, "x0")
        with lingering(local, fleet, x1=x1, x2=x2):
            cluster["m0"].write("/run/file", data := rng.randbytes(MIB))
            assert {"h0", "h1", "x0"} <= {*holders(local, data[1000:1032])}
        assert [x1.returncode, x2.returncode] == [0, 0]


def test_a_leaving_host_that_takes_a_copy_which_no_other_will_keeps_its_disk(tmp_path, rng):
    disk = FailingDisk(tmp_path)
    with (
        LocalFleet("1GiB", 1, 1, disk.env) as local,
        local.connect() as fleet,
        joined(local, "x0"),
        joined(local, "x1", env=HASTY) as leaver,
        ExitStack() as full,
    ):
        cluster = root_on(fleet, "x0")
        with lingering(local, fleet, x1=leaver):
            full.enter_context(disk.failing("write", "no room", store_of(local, "h0")))
            cluster["m0"].write("/run/file", data := rng.randbytes(MIB))
            assert {"x0", "x1"} <= {*holders(local, data[1000:1032])}
        assert leaver.returncode == DISK_IS_NEEDED
        assert "has 1 of 2 copies on hosts that stay" in log_of(local, "x1")


def test_a_drain_counts_no_copy_on_a_host_that_is_leaving(rng):
    no_repair = {"COPPICE_PLANT": "data.no_repair"}
    with LocalFleet(
        "1GiB", 3, 1, no_repair
    ) as local, local.connect() as fleet, ExitStack() as stack:
        _, x1, x2 = (stack.enter_context(joined(local, name, env=no_repair)) for name in LEAVERS)
        _, sample = treasure_on_three_leavers(local, fleet, rng)
        with lingering(local, fleet, x1=x1, x2=x2):
            fleet.drain("x0")
            assert {"h0", "h1", "h2"} <= {*holders(local, sample)}


def test_a_copy_that_the_journal_has_yet_to_name_is_left_behind_too():
    no_failover = {"COPPICE_TIMINGS": "failover_settles=3600"}  # An heir would save it afresh.
    frozen = {"COPPICE_FREEZE_AT": "checkpoint.stored"}
    with LocalFleet(
        "1GiB", 2, 1, no_failover
    ) as local, local.connect() as fleet, ExitStack() as stack:
        owner = stack.enter_context(joined(local, "x0", env=frozen))
        leavers = [
            stack.enter_context(joined(local, name, env=no_failover)) for name in ("x1", "x2")
        ]
        cluster = root_on(fleet, "x0")
        made = cluster["m0"].exec("head -c 65536 /dev/urandom >/run/f; od -An -tx1 -N32 /run/f")
        cluster.protect()
        eventually(lambda: is_stopped(owner.pid), "x0 has copied a checkpoint")
        assert holders(local, sample := bytes.fromhex(made.stdout)) == LEAVERS
        assert stop_together(*leavers) == [0, 0]
        assert {"h0", "h1"} <= {*holders(local, sample)}


@pytest.mark.parametrize("others", ["come back", "stay away"])
def test_hosts_whose_leases_have_lapsed_still_stay(others, rng):
    env = PATIENT if others == "come back" else HASTY
    with LocalFleet("1GiB", 2, 1) as local, ExitStack() as stack:
        leavers = [stack.enter_context(joined(local, name, env=env)) for name in LEAVERS]
        with local.connect() as fleet:
            _, sample = treasure_on_three_leavers(local, fleet, rng)
        with paused(local, "h0", "h1"):
            eventually(
                lambda: names_under(local, "alive") == LEAVERS, "h0 and h1 have lost their leases"
            )
            for host in leavers:
                host.terminate()
            await_log(local, "before stopping", "x1", "x2")
            if others == "stay away":
                assert [host.wait(PATIENCE_S) for host in leavers] == [DISK_IS_NEEDED] * 3
                assert "These are down: h0, h1" in log_of(local, "x1")
                return
        assert [host.wait(PATIENCE_S) for host in leavers] == [0, 0, 0]
        assert {"h0", "h1"} <= {*holders(local, sample)}
        assert "handed over 1 clusters" in log_of(local, "x0")


def test_each_host_says_whether_its_disk_may_go_as_a_fleet_shrinks():
    with LocalFleet("1GiB", 1, 1) as local, local.connect() as fleet:
        root = root_on(fleet, "h0")
        with joined(local, "x0") as host:
            await_environment(fleet)
            assert stop_together(host) == [0], "in a fleet of two, one copy is all there can be"
        with joined(local, "x0") as host:
            host.send_signal(signal.SIGINT)
            assert host.wait(PATIENCE_S) == DISK_IS_NEEDED
        with joined(local, "x0") as first, joined(local, "x1") as second:
            await_environment(fleet)
            assert stop_together(first) == [0]
            assert stop_together(second) == [DISK_IS_NEEDED], "only h0 stays"
        assert notes(root) == ["root"]


def test_an_ephemeral_host_is_no_place_to_leave_copies():
    with LocalFleet("1GiB", 1, 1) as local, local.connect() as fleet:
        with joined(local, "e0", options=["--ephemeral"]), joined(local, "x0") as host:
            root_on(fleet, "x0")
            terminate(local, "h0")
            assert stop_together(host) == [DISK_IS_NEEDED]


def test_a_host_that_has_not_joined_keeps_its_disk_unless_that_is_empty():
    with LocalFleet("1GiB", 1, 1) as local:
        with local.connect() as fleet, joined(local, "x0"):
            root_on(fleet, "x0")
        with paused(local, *ETCD):
            hosts = [start_host(local, f"--dir={local.dir}/hosts/{name}") for name in ("x0", "new")]
            eventually(lambda: log_of(local, "x").count("waiting for etcd") == 2, "they wait")
            assert stop_together(*hosts) == [DISK_IS_NEEDED, 0]
        assert "Keep this host's disk" in log_of(local, "x")


def test_a_hand_over_waits_for_etcd():
    env = {"COPPICE_TIMINGS": "lease=3600,etcd_patience=1,stop_awaits_etcd=600"}
    with LocalFleet("1GiB", 1, 1, env) as local, local.connect() as fleet:
        with joined(local, "x0", env=env) as host:
            root = root_on(fleet, "x0")
            with paused(local, *ETCD):
                host.terminate()
                outcomes = "hand-over waits for etcd", "handed over"
                eventually(
                    lambda: any(each in log_of(local, "x0") for each in outcomes), "it tries"
                )
            assert host.wait(PATIENCE_S) == 0
        assert "handed over 1 clusters" in log_of(local, "x0")
        assert owners(fleet) == {root.id: "h0"}


def test_a_host_outlives_its_terminal():
    with LocalFleet("1GiB", 1, 1) as local, joined(local, "x0") as host:
        host.send_signal(signal.SIGHUP)
        host.send_signal(signal.SIGINT)
        assert host.wait(PATIENCE_S) == DISK_IS_NEEDED


def test_a_member_of_etcd_outlives_its_terminal(tmp_path):
    with killed_afterwards(Members(tmp_path / "fleet")) as members:
        members.processes[0].send_signal(signal.SIGHUP)
        members.stop(0)
        assert members.says(f"Stopped by SIGTERM from process {os.getpid()}.")
