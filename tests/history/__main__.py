"""Loads the fleet in $COPPICE_DIR while you make faults by hand, such as a real power loss.

    cd tests
    ../build/bin/python -m history load FILE --seconds 60    # as often as you like, on one FILE
    ../build/bin/python -m history audit FILE                # once the fleet is back
    ../build/bin/python -m history check FILE                # needs no fleet

Each request is on disk before it is sent, so the load itself may die in the fault.
"""

import argparse
import random
import sys
import time
from pathlib import Path

import coppice

from . import checker, record
from .load import Client, Load, audit

parser = argparse.ArgumentParser(
    "history", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
parser.add_argument("command", choices=["load", "audit", "check"])
parser.add_argument("file", type=Path)
parser.add_argument("--seconds", type=float, default=60)
parser.add_argument("--environment", default="minimal")
parser.add_argument("--threads", type=int, default=8)
parser.add_argument("--patience", type=float, default=120, help="seconds until a call is given up")
parser.add_argument("--seed", type=int, default=random.getrandbits(32))
options = parser.parse_args()

if options.command != "check":
    with coppice.connect(patience=options.patience) as fleet:
        client = Client(fleet, record.Recorder(options.file, durable=True))
        if options.command == "audit":
            audit(client, options.file)
        else:
            print(f"seed {options.seed}", flush=True)
            with Load(client, options.environment, options.seed, options.threads):
                time.sleep(options.seconds)

calls = record.read(options.file)
broken = checker.broken_promises(calls)
print(checker.report(calls, broken))
sys.exit(1 if broken else 0)
