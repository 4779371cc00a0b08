"""One host of three is down, and a client sends large commands to one cluster until it is refused.

It gives etcd a quota of 32 MiB through a wrapper on PATH, so that it runs on 2e434e9 too.
"""

import os
import shutil
import signal
import tempfile
import time
from pathlib import Path

import coppice
from coppice.local import LocalFleet


def outcome(call) -> str:
    began = time.monotonic()
    try:
        call()
        said = "works"
    except coppice.Error as error:
        said = f"{type(error).__name__}: {error}"
    return f"after {time.monotonic() - began:.2f} s, {said}"


with tempfile.TemporaryDirectory() as folder:
    wrapper = Path(folder, "etcd")
    wrapper.write_text(
        f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --quota-backend-bytes={32 << 20}'
    )
    wrapper.chmod(0o755)
    env = {"PATH": f"{folder}:{os.environ['PATH']}"}
    with LocalFleet("4GiB", hosts=3, threads=2, env=env) as local, local.connect(20) as fleet:
        root = fleet.create("minimal", clock="stepped", host="h0")
        hog, bystander, doomed = root.fork(3, hosts=["h0"])
        os.kill(fleet.hosts()[2].pid, signal.SIGKILL)
        time.sleep(7)
        commands = 0

        def pile_up() -> None:
            global commands
            while True:
                hog.exec("wc -c", stdin=os.urandom(15_000))
                commands += 1

        print("the hog:", outcome(pile_up), f"({commands} commands)")
        print("a bystander's command:", outcome(lambda: bystander.exec("true")))
        print("a prune:", outcome(doomed.prune))
