"""The cache of clang-tidy's passes is shared between checkouts, and never hides a finding."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

TIDY = Path(__file__).resolve().parents[1] / "scripts/tidy.py"
FILES = {
    ".clang-tidy": "{Checks: '-*,modernize-use-nullptr', WarningsAsErrors: '*'}",
    "a.h": "using Handle = long;\n",
    "a.cc": """#include "a.h"
Handle handle = 0;
int* excused = 0;  // NOLINT
typedef int Number;
#ifdef WRONG
int* wrong = 0;
#endif
""",
}


def checkout(folder: Path) -> Path:
    (folder / "build").mkdir(parents=True)
    for name, text in FILES.items():
        (folder / name).write_text(text)
    compile_only(folder, "a.cc")
    return folder


def compile_only(folder: Path, name: str) -> None:
    file = str(folder / name)
    command = {"directory": f"{folder}/build", "file": file, "command": f"c++ -DRIGHT -c {file}"}
    (folder / "build/compile_commands.json").write_text(json.dumps([command]))


def tidy(folder: Path) -> tuple[int, str]:
    env = {**os.environ, "XDG_CACHE_HOME": str(folder.parent / "cache")}
    command = [sys.executable, str(TIDY), "build", "a.cc"]
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def test_a_pass_serves_another_checkout(tmp_path):
    assert tidy(checkout(tmp_path / "one")) == (0, "clang-tidy: 1 to check, 0 unchanged\n")
    assert tidy(checkout(tmp_path / "two")) == (0, "clang-tidy: 0 to check, 1 unchanged\n")


@pytest.mark.parametrize(
    "name, old, new, finding",
    [
        ("a.h", "long", "long*", "use-nullptr"),
        ("a.cc", "NOLINT", "A note", "use-nullptr"),
        ("a.cc", "a.h", "absent.h", "not found"),
        ("build/compile_commands.json", "RIGHT", "WRONG", "use-nullptr"),
        (".clang-tidy", "use-nullptr", "use-using", "use-using"),
    ],
)
def test_a_change_after_a_pass_is_found_every_time(tmp_path, name, old, new, finding):
    folder = checkout(tmp_path / "one")
    assert tidy(folder)[0] == 0
    (folder / name).write_text((folder / name).read_text().replace(old, new))
    for _ in range(2):
        status, output = tidy(folder)
        assert status == 1 and finding in output


def test_a_file_that_only_a_unity_batch_compiles_is_not_passed_over(tmp_path):
    folder = checkout(tmp_path / "one")
    (folder / "build/unity").mkdir()
    (folder / "build/unity/batch.cc").write_text('#include "../../a.cc"\n')
    compile_only(folder, "build/unity/batch.cc")
    status, output = tidy(folder)
    assert status == 1 and "would not be checked" in output
