"""A replay that nobody wants any more is ended, and no wait rests on one that is stalled."""

import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import probe
import pytest
from failing_disk import FailingDisk
from host_meter import MIB, HostMeter
from outages import Wire, connect_to, free_address, joined, kill, log_of, pid_of, running
from small_disk import fill_up, on_a_small_disk
from test_copies import store_of
from test_hangs import ends
from test_recovery import counter
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

STALLING = {"COPPICE_PLANT": "replay.stall", "COPPICE_TIMINGS": "early_replay_kept=3600"}
NO_STANDBYS = {"COPPICE_STANDBY_EVERY": "150"}  # So that a replay goes all the way.
NOISE = "test $(hostname) != m4 || probe write /dev/shm/noise 600 1"


def reserved_bytes(fleet: coppice.Fleet) -> int:
    """Each replay has a reservation for as long as it is in the engine."""
    return next(each.reserved_bytes for each in fleet.hosts() if each.name == "h0")


def test_a_fork_of_the_past_ends_at_its_deadline_and_a_recovery_with_a_prune():
    with LocalFleet("2GiB", threads=2, env=STALLING) as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped")
        [cluster] = root.fork(1, history=3600)
        root.prune()  # So that after a restart only the replay can have a reservation.
        began_s = cluster.status().moment.instant_ns / 1e9
        cluster.advance(2)
        fleet.list().pause()
        before = reserved_bytes(fleet)
        with pytest.raises(coppice.DeadlineExceeded):
            cluster.fork(1, at=began_s + 1, deadline=2)
        eventually(lambda: reserved_bytes(fleet) <= before, "the fork's replay has been dropped")

        kill(local, "h0")
        local.up()
        eventually(lambda: reserved_bytes(fleet) > 0, "a replay has begun")
        fleet.list().prune()
        eventually(lambda: reserved_bytes(fleet) == 0, "the recovery has been dropped")


def test_a_replay_that_nobody_waits_for_begins_with_short_parts():
    """A client that comes hastens only the next part, and a busy host starves the one under way."""
    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        cluster.advance(0.2)
        kill(local, "h0")
        local.up()
        eventually(lambda: f"recovered {cluster.id}" in log_of(local, "h0"), "it is recovered")
        parts = re.findall(rf"ran {cluster.id} unasked in (\d+) parts", log_of(local, "h0"))
        assert sum(map(int, parts)) >= 5


def test_a_client_hastens_the_replay_of_an_ancestor_that_its_cluster_waits_for():
    """As on a host that others keep busy, a replay that nobody asks for gets no time at all."""
    starving = {"COPPICE_PLANT": "replay.starve_unasked"}
    with LocalFleet("2GiB", threads=1, env=starving) as local, local.connect() as fleet:
        parent = fleet.create("minimal", paused=True)
        parent.advance(0.2)
        [child] = parent.fork(1, paused=True)
        kill(local, "h0")
        local.up()
        # Whichever is recovered first replays the parent's history for both.
        loaded = eventually(
            lambda: re.findall(rf"loaded ({parent.id}|{child.id})", log_of(local, "h0")),
            "a replay has begun",
        )
        other = child if loaded[0] == parent.id else parent
        other.advance(0.01, deadline=PATIENCE_S)


def test_check_ends_and_counts_the_clusters_whose_replays_get_no_time():
    with LocalFleet("2GiB", threads=1, env=STALLING) as local, local.connect() as fleet:
        fleet.create("minimal", paused=True).advance(0.2)
        kill(local, "h0")
        local.up()
        checked = local.run("check")
        assert checked.returncode == 0, checked
        assert "Still being replayed, so checked only as stored: 1 cluster." in checked.stdout
        assert "All is well" not in checked.stdout


def test_an_heir_drops_its_early_replays_when_the_owner_answers_again():
    wire = Wire(free_address())
    with LocalFleet("2GiB", threads=2, env=STALLING) as local, local.connect() as fleet:
        with joined(local, "owner", behind=wire):
            cluster = fleet.create("minimal", host="owner")
            cluster["m0"].exec("sleep 1").check()
            wire.cut = {"requests", "replies"}
            eventually(lambda: reserved_bytes(fleet) > 0, "a replay has begun")
            wire.cut = set()
            eventually(lambda: reserved_bytes(fleet) == 0, "the early replay has been dropped")
            assert fleet.get(cluster.id).host == "owner"
    wire.close()


def moment_before_much_noise(
    fleet: coppice.Fleet, base: coppice.Cluster
) -> tuple[coppice.Cluster, coppice.Moment] | None:
    """None if a digest or a checkpoint fell amid the noise, since a check could end there."""

    def count_stops() -> int:
        return counter(fleet, "digests_recorded") + counter(fleet, "checkpoints_taken")

    before = count_stops()
    [cluster] = base.fork(1, history=3600)
    eventually(lambda: count_stops() > before, "the fork has its digest")
    cluster.advance(0.01)
    before = count_stops()
    with ThreadPoolExecutor(1) as thread:
        writing = thread.submit(cluster.exec, NOISE)
        while not wait([writing], 0.5).done:
            cluster.status()  # One that clients leave alone gets a digest.
    assert all(each.ok for each in writing.result())
    if count_stops() > before + 1:
        cluster.prune()
        return None
    # It is among the inputs of one request, where the first run cannot have had a digest.
    return cluster, [each for each in cluster.history() if each.machine == "m4"][-1].moment


def test_a_moment_whose_sequel_no_longer_fits_is_refused_unless_it_may_be_unchecked():
    with on_a_small_disk("512MiB") as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        probe.install(base)
        found = eventually(
            lambda: moment_before_much_noise(fleet, base), "nothing is saved amid it"
        )
        assert found
        cluster, moment = found
        cluster["m4"].reboot()
        cluster["m4"].exec("true").check()
        assert fleet.check().problems == []  # Which collects the noise.
        fill_up(HostMeter(fleet).store, leaving_bytes=100 * MIB)
        with pytest.raises(coppice.BudgetExceeded, match="cannot be checked.*allow_unchecked"):
            cluster.fork(1, at=moment, wait=PATIENCE_S, deadline=2 * PATIENCE_S)
        assert len(fleet.list()) == 2
        [child] = cluster.fork(
            1, at=moment, allow_unchecked=True, wait=PATIENCE_S, deadline=2 * PATIENCE_S
        )
        child["m4"].exec("test ! -e /dev/shm/noise").check()


def larger_than_memory(fleet: coppice.Fleet) -> tuple[coppice.Cluster, float]:
    """A cluster on h0, and the instant by which it had written more than a host's 400 MiB."""
    cluster = fleet.create("minimal", clock="stepped", host="h0", history=3600)
    probe.install(cluster)
    written = cluster["m0"].exec("probe write /dev/shm/noise 450 1", timeout=600).check()
    assert written.ended_ns
    return cluster, written.ended_ns / 1e9


def test_a_moment_that_no_longer_fits_is_refused(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("400MiB", 2, 2, disk.env | NO_STANDBYS) as local, local.connect() as fleet:
        cluster, written_s = larger_than_memory(fleet)
        cluster["m0"].reboot()
        cluster["m0"].exec("true").check()
        assert fleet.check().problems == []  # Which collects the noise.
        with disk.failing("write", "no room", store_of(local, "h0")):
            with pytest.raises(coppice.BudgetExceeded, match="the replay does not fit"):
                cluster.fork(1, at=written_s - 0.01, deadline=PATIENCE_S)
        with disk.failing("write", "error", store_of(local, "h0")), connect_to(local, "h0") as once:
            with pytest.raises(coppice.Unavailable):
                once.get(cluster.id).fork(1, at=written_s - 0.01, deadline=PATIENCE_S)


@pytest.mark.parametrize("remedy", ["drain", "stop"])
def test_a_stalled_recovery_is_reported_and_holds_up_no_drain_or_stop(tmp_path, remedy):
    disk = FailingDisk(tmp_path)
    with LocalFleet("400MiB", 2, 2, disk.env | NO_STANDBYS) as local, local.connect() as fleet:
        cluster, _ = larger_than_memory(fleet)
        with disk.failing("write", "no room", store_of(local, "h0")):
            os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
            eventually(lambda: "h0 has 1 stalled" in local.run("doctor").stdout, "doctor says so")
            if remedy == "stop":
                os.kill(host := pid_of(local, "h0"), signal.SIGINT)
                eventually(lambda: not running(host), "it has stopped")
            else:
                assert any("stalled" in each for each in ends(fleet.check).problems)
                ends(lambda: fleet.drain("h0"))
        cluster["m0"].exec("test -s /dev/shm/noise").check()
        assert fleet.get(cluster.id).host == "h1"


def test_a_host_stops_though_its_neighbour_has_no_room_to_replay_its_cluster(tmp_path):
    disk = FailingDisk(tmp_path)
    with LocalFleet("400MiB", 2, 2, disk.env | NO_STANDBYS) as local, local.connect() as fleet:
        larger_than_memory(fleet)
        with disk.failing("write", "no room", store_of(local, "h1")):
            os.kill(host := pid_of(local, "h0"), signal.SIGTERM)
            eventually(lambda: not running(host), "it has stopped")
            assert "1 clusters stay here" in log_of(local, "h0")
