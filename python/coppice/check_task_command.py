"""`coppice check-task`, once the `coppice` program has read its options."""

import argparse
import dataclasses
import json
import signal
import sys
import traceback
from contextlib import redirect_stdout

from . import errors, rl
from .blocking import Fleet, connect
from .rl.source import task_names


def _check(fleet: Fleet, name: str, seed: int | None) -> tuple[str, dict[str, object]]:
    """Gives the report as text and as data. One task's failure does not stop the others."""
    try:
        found = rl.check(fleet, name, seed=seed, progress=lambda line: print(line, flush=True))
    except errors.Unavailable:
        raise
    except Exception as error:
        if not isinstance(error, errors.Error):  # It is in the task's own code.
            traceback.print_exc()
        problem = f"it starts, and can be scored. {type(error).__name__}: {error}"
        return f"{name}\n  FAILED: {problem}", {"task": name, "ok": False, "problems": [problem]}
    return str(found), {**dataclasses.asdict(found), "seed": str(found.seed), "ok": found.ok}


def main() -> None:
    parser = argparse.ArgumentParser("coppice check-task")
    parser.add_argument("--dir", required=True)
    parser.add_argument("--task", action="append", required=True)
    parser.add_argument("-n", type=int, required=True)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--json", action="store_true")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    out, reports = sys.stdout, []
    try:
        with redirect_stdout(sys.stderr), connect(options.dir) as fleet:  # A task may print.
            for name in task_names(options.n, names=options.task):
                text, report = _check(fleet, name, options.seed)
                reports.append(report)
                if not options.json:
                    print(text, file=out, flush=True)
    except errors.Error as error:
        sys.exit(f"coppice: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
    if options.json:
        print(json.dumps(reports, indent=2))
    sys.exit(0 if all(report["ok"] for report in reports) else 1)


if __name__ == "__main__":
    main()
