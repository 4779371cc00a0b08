"""Where the `coppice` program is: in the build that holds this package, or else on PATH."""

import os
import shutil
from pathlib import Path

BUILD = Path(os.path.abspath(__file__)).parents[2]
PROGRAM = BUILD / "bin/coppice"
if not PROGRAM.exists():  # The package was installed from a wheel.
    PROGRAM = Path(shutil.which("coppice") or "coppice")
