"""Lets pip build the package from a checkout, with no C++ build (see pyproject.toml).

It adds the same two generated parts as CMakeLists.txt: the API's messages, and the blocking client.
"""

import os
import runpy
import subprocess
import sys
import tempfile
from pathlib import Path

from google.protobuf.descriptor_pb2 import FileDescriptorSet
from setuptools.command.build_py import build_py

API = "coppice/v1/coppice.proto"
# protoc's own module would refuse any protobuf that is older than the protoc which pip fetched.
MESSAGES = '''"""Generated from {api}."""

from google.protobuf import descriptor_pool as _descriptor_pool
from google.protobuf.internal import builder as _builder

DESCRIPTOR = _descriptor_pool.Default().AddSerializedFile({descriptor!r})
_builder.BuildMessageAndEnumDescriptors(DESCRIPTOR, globals())
_builder.BuildTopDescriptorsAndMessages(DESCRIPTOR, __name__, globals())
'''


def write_messages(root: Path) -> None:
    """With the protoc in $COPPICE_PROTOC, or else that of grpcio-tools."""
    chosen = os.environ.get("COPPICE_PROTOC")
    protoc = [chosen] if chosen else [sys.executable, "-m", "grpc_tools.protoc"]
    with tempfile.NamedTemporaryFile() as descriptors:
        outputs = [f"--pyi_out={root}", f"--descriptor_set_out={descriptors.name}"]
        subprocess.run([*protoc, "-Iproto", *outputs, f"proto/{API}"], check=True)
        [file] = FileDescriptorSet.FromString(descriptors.read()).file
    module = MESSAGES.format(api=API, descriptor=file.SerializeToString())
    (root / API.replace(".proto", "_pb2.py")).write_text(module)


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
