"""Where the `coppice` program is: beside this package, inside it, or else on PATH."""

import os
import shutil
from pathlib import Path

BUILD = Path(os.path.abspath(__file__)).parents[2]
PROGRAM = BUILD / "bin/coppice"
if not PROGRAM.exists():  # The package was installed from a wheel.
    PROGRAM = Path(os.path.abspath(__file__)).with_name("_server") / "bin/coppice"
if not PROGRAM.exists():  # That wheel has only the client.
    PROGRAM = Path(shutil.which("coppice") or "coppice")
