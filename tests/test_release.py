"""The programs that users run and install hold no planted bug and no fault point."""

import re
from pathlib import Path

import pytest

from coppice.local import BUILD

SOURCES = Path(__file__).parents[1] / "src"


@pytest.mark.parametrize("program", ["coppice", "coppice-engine", "coppice-image"])
def test_no_hook_is_compiled_in(program):
    hooks = {b"COPPICE_PLANT", b"COPPICE_CRASH_AT"}
    for source in SOURCES.rglob("*.*"):
        hooks.update(re.findall(rb'(?:BugPlanted|FaultPoint)\("([^"]+)"', source.read_bytes()))
    assert b"journal.no_fence" in hooks and b"fork.recorded" in hooks

    code = (BUILD / "bin" / program).read_bytes()
    assert sorted(hook for hook in hooks if hook in code) == []
