"""A result that a client may still come for outlasts a crash, and damage to the disk."""

import os

from outages import kill, paused
from waiting import PATIENCE_S

from coppice.local import LocalFleet

NO_MOVES = {"COPPICE_REBALANCE": "off"}


def damage(local: LocalFleet, samples: list[bytes]) -> None:
    """Overwrites each of the samples where h0's store has it."""
    hurt = 0
    with paused(local, "h0"):
        for pack in local.dir.glob("hosts/h0/store/*.pack"):
            with open(pack, "r+b") as file:
                for offset in map(file.read().find, samples):
                    if offset >= 0:
                        hurt += os.pwrite(file.fileno(), bytes(16), offset)
    assert hurt


def test_a_result_that_is_still_asked_for_outlasts_a_crash_and_later_results():
    def ask() -> str:
        """As a client does whose replies never arrive."""
        return machine.exec("echo wanted", request_id="wanted", deadline=PATIENCE_S).check().stdout

    with LocalFleet("2GiB", threads=1) as local, local.connect() as fleet:
        machine = fleet.create("minimal", clock="stepped")["m0"]
        ask()
        for _ in range(20):
            machine.exec("head -c 16000000 /dev/zero", deadline=PATIENCE_S).check()
            ask()
        kill(local, "h0")
        local.up()
        assert ask() == "wanted\n"


def test_damaged_output_is_recomputed_though_a_checkpoint_meets_the_damage_first():
    def run() -> list[bytes]:
        script = "head -c 16000000 /dev/urandom"
        results = cluster.exec(script, request_id="sent-twice", deadline=PATIENCE_S)
        return [each.check().stdout_bytes for each in results]

    with LocalFleet("1GiB", hosts=2, threads=2, env=NO_MOVES) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        first = run()
        local.down()  # So that no checkpoint is being written when the damage comes.
        local.up()
        cluster.digest()  # Which opens it.
        damage(local, [output[at : at + 16] for output in first for at in (100_000, 200_000)])
        cluster.advance(0.1)
        local.down()  # It checkpoints the cluster, which has changed.
        local.up()
        assert [again == output for again, output in zip(run(), first)] == [True] * 5
