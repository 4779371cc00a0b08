"""From a project that `coppice init --from` takes to its first fork, and again after each edit.

An edit appends a comment with a new word to --edit. --check runs on m0 of every sibling, and must
print that word. For a cold start, name an empty folder in $COPPICE_CACHE.
"""

import subprocess
import tempfile
import time
import uuid
from pathlib import Path

from figures import command_line, fleet_folder, note, report

import coppice
from coppice.local import PROGRAM


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("project", type=Path)
    parser.add_argument("--edit", type=Path, required=True)
    parser.add_argument("--check", required=True)
    parser.add_argument("--edits", type=int, default=3)
    options = parser.parse_args()
    original = options.edit.read_bytes()
    seconds = []
    with (
        tempfile.TemporaryDirectory() as environment,
        fleet_folder(options) as folder,
        coppice.connect(folder) as fleet,
    ):
        try:
            for turn in range(options.edits + 1):
                word, began = uuid.uuid4().hex, time.perf_counter()
                options.edit.write_bytes(original + f"\n# {word}\n".encode())
                if turn == 0:
                    subprocess.run(
                        [PROGRAM, "init", environment, "--from", options.project], check=True
                    )

                def progress(line: str) -> None:
                    note(f"[{time.perf_counter() - began:5.1f} s] {line}")

                with fleet.create(environment, "stepped", progress=progress) as base, base.fork(
                    options.group
                ) as group:
                    seconds.append(round(time.perf_counter() - began, 1))
                    assert all(
                        word in each.check().stdout for each in group.exec(options.check, "m0")
                    )
        finally:
            options.edit.write_bytes(original)
    report(options, {"first_fork_s": seconds[0], "after_an_edit_s": seconds[1:]})


if __name__ == "__main__":
    main()
