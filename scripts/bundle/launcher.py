#!python
"""The command `coppice` of the server's wheel. It becomes the program inside the package."""

import importlib.util
import os
import signal
import sys

package = importlib.util.find_spec("coppice")  # Importing it would take ten times as long.
assert package is not None and package.origin is not None
program = os.path.join(os.path.dirname(package.origin), "_server/bin/coppice")
for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
    signal.signal(ignored_by_python, signal.SIG_DFL)
os.environ["COPPICE_PYTHON"] = sys.executable
os.execv(program, [program, *sys.argv[1:]])
