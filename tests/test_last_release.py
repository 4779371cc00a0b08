"""The Linux clusters and the episodes of the last release have the same future in this build.

That release is really built and run: see earlier_release.py.
"""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import earlier_release
import pytest
from outages import kill

from coppice.local import PROGRAM, LocalFleet


def client(local: LocalFleet, step: str) -> Any:
    """With the Python package of the build that runs the fleet."""
    program = Path(__file__).with_name("last_release_client.py")
    command = [str(local.program.with_name("python")), "-B", str(program), step]
    return json.loads(
        subprocess.check_output(command, env=os.environ | {"COPPICE_DIR": str(local.dir)})
    )


def test_a_crashed_fleet_and_its_backup_go_on_bit_for_bit(tmp_path):
    if reason := earlier_release.why_unavailable():
        pytest.skip(reason)
    with LocalFleet("4GiB", threads=2, program=earlier_release.build_last()) as local:
        client(local, "grow")
        told = client(local, "use")
        assert told["riscv64"][0] == told["amd64"][0] == earlier_release.LAST_MACHINE_VERSION
        assert told["episode"]["observation"] == "/etc"
        assert told["episode"]["rewards"] == [pytest.approx(1 / 3), 1]
        local.json("backup", tmp_path / "backup")
        kill(local, *(path.stem for path in local.dir.glob("run/*.pid")))
        local.program = PROGRAM
        local.up()
        assert client(local, "use") == told
    with LocalFleet("4GiB", threads=2) as local:
        local.json("restore", tmp_path / "backup")
        assert client(local, "use") == told
