"""The wheel installs, with no network, and works away from the build."""

import os
import subprocess
import sys
from pathlib import Path

from coppice.local import PROGRAM

SCRIPT = """
import importlib, inspect, pkgutil, sys
import coppice, coppice.eval.results, coppice.local, coppice.mcp.tools
from coppice import rl

assert coppice.__file__.startswith(sys.prefix)
assert "class Explanation" in coppice.eval.results.page([], {})
for module in coppice, coppice.aio, rl:
    for name in module.__all__:
        thing = getattr(module, name)
        if inspect.isclass(thing) or inspect.isfunction(thing):
            assert thing.__doc__ and not thing.__doc__.startswith(name + "("), f"document {name}"

with coppice.local.LocalFleet("2GiB") as local, local.connect() as fleet:
    result: coppice.Result = fleet.create("minimal").fork(1)[0]["m3"].exec("hostname")
    print(result.stdout, end="")
"""

MISTAKE = """
import coppice
coppice.connect().create("swarm").fork(2)[0]["m0"].exec("true").exit_code + "1"
"""


def test_the_wheel(tmp_path):
    env = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    env["PATH"] = f"{env['PATH']}:{PROGRAM.parent}"

    def run(*command: object, check: bool = True) -> str:
        words = list(map(str, command))
        pipe = subprocess.PIPE
        return subprocess.run(
            words, check=check, text=True, cwd=tmp_path, env=env, stdout=pipe
        ).stdout

    wheel = run(Path(__file__).parents[1] / "scripts/wheel", tmp_path).strip()
    run(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    python = tmp_path / "venv/bin/python"
    run(python, "-m", "pip", "install", "--no-index", wheel)
    assert run(python, "-c", SCRIPT) == "m3\n"

    complaints = run("/usr/bin/mypy", f"--python-executable={python}", "-c", MISTAKE, check=False)
    assert 'Unsupported operand types for + ("int" and "str")' in complaints
    assert "Found 1 error" in complaints
