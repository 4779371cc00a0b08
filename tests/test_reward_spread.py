"""The experiment in examples/, in a short form."""

import json
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree


def test_thinking_changes_nothing_on_a_stepped_clock(tmp_path, long, rng):
    siblings = 48 if long else 2
    script = Path(__file__).parents[1] / "examples/reward_spread.py"
    options = f"--siblings={siblings} --think=0.5 --seed={rng.getrandbits(32)} --json=found.json"
    subprocess.run(
        [sys.executable, script, "--memory=16GiB", *options.split()], cwd=tmp_path, check=True
    )

    stepped, live = json.loads((tmp_path / "found.json").read_text()).values()
    assert (stepped["deviation"], stepped["end_states"], stepped["transcripts"]) == (0, 1, 1)
    assert len(live["rewards"]) == siblings
    plot = ElementTree.parse(tmp_path / "reward_spread.svg")
    for clock in "stepped", "live":
        assert len(plot.findall(f".//*[@id='{clock}']//{{*}}use")) == siblings
