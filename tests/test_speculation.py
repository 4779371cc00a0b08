"""Heirs replay a silent host's clusters before its lease lapses. That decides nothing."""

import shutil
from contextlib import closing

import pytest
from outages import Wire, free_address, joined, log_of
from test_failover import await_adoption, note, notes, root_on
from waiting import eventually

import coppice
from coppice.local import LocalFleet

HEIRS = "h0", "h1", "h2"


def connect_at(local: LocalFleet, address: str) -> coppice.Fleet:
    folder = local.dir / "direct"
    shutil.copytree(local.dir / "tls/client", folder / "tls/client")
    (folder / "endpoints").write_text(address)
    return coppice.connect(folder)


def fall_silent_and_then_die(**env: str) -> None:
    """Other hosts reach `far` through a wire. While that is cut, it keeps its lease and runs on."""
    with (
        LocalFleet("4GiB", hosts=3, threads=2, env=env) as local,
        closing(Wire(free_address())) as wire,
        joined(local, "far", behind=wire) as far,
        local.connect() as fleet,
        connect_at(local, wire.target) as direct,
    ):
        root = root_on(fleet, "far")

        def replays() -> int:
            return sum(log_of(local, heir).count(f"loaded {root.id}") for heir in HEIRS)

        wire.cut = {"requests", "replies"}
        eventually(replays, "an heir has replayed it")
        overtaking = direct.get(root.id)
        note(overtaking, "later")
        digest = overtaking.digest()
        assert direct.get(root.id).host == "far"

        before = replays()
        far.kill()
        await_adoption(fleet, "far")
        assert root.digest() == digest
        assert notes(root) == ["root", "later"]
        assert replays() == before, "the heir began again"


def test_an_heir_goes_on_from_its_early_replay_to_all_that_the_owner_did_since():
    fall_silent_and_then_die(COPPICE_TIMINGS="early_replay_kept=3600")


def test_that_fails_if_the_early_replay_is_dropped():
    with pytest.raises(AssertionError, match="began again"):
        fall_silent_and_then_die(COPPICE_PLANT="failover.drop_early_replays")
