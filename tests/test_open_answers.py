"""Wrong answers and refusals that have yet to be mended. docs/known-issues.md describes them."""

from pathlib import Path

import pytest

PAIR = Path(__file__).parent / "audit/pair"


def is_open(reason: str, raises: type[Exception] = AssertionError):
    return pytest.mark.xfail(reason=reason, raises=raises, strict=True)


@is_open("in machine version 2, how long an agent has been silent is no part of a cut")
def test_a_fork_of_version_2_remembers_a_frozen_agent(fleet):
    parent = fleet.create(PAIR, "stepped", machine_version=2, arch="riscv64")
    freeze = "sleep 0.1; echo 1 >/sys/fs/cgroup/system.slice/cgroup.freeze"
    parent["m1"].exec(f"setsid sh -c '{freeze}' >/dev/null 2>&1 &").check()
    parent.advance(1)
    parent["m1"].exec("true", timeout=1)
    parent.advance(15)
    [fork] = parent.fork(1)
    [first], [second] = (each.exec("true", "m1", timeout=10) for each in (parent, fork))
    assert first.timed_out == second.timed_out
