"""Writes the modules of the API's messages, with their stubs: `make_messages.py ROOT PROTOC...`.

Each file of proto/coppice/v1 becomes a module under ROOT. `coppice_pb2` has the names of them all.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from google.protobuf.descriptor_pb2 import FileDescriptorProto, FileDescriptorSet

PROTO = Path(__file__).resolve().parents[1] / "proto"
# protoc's own module would refuse any protobuf that is older than the protoc which pip fetched.
MODULE = '''"""Generated from {name}."""

from google.protobuf import descriptor_pool as _descriptor_pool
from google.protobuf.internal import builder as _builder

{imports}
DESCRIPTOR = _descriptor_pool.Default().AddSerializedFile({descriptor!r})
_builder.BuildMessageAndEnumDescriptors(DESCRIPTOR, globals())
_builder.BuildTopDescriptorsAndMessages(DESCRIPTOR, __name__, globals())
'''


def module_of(name: str) -> str:
    return Path(name).stem + "_pb2"


def write_module(file: FileDescriptorProto, folder: Path) -> None:
    public = [module_of(file.dependency[index]) for index in file.public_dependency]
    exports = "".join(f"from .{module} import *\n" for module in public)
    imports = "".join(f"from . import {module_of(name)} as _\n" for name in file.dependency)
    path = folder / f"{module_of(file.name)}.py"
    descriptor = file.SerializeToString()
    path.write_text(MODULE.format(name=file.name, imports=imports + exports, descriptor=descriptor))
    if public:
        # The stub that protoc 3.21 writes for public imports does not pass their names on.
        path.with_suffix(".pyi").write_text(exports)


def write_messages(root: Path, protoc: list[str]) -> None:
    sources = sorted(str(path) for path in PROTO.glob("coppice/v1/*.proto"))
    with tempfile.NamedTemporaryFile() as descriptors:
        outputs = [f"--pyi_out={root}", f"--descriptor_set_out={descriptors.name}"]
        subprocess.run([*protoc, f"-I{PROTO}", *outputs, *sources], check=True)
        files = FileDescriptorSet.FromString(descriptors.read()).file
    for file in files:
        write_module(file, root / "coppice/v1")


if __name__ == "__main__":
    write_messages(Path(sys.argv[1]), sys.argv[2:])
