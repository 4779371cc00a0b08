"""contain.py SECONDS COMMAND...: runs a test so that it leaves nothing behind, even if it hangs.

A fleet's daemons outlive whoever started them. So this adopts the test's orphans and ends them.
Its last line gives the test's times, those of the orphans included.
"""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
LARGEST_EVIDENCE_BYTES = 16 << 20


def run(command: list[str], folder: Path, seconds: int) -> int:
    env = {**os.environ, "TMPDIR": str(folder)}
    # Linux shares CPU time among sessions, and each daemon has one. Tests that all shared the
    # suite's would be starved by the daemons. At a terminal, a test stays within reach of Ctrl-C.
    test = subprocess.Popen(command, env=env, start_new_session=not os.isatty(0))

    def interrupt(*_: object) -> None:
        """So that it says where it was, and what has failed so far."""
        print(f"It has run for {seconds} s, and is taken to have hung.", flush=True)
        os.kill(test.pid, signal.SIGINT)
        signal.signal(signal.SIGALRM, lambda *_: os.kill(test.pid, signal.SIGKILL))
        signal.alarm(30)

    signal.signal(signal.SIGALRM, interrupt)
    signal.alarm(seconds)
    while (ended := os.wait())[0] != test.pid:
        pass
    signal.alarm(0)
    return os.waitstatus_to_exitcode(ended[1])


def children() -> list[int]:
    """This process has one thread. A search of /proc would raise if a stranger ended meanwhile."""
    return [int(pid) for pid in Path("/proc/thread-self/children").read_text().split()]


def end_descendants() -> None:
    while pids := children():
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        for pid in pids:
            os.waitpid(pid, 0)


def keep_evidence(folder: Path) -> None:
    """Logs and histories, but not stores or exports."""
    for path in list(folder.rglob("*")):
        if path.suffix == ".pack" or path.lstat().st_size > LARGEST_EVIDENCE_BYTES:
            path.unlink()
    print(f"Its smaller files are in {folder}.")


def main(seconds: str, *command: str) -> bool:
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="coppice-test-"))
    passed = False
    began_s = time.monotonic()
    try:
        passed = run(list(command), folder, int(seconds)) == 0
    finally:
        end_descendants()
        if passed:
            shutil.rmtree(folder)
        else:
            keep_evidence(folder)
        if "REPORT_TEST_TIME" in os.environ:  # The suite plans its next run by this line.
            cpu_s = os.times().children_user + os.times().children_system
            print(f"It took {time.monotonic() - began_s:.1f} s, and {cpu_s:.1f} s of CPU.")
    return passed


if __name__ == "__main__":
    sys.exit(0 if main(*sys.argv[1:]) else 1)
