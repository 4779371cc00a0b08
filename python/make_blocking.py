"""Turns a module of coppice.aio into its twin in coppice.blocking.

The client is written once, for asyncio. Without `async` and `await` it is the blocking client, with
the same types, docstrings and line numbers. What really differs is in the two runtime.py files.
"""

import re
import sys
from pathlib import Path

REWRITES = {
    r"\b(async|await) ": "",
    r"\b__a(enter|exit|iter)__\b": r"__\1__",
    r"\bAsync(?=Iterator\b)": "",
    r"\bAwaitable\[(\w+)\]": r"\1",
    r"\basynccontextmanager\b": "contextmanager",
    r"\bcoppice\.aio\b": "coppice.blocking",
}


def convert(source: Path, output: Path) -> None:
    text = source.read_text()
    for pattern, replacement in REWRITES.items():
        text = re.sub(pattern, replacement, text)
    output.write_text(f"{text}\n# Generated from coppice/aio/{source.name}. Edit that.\n")


if __name__ == "__main__":
    convert(*map(Path, sys.argv[1:]))
