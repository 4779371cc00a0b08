"""The attributes of netlink messages."""

import struct
from collections.abc import Iterator

_TYPE_BITS = 0x3FFF


def attribute_list(data: bytes) -> Iterator[tuple[int, bytes]]:
    at = 0
    while at < len(data):
        size, kind = struct.unpack_from("<HH", data, at)
        if size < 4:
            raise ValueError("a netlink attribute has no size")
        yield kind & _TYPE_BITS, data[at + 4 : at + size]
        at += (size + 3) & ~3


def attributes(data: bytes) -> dict[int, bytes]:
    return dict(attribute_list(data))


def messages(dumped: list[str], header_bytes: int) -> list[tuple[bytes, dict[int, bytes]]]:
    """The header and the attributes of each."""
    raw = map(bytes.fromhex, dumped)
    return [(each[:header_bytes], attributes(each[header_bytes:])) for each in raw]
