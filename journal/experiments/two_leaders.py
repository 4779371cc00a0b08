"""Gives one term of etcd two leaders, with a vote that a rolled-back member has forgotten.

    PYTHONPATH=tests build/bin/python journal/experiments/two_leaders.py [etcd.no_interruption]

It is no test: several steps must fall within one election timeout, so it often proves nothing.
"""

import os
import re
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from outages import stopped
from etcd_members import Members, replace_folder
from waiting import eventually


def stage(three: Members, old: Path) -> str:
    def term_of(i: int) -> int:
        """From the last state record in its log, since etcd reports only the term last applied."""
        with next(three.folder.glob(f"{i}/member/wal/*.wal")).open("rb") as log:
            return ord(re.findall(rb"(?s)\x08\x03\x10.{3,5}\x1a.\x08(.)\x10", log.read(99_999))[-1])

    def leads(i: int) -> bool:
        found = three.answer(i, "endpoint", "status")[0]["Status"]
        return bool(found.get("leader") == found["header"]["member_id"])

    time.sleep(2)  # For all the logs to be alike.
    voter = next(i for i in range(3) if leads(i))
    candidate, third = (i for i in range(3) if i != voter)
    candidate_id = three.answer(candidate, "get", "key")["header"]["member_id"]
    three.crash(third)
    shutil.copytree(three.folder / str(voter), old)
    term = term_of(voter) + 1

    # A handover begins an election at a moment of our choosing.
    with stopped(three.pid(candidate)):
        threading.Thread(target=three.ask, args=[voter, "move-leader", f"{candidate_id:x}"]).start()
        time.sleep(0.3)
        os.kill(three.pid(voter), signal.SIGSTOP)
    eventually(lambda: term_of(candidate) == term, "it stands", patience_s=5)
    with stopped(three.pid(candidate)):
        os.kill(three.pid(voter), signal.SIGCONT)
        eventually(lambda: term_of(voter) == term, "the vote is in its socket", patience_s=5)
        three.crash(voter)
        replace_folder(three.folder / str(voter), old)
        three.start(voter)
        three.start(third)
        waited = not three.serves_within(voter, seconds=20)
        if not waited:
            three.answer(voter, "put", "key", "first")
    time.sleep(0.2)
    leaders = [i for i in range(3) if leads(i) and term_of(i) == term]
    if len(leaders) == 2:
        for _ in range(3):
            three.ask(candidate, "put", "key", "second")
            three.ask(voter, "put", "other", "")
    else:
        three.answer(voter, "put", "key", "first")
    time.sleep(3)
    held = [(three.ask(i, "get", "key", "--consistency=s") or {}).get("kvs") for i in range(3)]
    return f"{waited=}; term {term} had the leaders {leaders}; the members hold {held}"


with tempfile.TemporaryDirectory() as folder:
    members = Members(Path(folder, "fleet"), *sys.argv[1:])
    try:
        print("Result:", stage(members, Path(folder, "old")))
    finally:
        for i in range(3):
            members.stop(i)
