"""The caller's own pipes and devices, which may be silent or full for longer than its deadline."""

import errno
import fcntl
import io
import os
import select
import stat
from collections.abc import Callable
from pathlib import Path
from typing import IO, Any

from .. import deadlines
from . import runtime

_CHECK_EVERY_S = 0.05
_PIECE_BYTES = 1 << 20


def open_to_read(path: Path) -> IO[bytes]:
    """For `read`. It does not wait for a pipe's writer."""
    extra = 0 if path.is_file() else os.O_NONBLOCK
    return open(path, "rb", opener=lambda name, flags: os.open(name, flags | extra))


async def read(file: IO[bytes], size: int) -> bytes:
    """Gives less only at the end."""
    if _never_waits(file):
        return file.read(size)
    data = bytearray()
    while len(data) < size:
        deadlines.check()
        await _until(file.fileno(), select.POLLIN)
        try:
            piece = os.read(file.fileno(), min(size - len(data), _PIECE_BYTES))
        except BlockingIOError:
            continue
        if not piece:
            break
        data += piece
    return bytes(data)


async def open_to_write(path: Path) -> IO[bytes]:
    """For `write`. It waits for a pipe's reader."""
    # A file that is opened anew has an offset of its own, and the shell would write over our bytes.
    if path.is_file() and (descriptor := _named_descriptor(path)) is not None:
        # Any other that can be read is the caller's own, to read the copy from where it stands.
        if descriptor in (1, 2) or fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_WRONLY:
            return open(os.dup(descriptor), "wb")
    while True:
        try:
            return open(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK), "wb")
        except OSError as error:
            if error.errno != errno.ENXIO or not path.is_fifo():
                raise
        deadlines.check()
        await runtime.sleep(_CHECK_EVERY_S)


async def write(file: IO[bytes], data: bytes, meanwhile: Callable[[], Any] | None = None) -> None:
    """`meanwhile` is called again and again while the file is full."""
    if _never_waits(file):
        file.write(data)
        return
    rest = memoryview(data)
    while rest:
        try:
            rest = rest[os.write(file.fileno(), rest) :]
        except BlockingIOError:
            deadlines.check()
            if meanwhile:
                await meanwhile()
            await _is_soon_ready(file.fileno(), select.POLLOUT)


def _named_descriptor(path: Path) -> int | None:
    """The descriptor of this process that a name such as /dev/stdout stands for."""
    while path.is_symlink():
        if path.parent.samefile("/proc/self/fd"):
            return int(path.name)
        path = path.parent / path.readlink()
    return None


def _never_waits(file: IO[bytes]) -> bool:
    return isinstance(file, io.BytesIO) or stat.S_ISREG(os.fstat(file.fileno()).st_mode)


async def _until(descriptor: int, event: int) -> None:
    while not await _is_soon_ready(descriptor, event):
        deadlines.check()


async def _is_soon_ready(descriptor: int, event: int) -> bool:
    poll = select.poll()
    poll.register(descriptor, event)
    return bool(poll.poll(0) or await runtime.off_loop(lambda: poll.poll(_CHECK_EVERY_S * 1000)))
