"""`coppice kubeconfig` and `coppice docker-host`, once the program has read their options."""

import argparse
import json
import os
import signal
import subprocess
import sys
from contextlib import suppress

from . import errors
from .blocking import connect

# Each would lead docker elsewhere, or have it speak TLS.
_OVERRIDING = ("DOCKER_CONTEXT", "DOCKER_TLS", "DOCKER_TLS_VERIFY")
_STOPPING = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def _run(command: list[str], variable: str, value: str) -> int:
    """The way in stays open until the command has ended, however it is told to."""
    env = {name: each for name, each in os.environ.items() if name not in _OVERRIDING}
    try:
        child = subprocess.Popen(command, env=env | {variable: value})
    except OSError as error:
        print(f"coppice: Cannot run {command[0]}: {error.strerror}.", file=sys.stderr)
        return 127
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The terminal sends it to the command too.
    for number in signal.SIGTERM, signal.SIGHUP:
        signal.signal(number, lambda received, _: child.send_signal(received))
    code = child.wait()
    return code if code >= 0 else 128 - code


def main() -> None:
    parser = argparse.ArgumentParser("coppice")
    for name in ("dir", "cluster", "variable"):
        parser.add_argument(f"--{name}", required=True)
    parser.add_argument("--machine")
    parser.add_argument("--word", type=lambda marked: marked[1:], action="append", default=[])
    parser.add_argument("--max-lag", type=float, required=True)
    for name in ("host-date", "json"):
        parser.add_argument(f"--{name}", action="store_true")
    options = parser.parse_args()
    for number in _STOPPING:
        signal.signal(number, signal.default_int_handler)
    try:
        with connect(options.dir) as fleet:
            cluster = fleet.get(options.cluster)
            enter = cluster.kubeconfig if options.variable == "KUBECONFIG" else cluster.docker_host
            max_lag = options.max_lag if options.word else None
            with enter(options.machine, host_date=options.host_date, max_lag=max_lag) as value:
                if options.word:
                    sys.exit(_run(options.word, options.variable, value))
                with suppress(KeyboardInterrupt):
                    print(json.dumps({options.variable: value}) if options.json else value)
                    sys.stdout.flush()
                    signal.pause()
    except errors.Error as error:
        print(f"coppice: {error}", file=sys.stderr)
        sys.exit(125)
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
