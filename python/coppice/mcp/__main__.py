"""Serves a fleet to a Model Context Protocol client, on standard input and output."""

import argparse
import os
import signal
import sys

from .. import errors
from ..blocking import connect
from ..lease import DEFAULT_TTL_S, Lease
from ..rl.catalog import find_task
from .server import Server
from .tools import FleetTools, LookingTaskTools, TaskTools


def main() -> None:
    parser = argparse.ArgumentParser("coppice mcp", description=__doc__)
    parser.add_argument("--dir", help="the fleet's folder [default: $COPPICE_DIR]")
    parser.add_argument("--task", help="offer only this task, and no way to fork or to peek")
    parser.add_argument(
        "--tasks", action="append", default=[], metavar="MODULE", help="offer its tasks too"
    )
    parser.add_argument("--looks", action="store_true", help="with --task, offer `look` too")
    parser.add_argument("--ttl", type=float, default=DEFAULT_TTL_S)
    parser.add_argument("--patience", type=float, default=120)
    parser.add_argument("--server-version", default="0", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.looks and not options.task:
        sys.exit("coppice: --looks needs --task. Without a task, the model can fork to look.")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # What a user's task prints must not land among the replies.
    replies = open(os.dup(sys.stdout.fileno()), "w", encoding="utf-8")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    try:
        task = find_task(options.task) if options.task else None
        with Lease(connect(options.dir, patience=options.patience), options.ttl) as lease:
            for_a_task = LookingTaskTools if options.looks else TaskTools
            tools = for_a_task(lease, task) if task else FleetTools(lease, options.tasks)
            Server(tools, options.server_version, replies).serve(sys.stdin.buffer)
    except errors.Error as error:
        sys.exit(f"coppice: {error}")
    except KeyboardInterrupt:
        pass
    os._exit(0)  # Nobody is left to hear of the calls that are still running.


if __name__ == "__main__":
    main()
