"""report.py SAMPLES KALLSYMS ROOT [PROCESS...]: guest instructions by process, file and function.

ROOT holds the guest's programs and libraries: debugfs -R 'rdump usr ROOT' IMAGE/disk.
Each figure is a percentage of all instructions, and then one of all host time.
"""

import bisect
import functools
import pickle
import re
import struct
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

ENTRIES = {0: "thread", 12: "fetch fault", 13: "load fault", 15: "store fault", 999: "interrupt"}
MACROS = subprocess.getoutput("riscv64-linux-gnu-cpp -dM -include asm/unistd.h /dev/null")
ENTRIES |= {1000 + int(n): name for name, n in re.findall(r"__NR(?:3264)?_(\w+) (\d+)", MACROS)}


def index_pages(root):
    pages = {}
    for path in root.rglob("*"):
        if path.is_symlink() or not path.is_file() or path.open("rb").read(4) != b"\x7fELF":
            continue
        data = path.read_bytes() + bytes(4096)
        for at in range(0, len(data) - 4096, 4096):
            key = 0
            for word in struct.unpack_from("<" + "Q504x" * 8, data, at):
                key = (key * 31 + word) % 2**64
            pages[key] = path, at
    return pages


@functools.cache
def functions(path):
    """Sorted offsets in the file, with names from Go's table or else the dynamic symbols."""
    data = path.read_bytes()
    at = data.find(b"\xf1\xff\xff\xff\x00\x00\x04\x08")
    if at < 0:
        lines = subprocess.getoutput(f"riscv64-linux-gnu-nm -D --defined-only {path}").split("\n")
        fields = [line.split() for line in lines if " T " in line or " W " in line]
        return sorted([(0, "?")] + [(int(each[0], 16), each[2]) for each in fields])
    count, _, text, names, _, _, _, table = struct.unpack_from("8Q", data, at + 8)
    if text == 0:  # In a position-independent program, a relocation fills it in.
        places = (data.find(struct.pack("2Q", at + 24 + gap, 3)) for gap in (0, 4096))
        text = struct.unpack_from("Q", data, max(places) + 16)[0]
    text -= struct.unpack_from("<Q", data, data.index(b"\1\0\0\0\5\0\0\0") + 16)[0]
    found = [(0, "?")]
    for i in range(count):
        entry, record = struct.unpack_from("2I", data, at + table + 8 * i)
        name = at + names + struct.unpack_from("I", data, at + table + record + 4)[0]
        found.append((text + entry, data[name : data.index(0, name)].decode()))
    return found


def lookup(symbols, address):
    return symbols[bisect.bisect(symbols, (address, "~")) - 1][1]


samples, kallsyms, root = map(Path, sys.argv[1:4])
if not (root / "index").exists():
    (root / "index").write_bytes(pickle.dumps(index_pages(root)))
pages = pickle.loads((root / "index").read_bytes())
lines = (line.split() for line in kallsyms.open())
kernel = sorted((int(each[0], 16), " ".join(each[2:])) for each in lines if each[2][0] not in ".$")
counts, times = defaultdict(Counter), defaultdict(Counter)
for line in samples.open(errors="replace"):
    page, pc, instructions, ns, *name = line.split()
    page, pc, name = int(page, 16), int(pc, 16), " ".join(name).split("/")[0]
    if pc >> 63:
        file, function = "kernel", lookup(kernel, pc)
    elif page in pages:
        path, at = pages[page]
        file, function = path.name, lookup(functions(path), at + pc)
    else:
        file, function = "?", "?"
    rows = {"all": "all", "processes": name, "files": file}
    rows["kernel" if pc >> 63 else "user"] = function
    if pc >> 63:
        rows["entries"] = ENTRIES.get(page, str(page))
    if name in sys.argv[4:]:
        rows[f"{name}'s entries"] = rows.get("entries", "user")
        rows |= {f"{name}'s files": file, name: function}
        rows[f"{name}'s packages"] = (
            function.split(".(")[0].rsplit(".", 1)[0] if pc < 4096 else "kernel"
        )
    for table, key in rows.items():
        counts[table][key] += int(instructions)
        times[table][key] += int(ns)
all_counts, all_times = counts["all"]["all"] / 100, times["all"]["all"] / 100
for table, counter in counts.items():
    top = counter.most_common(40 if table in ("kernel", *sys.argv[4:]) else 24)
    cells = (f"{k[-44:]} {n / all_counts:.1f}/{times[table][k] / all_times:.1f}" for k, n in top)
    print(f"{table.upper()}:", "; ".join(cells), "\n")
