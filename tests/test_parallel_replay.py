"""An heir replays members in parallel from recorded frames, which are only a hint."""

import re
import time

import pytest
from outages import kill, log_of
from test_copies import own_fleet, total

import coppice

TALK = "for i in 1 2 3 4; do head -c 4M /dev/zero | md5sum; ping -c 3 -i 0.01 m1; done"


def lose_a_talking_cluster(bug: str) -> str:
    """Checks that it comes back the same, and returns the logs of the hosts that are left."""
    with own_fleet(bug=bug) as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        results: list[coppice.Result] = []
        for number in range(6):
            if number == 3:
                cluster.drop("m1", rate=0.3)
            results.append(cluster["m0"].exec(TALK, request_id=f"talk{number}"))
            time.sleep(0.6)  # So that each is in a chunk of its own.
        assert "bytes from" in results[0].stdout and total(fleet, "frame_held_bytes") > 0
        digest = cluster.digest()

        kill(local, "h0")
        assert cluster.digest() == digest
        again = [cluster["m0"].exec(TALK, request_id=f"talk{number}") for number in range(6)]
        assert again == results
        return log_of(local, "h1") + log_of(local, "h2")


def parallel_part(logs: str) -> float:
    times = re.findall(r"replayed ([\d.]+) s of .* ([\d.]+) s in parallel", logs)
    return sum(float(parallel) for _, parallel in times) / sum(float(all_) for all_, _ in times)


def test_the_heir_replays_in_parallel():
    logs = lose_a_talking_cluster("")
    assert parallel_part(logs) > 0.5 and "in lockstep" not in logs


@pytest.mark.parametrize("fault", ["missing", "truncated"])
def test_it_goes_in_lockstep_through_the_gaps(fault):
    logs = lose_a_talking_cluster(f"frames.{fault}")
    assert 0 < parallel_part(logs) < 1 and "in lockstep" not in logs


@pytest.mark.parametrize("fault", ["wrong_byte", "emptied"])
def test_it_begins_again_in_lockstep_if_they_are_wrong(fault):
    assert "sent other frames than were recorded" in lose_a_talking_cluster(f"frames.{fault}")
