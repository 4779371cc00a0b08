"""Protocol Buffers by field number, for the few fields that probes read of Swarm's and etcd's."""

from __future__ import annotations

import io

from .. import errors

_NUMBER, _BYTES = 0, 2
_FIXED_BYTES = {1: 8, 5: 4}  # By wire type.
# A field of two bytes takes hundreds in the trainer, once it is read as a message.
_MOST_FIELDS = 10_000


class Message:
    """A guest wrote it. If it is malformed, this raises TaskFailed, which fails the probe."""

    def __init__(self, data: bytes) -> None:
        self._numbers: dict[int, int] = {}
        self._bytes: dict[int, list[bytes]] = {}
        stream = io.BytesIO(data)
        for _ in range(_MOST_FIELDS + 1):
            if stream.tell() == len(data):
                return
            field, kind = divmod(_read_varint(stream), 8)
            if kind == _NUMBER:
                self._numbers[field] = _read_varint(stream)
                continue
            size = _read_varint(stream) if kind == _BYTES else _FIXED_BYTES.get(kind)
            if size is None or size > len(data) - stream.tell():
                raise errors.TaskFailed("a probe got a malformed message")
            self._bytes.setdefault(field, []).append(stream.read(size))
        raise errors.TaskFailed(f"a probe got a message of over {_MOST_FIELDS} fields")

    def number(self, field: int) -> int:
        return self._numbers.get(field, 0)

    def has(self, field: int) -> bool:
        return field in self._bytes

    def data(self, field: int) -> bytes:
        return self._bytes.get(field, [b""])[-1]

    def text(self, field: int) -> str:
        return self.data(field).decode(errors="replace")

    def texts(self, field: int) -> list[str]:
        return [each.decode(errors="replace") for each in self._bytes.get(field, [])]

    def part(self, *path: int) -> Message:
        """A message within it, or within that, and so on. One that is absent is empty."""
        return Message(self.data(path[0])).part(*path[1:]) if path else self

    def parts(self, field: int) -> list[Message]:
        return [Message(each) for each in self._bytes.get(field, [])]


def number_field(field: int, value: int) -> bytes:
    return _varint(field * 8 + _NUMBER) + _varint(value)


def bytes_field(field: int, value: bytes) -> bytes:
    return bytes_header(field, len(value)) + value


def bytes_header(field: int, size: int) -> bytes:
    return _varint(field * 8 + _BYTES) + _varint(size)


def _varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + _varint(value // 128)


def _read_varint(stream: io.BytesIO) -> int:
    value = 0
    for shift in range(0, 70, 7):
        if not (byte := stream.read(1)):
            break
        value |= byte[0] % 128 << shift
        if byte[0] < 128:
            return value
    raise errors.TaskFailed("a probe got a malformed number")
