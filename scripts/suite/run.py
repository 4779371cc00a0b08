"""Has CTest run a graph of checks, and keeps each one's log and times."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

from .checks import ROOT, Check
from .schedule import Timing, schedule, write_timings

CONTAIN = ROOT / "tests/contain.py"
LARGEST_LOG_BYTES = str(16 << 20)


def in_cmake(check: Check) -> str:
    command = check.command
    properties: dict[str, object] = {"WORKING_DIRECTORY": ROOT, **check.properties}
    if not any(word.endswith(CONTAIN.name) for word in command):
        limit_s = int(check.properties.get("TIMEOUT", 0))
        command = [sys.executable, "-B", str(CONTAIN), str(limit_s), *command]
        properties["TIMEOUT"] = limit_s and limit_s + 60

    def quoted(*values: object) -> str:
        return " ".join(f"[==[{';'.join(v) if isinstance(v, list) else v}]==]" for v in values)

    pairs = " ".join(quoted(*pair) for pair in properties.items())
    name = quoted(check.name)
    return f"add_test({name} {quoted(*command)})\nset_tests_properties({name} PROPERTIES {pairs})\n"


def report(folder: Path, timings: dict[str, Timing]) -> None:
    (folder / "logs").mkdir()
    for case in ElementTree.parse(folder / "results.xml").iter("testcase"):
        name, output = case.attrib["name"], case.findtext("system-out", "")
        log = folder / f"logs/{name}.log"
        log.write_text(output)
        if case.attrib["status"] != "run":
            print(f"{'FAILED' if case.attrib['status'] == 'fail' else 'NOT RUN'} {name}: {log}")
            for line in dict.fromkeys(
                re.findall(r"(?m)^(?:FAILED|ERROR|\[  FAILED  ]) .*", output)
            ):
                print(f"    {line}")
        elif times := re.findall(r"It took ([\d.]+) s, and ([\d.]+) s of CPU", output):
            timings[name] = Timing(*map(float, times[-1]))
    write_timings(folder / "timings.tsv", timings)


def run(
    wanted: list[Check], fixtures: list[Check], timings: dict[str, Timing], folder: Path, jobs: int
) -> bool:
    """Of the fixtures, it runs those that are needed."""
    for check in wanted:
        check.add("LABELS", "wanted")
    checks = list({check.name: check for check in fixtures + wanted}.values())
    schedule(checks, timings)
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / "CTestTestfile.cmake").write_text("".join(map(in_cmake, checks)))
    command = ["ctest", f"-j{jobs}", "--label-regex", "wanted", "--no-tests=error"]
    command += ["--output-on-failure", "--no-label-summary", "--output-junit", "results.xml"]
    command += ["--test-output-size-passed", LARGEST_LOG_BYTES]
    command += ["--test-output-size-failed", LARGEST_LOG_BYTES]
    status = subprocess.run(command, cwd=folder).returncode
    report(folder, timings)
    return status == 0
