"""Small tasks for the tests of connectors, which name them as connector_tasks:NAME."""

import dataclasses
import os
import sys
from pathlib import Path

import coppice
from coppice import rl

REPAIR = "touch /root/ok"
FAULT = "cat /root/fault"

drawn = rl.Task(
    name="drawn",
    prompt="Make the file /root/ok on m0.",
    environment=str(Path(__file__).parent / "audit/pair"),
    inject=lambda cluster: cluster["m0"].write(
        "/root/fault", str(rl.secret_random(cluster).getrandbits(60))
    ),
    goals={"it is there": rl.succeeds("test -e /root/ok", on="m0")},
    settle=[0.01],
)

per_process = dataclasses.replace(
    drawn,
    name="per-process",
    inject=lambda cluster: cluster["m0"].write("/root/fault", str(os.getpid())),
)

port = dataclasses.replace(
    drawn,
    name="port",
    answer="Name the port.",
    goals={"the port": rl.answer(lambda text: text.rstrip(".").endswith("4096"))},
)

exits = dataclasses.replace(drawn, name="exits", inject=lambda cluster: sys.exit(0))


def forget_starts(fleet: coppice.Fleet) -> None:
    """As the cache does after some minutes, or when it is full."""
    fleet.list({"cached-start": "ready"}).prune()
