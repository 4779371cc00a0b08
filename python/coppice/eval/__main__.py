"""Runs a model behind an OpenAI-compatible endpoint over tasks, or replays what one did.

It writes trajectories.jsonl, summary.json and report.html to --out. Run it again to finish a run
that was cut short, or to try again the episodes that raised an error. The API key, if the endpoint
needs one, is in $OPENAI_API_KEY.
"""

import argparse
import json
import logging
import math
import os
import signal
import sys
from pathlib import Path
from typing import Any

from .. import errors, rl
from ..blocking import connect
from ..rl.generated import ENVIRONMENTS, LEVELS, SPLITS
from ..rl.source import DEFAULT_MAX_STEPS, EpisodeSource, task_names
from . import edits, results, run
from .endpoint import DEFAULT_RETRIES, Endpoint

_INTERRUPTED = 130


def _count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text} is not a count of 1 or more")
    return int(text)


def _number(text: str) -> int:
    return 0 if text == "0" else _count(text)


def _field(text: str) -> tuple[str, object]:
    """A value that is not JSON is text, so that `reasoning_effort=low` needs no quotes."""
    name, equals, value = text.partition("=")
    if not (name and equals):
        raise argparse.ArgumentTypeError(f"write NAME=VALUE, as in top_p=0.9, and not {text}")
    if name in ("model", "messages", "stream", "tools"):
        raise argparse.ArgumentTypeError(f"coppice eval sets {name} itself")
    try:
        return name, json.loads(value, parse_constant=str)
    except ValueError:
        return name, value


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser("coppice eval", description=__doc__)
    add = parser.add_argument
    add("--base-url", metavar="URL", help="such as http://localhost:8000/v1")
    add("--model", metavar="NAME")
    add("--out", type=Path, metavar="DIR")
    add("--environment", choices=ENVIRONMENTS, default="swarm", help="[default: swarm]")
    add("--split", choices=SPLITS, default="test", help="[default: test]")
    add("-n", type=_count, default=100, help="how many tasks to draw [default: 100]")
    add("--seed", type=int, default=0, help="of the first task [default: 0]")
    add("--level", choices=LEVELS, help="[default: a mix]")
    add(
        "--task",
        action="append",
        default=[],
        metavar="NAME",
        help="use these, and draw none. MODULE:NAME is one of your own",
    )
    add("--rollouts", type=_count, default=1, help="siblings for each task [default: 1]")
    add("--max-steps", type=_count, default=DEFAULT_MAX_STEPS, help="[default: %(default)s]")
    add("--concurrency", type=_count, default=8, help="episodes at once [default: 8]")
    add("--tools", action="store_true", help="offer the actions as tools too")
    add("--looks", action="store_true", help="offer `look MACHINE: COMMAND`, which leaves no trace")
    add("--temperature", type=float)
    add("--max-tokens", type=_count, help="for each reply")
    repeated: dict[str, Any] = {"action": "append", "default": []}
    add("--field", type=_field, metavar="NAME=VALUE", help="add it to each request", **repeated)
    add("--drop-field", metavar="NAME", help="do not send this field of a reply back", **repeated)
    add("--retries", type=_number, default=DEFAULT_RETRIES, help="[default: %(default)s]")
    add("--replay", type=Path, metavar="PATH", help="check that these trajectories play the same")
    add("--json", action="store_true", help="print the summary as JSON")
    add("--dir", help="the fleet's folder [default: $COPPICE_DIR]")
    options = parser.parse_args()
    if not options.replay:
        if not (options.base_url and options.model and options.out):
            parser.error("give --base-url, --model and --out, or else --replay")
        if not options.base_url.startswith(("http://", "https://")):
            parser.error(f"--base-url must begin with http:// or https://, not {options.base_url}")
        if not math.isfinite(options.temperature or 0):
            parser.error("--temperature must be a finite number")
    return options


def _evaluate(options: argparse.Namespace) -> int:
    tasks = task_names(
        options.n, options.split, options.seed, options.level, options.task, options.environment
    )
    sampling = {"temperature": options.temperature, "max_tokens": options.max_tokens}
    sampling = {name: value for name, value in sampling.items() if value is not None}
    sampling |= dict(options.field)
    settings = {"model": options.model, "max_steps": options.max_steps, "tools": options.tools}
    if options.looks:
        settings["looks"] = True
    fields = {**sampling, "tools": rl.TOOLS} if options.tools else sampling
    endpoint = Endpoint(
        options.base_url,
        options.model,
        os.environ.get("OPENAI_API_KEY", "").strip(),
        fields,
        retries=options.retries,
        dropped_fields=options.drop_field,
    )
    logging.basicConfig(format="%(name)s: %(message)s")
    logging.getLogger("openai").setLevel(logging.INFO)  # It says when it tries a request again.
    with EpisodeSource(options.dir, looks=options.looks) as source:
        kept = results.Results(options.out, settings | sampling)
        edits.require_none(source.lease, kept.scored(tasks))
        try:
            run.evaluate(
                source,
                endpoint,
                kept,
                tasks,
                rollouts=options.rollouts,
                max_steps=options.max_steps,
                concurrency=options.concurrency,
            )
        finally:
            summary = kept.finish(tasks, options.rollouts)
    if options.json:
        print(json.dumps(summary))
    elif summary["episodes"]:
        print(
            f"Mean reward {summary['mean_reward']:.3f} over {summary['episodes']} episodes, with "
            f"{summary['solved']:.0%} solved. See {options.out / 'report.html'}."
        )
    if summary["errors"]:
        print(
            f"{summary['errors']} raised an error, and have no reward. Run this again for them.",
            file=sys.stderr,
        )
    return int(summary["errors"] > 0)


def _replay(options: argparse.Namespace) -> int:
    scored = [each for each in results.read(options.replay) if "reward" in each]
    if not scored:
        raise errors.InvalidRequest(f"{options.replay} has no scored trajectory")
    with connect(options.dir) as fleet:
        differing = run.replay_all(fleet, scored, options.concurrency)
    said = f"{len(scored) - differing} of {len(scored)} replayed to the same digest and reward."
    print(json.dumps({"replayed": len(scored), "differing": differing}) if options.json else said)
    return int(differing > 0)


def main() -> None:
    options = _parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        code = _replay(options) if options.replay else _evaluate(options)
    except (errors.Error, OSError) as error:
        print(f"coppice: {error}", file=sys.stderr)
        code = 1
    except SystemExit as error:  # As its module is imported, or in a replay.
        print(f"coppice: a task's code called sys.exit({error.code!r})", file=sys.stderr)
        code = 1
    except KeyboardInterrupt:
        code = _INTERRUPTED
    sys.stdout.flush()
    os._exit(code)  # Threads may still be waiting for the model.


if __name__ == "__main__":
    main()
