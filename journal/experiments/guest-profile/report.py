"""report.py SAMPLES KALLSYMS ETCD: guests' samples by process, and by kernel or etcd function."""

import bisect
import struct
import sys
from collections import Counter


def go_functions(path):
    data = open(path, "rb").read()
    at = data.index(b"\xf1\xff\xff\xff\x00\x00\x04\x08")
    count, _, text, names, _, _, _, table = struct.unpack_from("8Q", data, at + 8)
    for i in range(count):
        entry, record = struct.unpack_from("2I", data, at + table + 8 * i)
        name = at + names + struct.unpack_from("I", data, at + table + record + 4)[0]
        yield text + entry, data[name : data.index(0, name)].decode()


symbols = [(int(line.split()[0], 16), line.split()[2]) for line in open(sys.argv[2])]
symbols = sorted(symbols + list(go_functions(sys.argv[3])))
processes, kernel, etcd = Counter(), Counter(), Counter()
for line in open(sys.argv[1], errors="replace"):
    machine, pc, ns, *name = line.split()
    pc, name = int(pc, 16), " ".join(name)
    function = symbols[bisect.bisect(symbols, (pc, "~")) - 1][1]
    processes[name[:10], "kernel" if pc >> 63 else "user"] += int(ns)
    if pc >> 63:
        kernel[function] += int(ns)
    elif name == "etcd":
        etcd[function] += int(ns)
total = processes.total()
print(total, "host ns; kernel", kernel.total())
for counter, count in (processes, 40), (kernel, 70), (etcd, 40):
    print("; ".join(f"{key} {100 * n / total:.1f}" for key, n in counter.most_common(count)), "\n")
