"""A run's seed repeats the seeds that tasks were not given, in every process of a test."""

import os
import re
import subprocess
import sys
from pathlib import Path

CASES = """
import subprocess, sys
import pytest

START = '''
from unittest import mock
from coppice.rl import starts
with mock.patch.multiple(starts, _create=mock.DEFAULT, _prepare=mock.DEFAULT, _break=mock.DEFAULT):
    starts.make(mock.MagicMock(), mock.MagicMock(), None, None)
    print("drew", starts._break.call_args.args[-1])
'''

@pytest.fixture(scope="module")
def shared():
    exec(START)

def test_first(shared):
    pass

def test_second(shared):
    exec(START)
    subprocess.run([sys.executable, "-B", "-c", START], check=True)
"""


def drawn(folder: Path, *options: str) -> list[str]:
    (folder / "test_cases.py").write_text(CASES)
    env = {**os.environ, "PYTHONPATH": f"{Path(__file__).parent}:{os.environ['PYTHONPATH']}"}
    command = [sys.executable, "-B", "-m", "pytest", "-p", "seeds", "-s", *options]
    output = subprocess.check_output(command, cwd=folder, env=env, text=True)
    return re.findall(r"drew (\d+)", output)


def test_a_seed_repeats_a_case_by_itself(tmp_path):
    first = drawn(tmp_path, "--seed=1")
    assert len(set(first)) == 3
    assert drawn(tmp_path, "--seed=1", "-k", "second") == first
    assert not set(drawn(tmp_path, "--seed=2")) & set(first)
