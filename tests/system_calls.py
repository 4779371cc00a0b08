"""Linux's numbers for the system calls that tests make from Perl, which has no names for them."""

import re

import coppice

NUMBERS = {
    "SYS_adjtimex": {"amd64": 159, "riscv64": 171},
    "SYS_clock_gettime": {"amd64": 228, "riscv64": 113},
    "SYS_clock_settime": {"amd64": 227, "riscv64": 112},
    "SYS_mmap": {"amd64": 9, "riscv64": 222},
    "SYS_read": {"amd64": 0, "riscv64": 63},
}


def numbered(script: str, cluster: coppice.Cluster) -> str:
    """The script, with the cluster's number in place of each name above."""
    return re.sub(r"SYS_\w+", lambda name: str(NUMBERS[name[0]][cluster.arch]), script)
