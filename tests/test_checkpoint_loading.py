"""A recovery finds the best checkpoint that is left, and loads whatever a host has saved."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from outages import log_of, paused
from test_copies import checkpoint, damage, holders, store_of, wipe
from test_failover import notes, root_on
from test_handover import await_environment, terminate
from waiting import eventually

from coppice.local import LocalFleet


def test_a_lost_log_of_tasks_does_not_hide_an_earlier_checkpoint_of_the_same_pages():
    with LocalFleet("1GiB", 2, 1) as local, local.connect() as fleet:
        winner = root_on(fleet, "h1")
        winner["m0"].start("echo serving; sleep infinity").read()
        checkpoint(fleet, winner)
        [fork] = winner.fork(1, hosts=["h1"])
        winner.prune(force=True)
        assert fleet.check().problems == []  # It also collects what the prune has freed.
        terminate(local, "h0")
        terminate(local, "h1")
        assert f"checkpointed {fork.id}" in log_of(local, "h1")
        shutil.rmtree(store_of(local, "h1"))
        local.up()
        assert notes(fork) == ["root"]
        eventually(lambda: fleet.check().problems == [], "the lost checkpoint has been replaced")


def test_the_log_of_tasks_of_a_checkpoint_in_the_past_is_recomputed():
    with LocalFleet("1GiB", 1, 1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped", history=3600)
        printed = cluster["m0"].start("head -c 3000 /dev/urandom").wait().stdout_bytes
        checkpoint(fleet, cluster)
        [fork] = cluster.fork(1)  # Its past begins at that checkpoint, and so keeps the record.
        moment = fork.history().now
        for each in cluster, fork:
            each["m0"].exec("true").check()
        with paused(local, "h0"):
            assert holders(local, sample := printed[1000:1032]) == ["h0"]
            damage(local, "h0", sample)
        fleet.check()
        assert fleet.check().problems == []
        assert f"the checkpoint of cluster {cluster.id}" in log_of(local, "h0")
        assert fork.fork(1, at=moment)


def test_a_small_host_loads_streams_whose_output_is_over_half_its_budget():
    with LocalFleet("160MiB", threads=2) as local, local.connect() as fleet:
        cluster = root_on(fleet, "h0")

        def stream(_: int) -> int:
            return len(cluster["m0"].start("head -c 250000 /dev/zero").wait().stdout_bytes)

        with ThreadPoolExecutor(8) as pool:
            assert set(pool.map(stream, range(360))) == {250_000}
        local.down()
        local.up()
        assert notes(cluster) == ["root"]


def test_a_recovery_begins_again_if_the_standby_that_it_reads_goes():
    env = {"COPPICE_PLANT": "replay.starve_unasked", "COPPICE_TIMINGS": "failover_settles=3600"}
    write = "dd if=/dev/urandom of=/root/data bs=64k count=16 oflag=direct conv=notrunc"
    with LocalFleet("1GiB", 3, 1, env) as local, local.connect() as fleet:
        parent = root_on(fleet, "h0")
        parent["m0"].exec(write).check()
        parent.move("h1")  # That leaves a standby there.
        [fork] = parent.fork(1, hosts=["h2"])
        checksum = fork["m0"].exec("md5sum /root/data").stdout
        parent["m0"].exec(f"{write}; {write}").check()
        wipe(local, "h2")
        local.up()
        await_environment(fleet)
        eventually(lambda: f"loaded {fork.id}" in log_of(local, "h2"), "its replay has begun")
        wipe(local, "h0", "h1")  # Sooner than they would collect it.
        local.up()
        with local.connect(patience=0) as hasty:
            assert hasty.get(fork.id)["m0"].exec("md5sum /root/data").stdout == checksum
        assert "lost a page" in log_of(local, "h2")
