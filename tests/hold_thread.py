"""Stops one thread of another process, as a debugger would, until that process ends or restarts."""

import ctypes
import os
import sys

PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
ANY_THREAD = 0x40000000  # __WALL

if __name__ == "__main__":
    thread = int(sys.argv[1])
    libc = ctypes.CDLL(None, use_errno=True)
    for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
        if libc.ptrace(request, thread, None, None) != 0:
            sys.exit(f"cannot trace thread {thread}: {os.strerror(ctypes.get_errno())}")
    os.waitpid(thread, ANY_THREAD)
    print("held", flush=True)
    os.waitpid(thread, ANY_THREAD)
