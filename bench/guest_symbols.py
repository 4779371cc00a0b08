"""Names the functions in samples of guests: the kernel's by kallsyms, and Go's by their tables."""

import bisect
import re
import struct
from collections.abc import Iterable

PAGE_BYTES = 4096
GO_TABLE_MAGIC = re.compile(rb"\xf1\xff\xff\xff\x00\x00[\x01\x02\x04]\x08")
EXECUTABLE_SEGMENT = struct.pack("<2I", 1, 5)


class Functions:
    """Names by their first address."""

    def __init__(self, starts: Iterable[tuple[int, str]]) -> None:
        self._starts = sorted([(0, "?"), *starts])

    def at(self, address: int) -> str:
        return self._starts[bisect.bisect(self._starts, address, key=lambda it: it[0]) - 1][1]


def kernel_functions(kallsyms: str) -> Functions:
    rows = (line.split() for line in kallsyms.splitlines())
    return Functions(
        (int(row[0], 16), row[2]) for row in rows if row[1] in "tT" and row[2][0] not in ".$"
    )


def go_functions(program: bytes) -> Functions:
    """By offset in the file. There are none unless it is a Go program."""
    for found in GO_TABLE_MAGIC.finditer(program):
        head = found.start()
        count, _, text, names, _, _, _, table = struct.unpack_from("8Q", program, head + 8)
        if 1000 < count < 10**6 and names < 200:
            break
    else:
        return Functions([])
    if text == 0:  # The loader fills it in, so it is the addend of a relocation.
        relocations = (
            program.find(struct.pack("2Q", head + 24 + base, kind))
            for base in (0, 0x1000, 0x400000, 0x401000)
            for kind in (3, 8)
        )
        [text] = struct.unpack_from("Q", program, max(relocations) + 16)
    offset, address = struct.unpack_from("<2Q", program, program.index(EXECUTABLE_SEGMENT) + 8)
    starts = []
    for index in range(count):
        entry, record = struct.unpack_from("2I", program, head + table + 8 * index)
        name = head + names + struct.unpack_from("I", program, head + table + record + 4)[0]
        start = text - address + offset + entry
        starts.append((start, program[name : program.index(0, name)].decode()))
    return Functions(starts)


class Symbols:
    def __init__(self, kallsyms: str) -> None:
        self._kernel = kernel_functions(kallsyms)
        self._pages: dict[int, tuple[Functions, int]] = {}

    def add_program(self, program: bytes) -> None:
        """A sample names its page of code by the hash in src/machine/sampler.cc."""
        functions = go_functions(program)
        for offset in range(0, len(program) - PAGE_BYTES + 1, PAGE_BYTES):
            key = 0
            for word in struct.unpack_from("<" + "Q504x" * 8, program, offset):
                key = (31 * key + word) % 2**64
            self._pages[key] = functions, offset

    def name(self, pc: int, page_hash: int) -> str:
        if pc >> 63:
            return "[kernel] " + self._kernel.at(pc)
        if page_hash not in self._pages:
            return "?"
        functions, offset = self._pages[page_hash]
        return functions.at(offset + pc % PAGE_BYTES)
