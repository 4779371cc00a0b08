"""tidy.py BUILD FILE...: runs clang-tidy on each file that has not already passed as it is.

A pass is remembered in the user's cache, so checkouts share it. Its key covers clang-tidy itself,
its configuration, the file's flags, and every byte that the preprocessor reads for the file. The
preprocessed text would not do, since checks also read comments and macros.
"""

import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

Command = dict[str, str]  # An entry of a compilation database.

TIDY = "clang-tidy-22"
PASSES = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "coppice-tidy"
OPTIONS_THAT_CLANG_LACKS = re.compile(r" (-fno-crossjumping|--param=[-a-z0-9=]*)")


def commands_for(build: Path, files: set[str]) -> list[Command]:
    """Guest programs have none, since they are cross-compiled."""
    commands = json.loads((build / "compile_commands.json").read_text())
    known = {os.path.realpath(command["file"]) for command in commands}
    for unit in (Path(file) for file in known if Path(file).parent == build / "unity"):
        for source in re.findall(r'#include "(.*)"', unit.read_text()):
            if os.path.realpath(unit.parent / source) not in known:
                sys.exit(f"{source} is compiled only within {unit}, so it would not be checked.")
    return [
        {**command, "command": OPTIONS_THAT_CLANG_LACKS.sub("", command["command"])}
        for command in commands
        if os.path.realpath(command["file"]) in files
    ]


def scan_inputs(database: Path, jobs: int) -> dict[str, list[list[str]]]:
    """What each command of each file reads. A failed one is left for clang-tidy to report."""
    scan = ["clang-scan-deps-22", f"-compilation-database={database}", "-j", str(jobs)]
    output = subprocess.run([*scan, "-format=experimental-full"], capture_output=True).stdout
    inputs: dict[str, list[list[str]]] = {}
    for unit in json.loads(output)["translation-units"]:
        for first in unit["commands"][:1]:
            inputs.setdefault(first["input-file"], []).append(first["file-deps"])
    return inputs


@cache
def digest(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


@cache
def configuration(folder: Path) -> str:
    return subprocess.check_output([TIDY, "--dump-config", folder / "any.cc", "--"], text=True)


def mark_of_pass(commands: list[Command], inputs: list[list[str]]) -> Path | None:
    """The file that exists if these commands have passed on these inputs."""
    if len(inputs) != len(commands):
        return None
    parts = [digest(shutil.which(TIDY) or TIDY), configuration(Path(commands[0]["file"]).parent)]
    parts += [command["command"] for command in commands]
    parts += [f"{path} {digest(path)}" for paths in inputs for path in paths]
    text = "\n".join(sorted(part.replace(os.getcwd(), ".") for part in parts))
    return PASSES / hashlib.sha256(text.encode()).hexdigest()


def passes(database: Path, file: str) -> bool:
    done = subprocess.run(
        [TIDY, "-p", database.parent, "--quiet", file], capture_output=True, text=True
    )
    if done.returncode != 0:
        print(f"{done.stdout}{done.stderr}clang-tidy failed on {file}", flush=True)
    return done.returncode == 0


def check_all(commands: list[Command], database: Path) -> bool:
    jobs = len(os.sched_getaffinity(0))
    database.write_text(json.dumps(commands))
    began_ns = database.stat().st_ctime_ns
    scanned = scan_inputs(database, jobs)
    inputs = {command["file"]: scanned.get(command["file"], []) for command in commands}
    marks = {
        file: mark_of_pass([each for each in commands if each["file"] == file], inputs[file])
        for file in inputs
    }

    def check(file: str) -> bool:
        if not passes(database, file):
            return False
        # After an edit, what passed may not be what the mark stands for.
        paths = (path for paths in inputs[file] for path in paths)
        if (mark := marks[file]) and all(os.stat(path).st_ctime_ns < began_ns for path in paths):
            mark.touch()
        return True

    due = [file for file, mark in marks.items() if not (mark and mark.exists())]
    due.sort(key=lambda file: -sum(map(len, inputs[file])))  # The slowest first, roughly.
    print(f"clang-tidy: {len(due)} to check, {len(marks) - len(due)} unchanged", flush=True)
    PASSES.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(jobs) as pool:
        return all(list(pool.map(check, due)))


def main(build: str, *files: str) -> bool:
    commands = commands_for(Path(build).resolve(), {os.path.realpath(file) for file in files})
    with tempfile.TemporaryDirectory() as folder:
        return not commands or check_all(commands, Path(folder) / "compile_commands.json")


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
