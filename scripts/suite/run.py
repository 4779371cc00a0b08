"""Runs a graph of checks, and keeps each one's log and times."""

import fcntl
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from pathlib import Path

from .checks import ROOT, Check
from .schedule import Schedule
from .timings import Timing, write_timings

CONTAIN = ROOT / "tests/contain.py"
TIMES = re.compile(r"It took ([\d.]+) s, and ([\d.]+) s of CPU")
FAILED_CASE = re.compile(r"^(?:FAILED|ERROR|\[  FAILED  ]) .*", re.MULTILINE)
BOOTED = re.compile(r"^Lock (.*) to keep it\.$", re.MULTILINE)  # See tests/boot.py.
LAST_LINES = 15


def with_fixtures(wanted: list[Check], fixtures: list[Check]) -> list[Check]:
    providers = {name: check for check in fixtures for name in check.provides}
    checks = list(wanted)
    for check in checks:  # It grows, since a fixture may need another.
        checks += [providers[name] for name in check.requires]
    return list({check.name: check for check in checks}.values())


def passes(check: Check, cpus: Sequence[int], log: Path, failed: list[Check]) -> bool:
    if missing := [each.name for each in failed if {*each.provides} & {*check.requires}]:
        log.write_text(f"ERROR not run, because it needs {' and '.join(missing)}\n")
        return False
    command = check.command
    if not any(word.endswith(CONTAIN.name) for word in command):
        command = [sys.executable, "-B", str(CONTAIN), str(check.timeout_s), *command]
    command = ["cmake", "-E", "env", "REPORT_TEST_TIME=1", *check.env, *command]
    os.sched_setaffinity(0, cpus)  # Of this thread, and so of what it starts.
    with open(log, "w") as output:
        done = subprocess.run(
            command, cwd=check.folder, stdin=subprocess.DEVNULL, stdout=output, stderr=output
        )
    return done.returncode == 0


def reasons_in(log: str) -> list[str]:
    """The cases that failed, or the log's end if it names none, as after a crash or a hang."""
    return list(dict.fromkeys(FAILED_CASE.findall(log))) or log.splitlines()[-LAST_LINES:]


def run(checks: list[Check], timings: dict[str, Timing], folder: Path, cores: int) -> bool:
    shutil.rmtree(folder, ignore_errors=True)
    (folder / "logs").mkdir(parents=True)
    logs = {check.name: folder / f"logs/{check.name}.log" for check in checks}
    schedule = Schedule(checks, timings, cores, sorted(os.sched_getaffinity(0)))
    unmeasured = sorted(check.name for check in checks if check.name not in timings)
    results: dict[Future[bool], Check] = {}
    failed: list[Check] = []
    began_s = time.monotonic()

    def say(text: str) -> None:
        minutes, seconds = divmod(int(time.monotonic() - began_s), 60)
        print(f"{minutes:3}:{seconds:02} {text}", flush=True)

    with ThreadPoolExecutor(len(checks)) as pool, ExitStack() as locks:
        for ended in range(1, len(checks) + 1):
            while check := schedule.start_next():
                say(f"started {check.name}")
                cpus = schedule.cpus_of[check.name]
                results[pool.submit(passes, check, cpus, logs[check.name], list(failed))] = check
            assert results, "the checks that are left wait for each other"
            result = next(as_completed(results))
            check = results.pop(result)
            schedule.running.remove(check)
            output = logs[check.name].read_text(errors="replace")
            if result.result():
                for path in BOOTED.findall(output) if check.provides else ():
                    fcntl.flock(locks.enter_context(open(path, "a")), fcntl.LOCK_SH)
                timings[check.name] = took = Timing(*map(float, TIMES.findall(output)[-1]))
                write_timings(folder / "timings.tsv", timings)
                say(f"passed  {check.name} in {took.wall_s:.0f} s ({ended}/{len(checks)})")
            else:
                failed.append(check)
                say(f"*** FAILED {check.name} ({ended}/{len(checks)})\n{output}")

    if unmeasured:
        say(f"These were booked by a guess, since they had no timing: {' '.join(unmeasured)}")
    say(f"{len(checks) - len(failed)} passed, {len(failed)} failed")
    for check in failed:
        print(f"FAILED {check.name}: {logs[check.name]}")
        for line in reasons_in(logs[check.name].read_text(errors="replace")):
            print(f"    {line}")
    return not failed
