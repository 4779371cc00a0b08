"""A packet of which only some bits are known, and conditions on it that may go either way."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

TCP = 6
ESTABLISHED, RELATED, NEW, UNTRACKED = 2, 4, 8, 64  # Bits of nftables' `ct state`.

_SYN, _FIN_SYN_RST_ACK = 0x02, 0x17
_IPV4, _VERSION, _FRAGMENT_OFFSET = 0x40, 0xF0, 0xFF1F << 8 * 6


def bits(data: bytes, offset: int = 0) -> int:
    return int.from_bytes(data, "little") << 8 * offset


def ones(size: int, offset: int = 0) -> int:
    return bits(b"\xff" * size, offset)


@dataclass(frozen=True)
class Field:
    """A header, or something that the kernel knows of a packet. By default it could be anything."""

    value: int = 0
    known: int = 0
    """Which bits of `value` hold."""
    never: tuple[tuple[int, int], ...] = ()
    """Values, each with a mask, that it does not have."""

    def equals(self, value: int, mask: int) -> bool | None:
        if value & ~mask or (self.value ^ value) & self.known & mask:
            return False
        if any(not its & ~mask and not (other ^ value) & its for other, its in self.never):
            return False
        return None if mask & ~self.known else True


@dataclass(frozen=True)
class Packet:
    fields: Mapping[str, Field] = field(default_factory=dict)
    has_foreign_source: bool = False
    """Whether the kernel would refuse it if its source were one of the machine's own addresses."""

    def __getitem__(self, name: str) -> Field:
        return self.fields.get(name, Field())

    def having(self, name: str, value: int | None) -> Packet:
        """With a field of four bytes changed. None stands for any value."""
        changed = Field() if value is None else Field(value, ones(4))
        return Packet({**self.fields, name: changed}, self.has_foreign_source)


def any_syn(port: int, own_addresses: Iterable[bytes] | None, is_redirected: bool) -> Packet:
    """Stands for every first packet to a TCP port, on any interface but the loopback.

    It does not come from `own_addresses`, which is None if the kernel might let such a one in.
    """
    source, destination = 12, 16
    never = [] if is_redirected else [(bits(b"\x7f", destination), ones(1, destination))]
    for prefix in [] if own_addresses is None else [b"\x7f", *own_addresses]:
        never.append((bits(prefix, source), ones(len(prefix), source)))
    ports = bits(port.to_bytes(2, "big"), 2)
    fields = {
        "ip": Field(_IPV4 | TCP << 8 * 9, _VERSION | _FRAGMENT_OFFSET | ones(1, 9), tuple(never)),
        "tcp": Field(ports | _SYN << 8 * 13, ones(2, 2) | _FIN_SYN_RST_ACK << 8 * 13),
        "protocol": Field(TCP, ones(1)),
        "interface": Field(never=((bits(b"lo\0"), ones(3)),)),
    }
    return Packet(fields, own_addresses is not None)


def any_segment(port: int) -> Packet:
    """Stands for every packet to a TCP port, on any interface."""
    ports = Field(bits(port.to_bytes(2, "big"), 2), ones(2, 2))
    protocol = Field(bits(bytes([TCP]), 9), ones(1, 9))
    return Packet({"ip": protocol, "tcp": ports, "protocol": Field(TCP, ones(1))})


Condition = Callable[[Packet], bool | None]
"""Gives None if it depends on what is not known, such as the time or earlier packets."""


def unknown(packet: Packet) -> None:
    return None


def negate(condition: Condition, if_so: object = True) -> Condition:
    def opposite(packet: Packet) -> bool | None:
        holds = condition(packet)
        return None if holds is None else not holds

    return opposite if if_so else condition


def equals(name: str, value: int, mask: int) -> Condition:
    return lambda packet: packet[name].equals(value, mask)


def is_within(name: str, offset: int, size: int, ranges: Iterable[tuple[int, int]]) -> Condition:
    """Whether a big-endian number is in any of these ranges, which include their ends."""
    ranges = list(ranges)

    def condition(packet: Packet) -> bool | None:
        if any(low <= 0 and high >= ones(size) for low, high in ranges):
            return True
        if ones(size, offset) & ~packet[name].known:
            return None
        raw = (packet[name].value >> 8 * offset & ones(size)).to_bytes(size, "little")
        return any(low <= int.from_bytes(raw, "big") <= high for low, high in ranges)

    return condition
