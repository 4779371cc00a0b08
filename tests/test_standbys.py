"""A busy cluster's heir has a recent cut of it, which saves a replay and may be lost."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from outages import kill, log_of
from test_copies import MIB, holders, own_fleet, total, wipe
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

EAGER = "standby.eager"
# A replay of the note then fails, so it can come back only from a cut that was taken after it.
EAGER_AND_NO_REPLAY = EAGER + ",host.replay_without_stdin"
READ = "cat /run/note; md5sum /run/noise"


class Busy:
    """A cluster on h0, whose standby holds a note and some noise."""

    def __init__(self, local, fleet: coppice.Fleet) -> None:
        self.cluster = fleet.create("minimal", clock="stepped", host="h0")
        machine = self.cluster["m0"]
        machine.exec("cat > /run/note", stdin="saved").check()
        machine.exec(f"head -c {MIB} /dev/urandom > /run/noise").check()
        # One may be on its way already, with a cut from before.
        enough = total(fleet, "standbys_sent") + 2
        eventually(
            lambda: machine.exec("head -c 16M /dev/zero | md5sum").ok
            and total(fleet, "standbys_sent") >= enough,
            "it has a standby",
        )
        self.heir = re.findall(r"sent (\w+) a standby", log_of(local, "h0"))[-1]
        self.sample = bytes.fromhex(machine.exec("od -An -tx1 -j5000 -N32 /run/noise").stdout)
        self.contents = machine.exec(READ).check().stdout
        self.digest = self.cluster.digest()

    def assert_whole(self) -> None:
        assert self.cluster.digest() == self.digest
        assert self.cluster["m0"].exec(READ).stdout == self.contents


def heirs_of(local, cluster: coppice.Cluster) -> list[str]:
    return re.findall(rf"sent (\w+) a standby of {cluster.id}", log_of(local, "h0"))


def await_standby(local, cluster: coppice.Cluster) -> str:
    enough = len(heirs_of(local, cluster)) + 2  # One may be on its way, with a cut from before.
    eventually(
        lambda: cluster["m0"].exec("head -c 16M /dev/zero | md5sum").ok
        and len(heirs_of(local, cluster)) >= enough,
        "it has a standby",
    )
    return heirs_of(local, cluster)[-1]


def test_the_heir_goes_on_from_the_one_copy_and_drops_it_in_the_end():
    with own_fleet(bug=EAGER_AND_NO_REPLAY) as (local, fleet):
        busy = Busy(local, fleet)
        assert fleet.check().problems == []  # Which collects.
        assert busy.heir in holders(local, busy.sample)
        assert total(fleet, "checkpoints_taken") == 0
        kill(local, "h0")
        busy.assert_whole()
        fleet.get(busy.cluster.id).prune()
        eventually(lambda: holders(local, busy.sample) == [], "no disk has it")


def test_an_owner_that_starts_again_reads_it_from_the_heir():
    with own_fleet(bug=EAGER_AND_NO_REPLAY) as (local, fleet):
        busy = Busy(local, fleet)
        wipe(local, "h0")
        local.up()
        busy.assert_whole()


def test_a_cluster_whose_standby_is_lost_is_not_rebuilt_from_it_while_another_replay_runs():
    with own_fleet(bug=EAGER) as (local, fleet), ThreadPoolExecutor() as threads:
        other = fleet.create("minimal", clock="stepped", host="h0", history=10**6)
        other["m0"].exec("head -c 400M /dev/zero | md5sum").check()
        moment = other.status().moment
        other["m0"].exec("head -c 16M /dev/zero | md5sum").check()
        other.advance(1)
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        write = "head -c 4M /dev/urandom | tee /root/noise | md5sum"
        checksum = cluster["m0"].exec(f"{write}; sync; echo 3 >/proc/sys/vm/drop_caches").stdout
        await_standby(local, cluster)
        kill(local, "h0")
        local.up()
        threads.submit(other.fork, 1, at=moment.seconds - 0.01, paused=True)
        cluster.status()
        kill(local, heirs_of(local, cluster)[-1])
        try:
            assert cluster["m0"].exec("md5sum < /root/noise").stdout == checksum
        finally:
            fleet.list().prune()
        assert log_of(local, "h0").count(f"{cluster.id} lost a page, and will") <= 5


def test_a_cluster_that_rests_on_a_lost_standby_can_be_compared():
    """Under EAGER its next standby would find the loss."""
    with (
        LocalFleet("2GiB", 3, 2, {"COPPICE_STANDBY_EVERY": "1"}) as local,
        local.connect(patience=PATIENCE_S) as fleet,
    ):
        root = fleet.create("minimal", clock="stepped", host="h0")
        [cluster] = root.fork(1, hosts=["h0"])
        cluster["m0"].exec("head -c 16M /dev/urandom > /root/noise; sync").check()
        heir = await_standby(local, cluster)
        [far] = root.fork(1, hosts=["h1" if heir == "h2" else "h2"])
        kill(local, "h0")
        local.up()
        cluster.status()
        wipe(local, heirs_of(local, cluster)[-1])
        local.up()
        assert len(far.diff(cluster)) > 0


def test_an_owner_that_dies_before_it_records_one_loses_nothing():
    with own_fleet(bug=EAGER) as (local, fleet):
        kill(local, "h0")
        local.up(env={"COPPICE_CRASH_AT": "fleet.standby_stored"})
        machine = fleet.create("minimal", clock="stepped", host="h0")["m0"]
        machine.exec("cat > /run/note", stdin="saved").check()
        eventually(
            lambda: machine.exec("head -c 16M /dev/zero | md5sum").ok
            and "crashing at fault point" in log_of(local, "h0"),
            "it has died",
        )
        assert machine.read("/run/note") == b"saved"


def lose_the_owner_and_the_standby(bug: str) -> None:
    with own_fleet(bug=bug) as (local, fleet):
        busy = Busy(local, fleet)
        fleet.check()  # Which would collect the history, if a standby replaced it.
        wipe(local, "h0", busy.heir)
        local.up()
        busy.assert_whole()
        assert fleet.check().problems == []


def test_losing_the_owner_and_the_standby_loses_nothing():
    lose_the_owner_and_the_standby(EAGER)


def test_a_standby_that_goes_just_after_it_was_found_loses_nothing():
    lose_the_owner_and_the_standby(EAGER + ",standby.seen_too_early")


def test_that_fails_if_the_record_is_trusted():
    with pytest.raises(coppice.DataLoss):
        lose_the_owner_and_the_standby(EAGER + ",standby.seen_too_early,standby.trust_the_record")


def test_a_recovery_that_is_interrupted_goes_on_from_where_it_had_got_to():
    """The first heir never opens the cluster, so only its replay can give a standby."""
    with LocalFleet("4GiB", 3, 2) as local, local.connect() as fleet:
        kill(local, "h1", "h2")
        local.up(env={"COPPICE_PLANT": "recovery.saves_often,recovery.stalls"})
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        began_ns = cluster.clock_ns()["m0"]
        cluster["m0"].exec("head -c 400M /dev/zero | md5sum").check()
        digest, length_s = cluster.digest(), (cluster.clock_ns()["m0"] - began_ns) / 1e9
        cluster.pause()  # Or it would be replayed before its adoption.
        kill(local, "h0")
        eventually(lambda: fleet.get(cluster.id).host != "h0", "it has an heir")
        first = fleet.get(cluster.id).host
        eventually(lambda: f"a standby of {cluster.id}" in log_of(local, first), "it has saved")
        kill(local, "h1", "h2")
        logs = {name: len(log_of(local, name)) for name in ("h0", "h1", "h2")}
        local.up()
        assert cluster.digest() == digest
        since = "".join(log_of(local, name)[seen:] for name, seen in logs.items())
        replayed_s = min(map(float, re.findall(r"replayed ([\d.]+) s", since)))
        assert replayed_s < length_s - 0.15
