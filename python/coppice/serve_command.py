"""`coppice serve`, once the `coppice` program has read its options."""

import argparse
import json
import signal
import sys
import time
from pathlib import Path

from . import errors
from .blocking import Group, connect

_LOOK_EVERY_S = 0.2


def _read_headers(options: list[str]) -> dict[str, str]:
    """As curl does: each is "NAME: VALUE", or @FILE with one on each line."""
    lines = []
    for option in options:
        is_file = option.startswith("@")
        lines += Path(option[1:]).read_text("utf-8-sig").splitlines() if is_file else [option]
    pairs = [line.partition(":") for line in lines if line.strip()]
    if not all(colon for _, colon, _ in pairs):
        raise errors.InvalidRequest("write each header as NAME: VALUE")
    return {name: value for name, _, value in pairs}


def main() -> None:
    parser = argparse.ArgumentParser("coppice serve")
    for name in ("dir", "origin", "to"):
        parser.add_argument(f"--{name}", required=True)
    for name in ("cluster", "header"):
        parser.add_argument(f"--{name}", action="append", default=[])
    for name in ("retry-for", "timeout"):
        parser.add_argument(f"--{name}", type=float, required=True)
    for name in ("json", "repeatable"):
        parser.add_argument(f"--{name}", action="store_true")
    options = parser.parse_args()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        headers = _read_headers(options.header)
        with connect(options.dir) as fleet:
            group = Group(fleet._connection, map(fleet.get, options.cluster))
            serving = group.serve(
                options.origin,
                options.to,
                headers=headers,
                patience=options.retry_for,
                timeout=options.timeout,
                repeatable=options.repeatable,
            )
            with serving:
                text = f"{options.origin} leads to {options.to}. Ctrl-C stops it."
                print(json.dumps({"origin": options.origin}) if options.json else text, flush=True)
                try:
                    while not all(job.done() for job in serving._jobs.values()):
                        time.sleep(_LOOK_EVERY_S)
                except KeyboardInterrupt:
                    return
            sys.exit("coppice: each cluster has been pruned, or another `serve` has taken it.")
    except (errors.Error, OSError, UnicodeError) as error:
        sys.exit(f"coppice: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    main()
