"""Makes the programs in TOP/bin and TOP/lib need nothing but glibc 2.34: `libraries.py TOP`.

Their libraries are copied into TOP/lib. A few of those ask for symbols of a later glibc. Such a
symbol loses its version, and is then found in the old glibc or in newer_than_glibc_2_34.c.
"""

import os
import re
import shutil
import struct
import subprocess
import sys
from pathlib import Path

OLDEST_GLIBC = (2, 34)
SUPPLEMENT = "libcoppice-glibc.so"
IN_SUPPLEMENT = {"arc4random", "arc4random_buf", "_dl_find_object"}
IN_OLDEST_GLIBC = {"hypot", "hypotf"}  # Under an earlier version, with the same interface.
# Both libc and libm have this version, and its name is as long as those that it replaces.
OLD_VERSION = b"GLIBC_2.32"


def run(*command: str | Path) -> str:
    return subprocess.check_output(command, text=True)


def is_elf(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(4) == b"\x7fELF"


def libraries_of(programs: list[Path]) -> set[Path]:
    """All but the C library's own, which must match the machine's loader."""
    found = set(re.findall(r"=> (/\S+)", run("ldd", *programs)))
    return set(map(Path, found - set(run("dpkg", "-L", "libc6").split())))


def too_new_symbols(program: Path) -> dict[str, str]:
    """The version of each."""
    wanted = re.findall(r" U (\w+)@(GLIBC_2\.(\d+))$", run("nm", "-Du", program), re.MULTILINE)
    return {name: version for name, version, minor in wanted if (2, int(minor)) > OLDEST_GLIBC}


def elf_hash(name: bytes) -> bytes:
    value = 0
    for byte in name:
        value = (value << 4) + byte
        value = (value ^ (value & 0xF0000000) >> 24) & 0x0FFFFFFF
    return struct.pack("<I", value)


def ask_for_old_version(program: Path, versions: set[str]) -> None:
    """The loader checks each version that a file lists, even if no symbol has it any more."""
    content = bytearray(program.read_bytes())
    sections = run("readelf", "--wide", "--section-headers", program)

    def replace(section: str, old: bytes, new: bytes) -> None:
        [(offset, size)] = re.findall(rf" {section} +\w+ +\w+ (\w+) (\w+)", sections)
        span = slice(int(offset, 16), int(offset, 16) + int(size, 16))
        assert len(old) == len(new) and old in content[span]
        content[span] = content[span].replace(old, new)

    for version in map(str.encode, versions):
        replace(".dynstr", version + b"\0", OLD_VERSION + b"\0")
        replace(".gnu.version_r", elf_hash(version), elf_hash(OLD_VERSION))
    program.write_bytes(content)


def lower_glibc(program: Path) -> None:
    symbols = too_new_symbols(program)
    if unknown := symbols.keys() - IN_SUPPLEMENT - IN_OLDEST_GLIBC:
        sys.exit(f"{program} needs {sorted(unknown)} of a glibc after 2.34. See {__file__}.")
    if symbols:
        ask_for_old_version(program, set(symbols.values()))
    for name in symbols:
        run("patchelf", "--clear-symbol-version", name, program)
    if symbols.keys() & IN_SUPPLEMENT:
        run("patchelf", "--add-needed", SUPPLEMENT, program)


def bundle(top: Path) -> None:
    lib = top / "lib"
    programs = [path for path in (*top.glob("bin/*"), *lib.rglob("*.so")) if is_elf(path)]
    copies = [Path(shutil.copy(library, lib)) for library in libraries_of(programs)]
    source = Path(__file__).with_name("newer_than_glibc_2_34.c")
    run("gcc", "-O2", "-Wall", "-Werror", "-shared", "-fPIC", source, "-o", lib / SUPPLEMENT)
    for program in programs + copies:
        lower_glibc(program)
    for program in programs:
        path = "$ORIGIN/" + os.path.relpath(lib, program.parent)
        run("patchelf", "--force-rpath", "--set-rpath", path, program)


if __name__ == "__main__":
    bundle(Path(sys.argv[1]))
