"""Every frame that is in flight at a cut arrives once, in the parent and in each child."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import probe
import pytest

import coppice
from coppice.local import LocalFleet


def cut_and_check(fleet: coppice.Fleet, cuts: int, rng: random.Random) -> list[int]:
    """Cuts a running exchange of packets at random phases. Returns each cut's frames in flight."""
    parent = fleet.create("minimal")
    probe.install(parent)
    probe.start_packets(parent)

    def cut(delay_s: float) -> coppice.Cut:
        time.sleep(delay_s)
        group = parent.fork(1)
        probe.assert_packets_arrived_exactly_once(group[0])
        group.prune()
        return group.cut

    # Forks that arrive together may share a cut, which then counts once.
    frames_in_flight: dict[coppice.Moment, int] = {}
    with ThreadPoolExecutor(4) as threads:
        while missing := cuts - len(frames_in_flight):
            for made in threads.map(cut, [rng.uniform(0, 0.02) for _ in range(missing)]):
                frames_in_flight[made.moment] = made.frames_in_flight
    probe.assert_packets_arrived_exactly_once(parent)
    return list(frames_in_flight.values())


def test_a_thousand_cuts(fleet, rng, long):
    frames = cut_and_check(fleet, 10_000 if long else 1000, rng)
    with_frames = sum(map(bool, frames))
    print(f"{with_frames} of {len(frames)} cuts had frames in flight, {sum(frames)} in all")
    assert with_frames > len(frames) / 2


def test_forks_of_forks_in_mid_exchange(base):
    probe.install(base)
    probe.start_packets(base)
    line = [base]
    for _ in range(20):
        line += line[-1].fork(2)
    for cluster in line:
        probe.assert_packets_arrived_exactly_once(cluster)


@pytest.mark.parametrize("bug", ["drop-frame-at-cut", "double-frame-at-cut", "late-member"])
def test_that_check_fails_when_a_bug_is_planted(bug, rng):
    """`late-member` shows in about one cut of four. The search ends at the first."""
    with LocalFleet("8GiB", env={"COPPICE_PLANT": bug}) as local, local.connect(10) as fleet:
        with pytest.raises(AssertionError, match="packets and received|counted") as caught:
            cut_and_check(fleet, 200, rng)
        print(f"{bug} was caught by: {caught.value!r:.300}")
