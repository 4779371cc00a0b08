"""Loads the fleet in $COPPICE_DIR while you make faults by hand, such as a real power loss.

    cd tests
    ../build/bin/python -m history load FILE --seconds 60    # as often as you like, on one FILE
    ../build/bin/python -m history audit FILE                # once the fleet is back
    ../build/bin/python -m history check FILE                # needs no fleet
    ../build/bin/python -m history empty FILE                # prunes all, and looks for leaks

With --fleet, clients also enter by each of the fleet's endpoints, which must be its hosts' names.
Each request is on disk before it is sent, so the load itself may die in the fault.
"""

import argparse
import random
import signal
import sys
import threading
from pathlib import Path

import coppice
from coppice.fleet_folder import FleetFolder

from . import checker, record
from .client import Client
from .load import Load, audit
from .long_load import LongLoad
from .trial import assert_nothing_is_left
from .wide_load import WideLoad

parser = argparse.ArgumentParser(
    "history", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
)
parser.add_argument("command", choices=["load", "audit", "check", "empty"])
parser.add_argument("file", type=Path)
parser.add_argument("--seconds", type=float, default=60, help="or until SIGTERM")
parser.add_argument("--environment", default="minimal")
parser.add_argument("--fleet", action="store_true", help="the load for several hosts")
parser.add_argument("--long", action="store_true", help="that, and the stories of long_load.py")
parser.add_argument("--faults", type=Path, nargs="*", default=[], help="logs from server.py")
parser.add_argument("--toil", type=int, default=64, help="MiB that --fleet's long commands hash")
parser.add_argument("--threads", type=int, default=8)
parser.add_argument("--patience", type=float, default=120, help="seconds until a call is given up")
parser.add_argument("--seed", type=int, default=random.getrandbits(32))
options = parser.parse_args()

if options.command == "empty":
    with coppice.connect(patience=options.patience) as fleet:
        assert_nothing_is_left(fleet)
    sys.exit(0)

if options.command != "check":
    with coppice.connect(patience=options.patience) as fleet:
        if not options.file.exists() and any("request" in each.labels for each in fleet.list()):
            sys.exit("This fleet has clusters from another history. Prune them, or go on with it.")
        recorder = record.Recorder(options.file, durable=True)
        client = Client(fleet, recorder)
        if options.command == "audit":
            audit(client, options.file)
        else:
            print(f"seed {options.seed}", flush=True)
            terms = options.environment, options.seed
            wide = LongLoad if options.long else WideLoad
            with (
                wide(FleetFolder(None).path, recorder, *terms, options.toil)
                if options.fleet or options.long
                else Load(client, *terms, options.threads)
            ):
                enough = threading.Event()
                signal.signal(signal.SIGTERM, lambda *_: enough.set())
                enough.wait(options.seconds)

calls = record.read(options.file, options.faults)
broken = checker.broken_promises(calls)
print(checker.report(calls, broken))
sys.exit(1 if broken else 0)
