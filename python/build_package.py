"""Lets pip build the package from a checkout, with no C++ build (see pyproject.toml).

It adds the same two generated parts as CMakeLists.txt: the API's messages, and the blocking client.
"""

import os
import runpy
import sys
from pathlib import Path

from setuptools.command.build_py import build_py


def write_messages(root: Path) -> None:
    """With the protoc in $COPPICE_PROTOC, or else that of grpcio-tools."""
    chosen = os.environ.get("COPPICE_PROTOC")
    protoc = [chosen] if chosen else [sys.executable, "-m", "grpc_tools.protoc"]
    runpy.run_path("python/make_messages.py")["write_messages"](root, protoc)


def write_blocking_client(root: Path) -> None:
    convert = runpy.run_path("python/make_blocking.py")["convert"]
    for source in Path("python/coppice/aio").glob("*.py"):
        if source.name != "runtime.py":
            convert(source, root / "coppice/blocking" / source.name)


class BuildPy(build_py):
    def run(self) -> None:
        if self.editable_mode:
            sys.exit("coppice-client has generated modules, so install it without --editable")
        super().run()
        write_messages(Path(self.build_lib))
        write_blocking_client(Path(self.build_lib))
