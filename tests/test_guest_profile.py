"""The profiler of guests, bench/guest_profile.py."""

import importlib
from collections import Counter
from pathlib import Path

from coppice.local import LocalFleet

BUSY = "head -c 20M /dev/zero | sha256sum"


def test_it_names_the_busy_process_and_no_guest_can_tell(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).parents[1] / "bench")
    guest_profile = importlib.import_module("guest_profile")
    monkeypatch.setenv("COPPICE_GUEST_PROFILE", str(tmp_path / "profile"))
    with LocalFleet(memory="4GiB") as local, local.connect() as fleet:
        base = fleet.create("minimal", clock="stepped")
        symbols = guest_profile.read_symbols(base, [])
        plain, sampled = base.fork(2)
        profile = guest_profile.Profile(tmp_path / "profile")
        with profile.section() as samples:
            plain["m1"].exec(BUSY).check()
        assert samples == []

        profile.start(base)
        base.advance(10)  # A task's name is found while a machine idles.
        before = profile.instructions
        with profile.section() as samples:
            sampled["m1"].exec(BUSY).check()
        assert sampled.digest() == plain.digest()

    expected = (profile.instructions - before) / guest_profile.PERIOD_CYCLES
    assert abs(len(samples) - expected) < 10
    [(busiest, count)] = Counter((s.process, s.reason) for s in samples).most_common(1)
    assert busiest == ("sha256sum", "program")
    assert count > len(samples) / 2
    functions = {symbols.name(s.pc, s.detail) for s in samples if s.process == "head"}
    assert any("pipe_write" in name for name in functions)
