"""Decodes the matches that compute with a packet's bytes: iprange, u32 and classic bpf."""

from __future__ import annotations

import functools
import struct
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from .packets import Condition, Field, Packet, negate, unknown

_MOST = (1 << 32) - 1
_SHORTEST_HEADER_BYTES = 20  # Of IP and of TCP. What lies beyond depends on the sender's options.
_AND, _LEFT, _RIGHT, _AT = range(4)
_U32_TEST_BYTES, _U32_MOST_TESTS = 180, 11
_BPF_LOADS = {0x20: 4, 0x28: 2, 0x30: 1}  # Their sizes.
_BPF_INDEXED_LOADS = {0x40: 4, 0x48: 2, 0x50: 1}
_BPF_OPERATIONS = {0x54: _AND, 0x64: _LEFT, 0x74: _RIGHT}
_BPF_JUMP, _BPF_RETURN, _BPF_INDEX_BY_LENGTH = 0x05, 0x06, 0xB1
_BPF_IF_EQUAL, _BPF_IF_GREATER, _BPF_IF_AT_LEAST, _BPF_IF_ANY_BIT = 0x15, 0x25, 0x35, 0x45
_BPF_MOST_STEPS = 128


class _Word(NamedTuple):
    """A number that is made of bits of one header."""

    header: str
    places: tuple[int | None, ...] = (None,) * 32
    """Where each bit is in the header's Field, lowest first. None stands for a zero."""

    def after(self, operation: int, operand: int) -> _Word | None:
        if operation == _AND:
            places = tuple(at if operand >> n & 1 else None for n, at in enumerate(self.places))
        elif operation in (_LEFT, _RIGHT) and operand < 32:
            start = 32 - operand if operation == _LEFT else 32 + operand
            places = ((None,) * 32 + self.places + (None,) * 32)[start : start + 32]
        else:
            return None
        return _Word(self.header, places)

    def is_within(self, ranges: Iterable[tuple[int, int]]) -> Condition:
        ranges = [(low, high) for low, high in ranges if low <= high]

        @functools.cache
        def holds(header: Field) -> bool | None:
            # It decides one bit after another, from the highest, until the ranges settle it.
            answers: set[bool] = set()
            open_cases = [(32, 0, 0, 0)]
            while open_cases and len(answers) < 2:
                left, least, value, mask = open_cases.pop()
                most = least | (1 << left) - 1
                if header.equals(value, mask) is False:
                    continue
                if any(low <= least and most <= high for low, high in ranges):
                    answers.add(True)
                elif all(high < least or most < low for low, high in ranges):
                    answers.add(False)
                elif (at := self.places[left - 1]) is None:
                    open_cases.append((left - 1, least, value, mask))
                else:
                    open_cases += [
                        (left - 1, least | bit << left - 1, value | bit << at, mask | 1 << at)
                        for bit in (0, 1)
                    ]
            return answers.pop() if len(answers) == 1 else None

        return lambda packet: holds(packet[self.header])


def _load(header: str, offset: int, size: int = 4) -> _Word | None:
    if not header or offset + size > _SHORTEST_HEADER_BYTES:
        return None
    last = offset + size - 1
    places = (8 * (last - n // 8) + n % 8 if n < 8 * size else None for n in range(32))
    return _Word(header, tuple(places))


_IP_HEADER_BYTES = _Word("ip", (None, None, 0, 1, 2, 3) + (None,) * 26)


def iprange(data: bytes) -> Iterator[Condition]:
    for side in 0, 1:
        if data[64] >> side & 1 and (address := _load("ip", 12 + 4 * side)):
            low, high = struct.unpack_from("!I12xI", data, 32 * side)
            yield negate(address.is_within([(low, high)]), data[64] >> 4 + side & 1)


def u32(data: bytes) -> Iterator[Condition]:
    count, inverted = struct.unpack_from("BB", data, _U32_TEST_BYTES * _U32_MOST_TESTS)
    tests = [_u32_test(data[_U32_TEST_BYTES * number :]) for number in range(count)]

    def passes_all(packet: Packet) -> bool | None:
        answers = {test(packet) for test in tests}
        return False if False in answers else None if None in answers else True

    yield negate(passes_all, inverted) if inverted < 2 else unknown


def _u32_test(data: bytes) -> Condition:
    (offset, _), *steps = struct.iter_unpack("<IB3x", data[:88])
    word, is_past_ip = _load("ip", offset), False
    for operand, operation in steps[: max(data[176] - 1, 0)]:
        if operation == _AT and word == _IP_HEADER_BYTES and not is_past_ip:
            word, is_past_ip = _load("tcp", operand), True
        else:
            word = word and word.after(operation, operand)
    ranges = [(low, high) for low, high in struct.iter_unpack("<II", data[88:176])][: data[177]]
    return word.is_within(ranges) if word else unknown


def bpf(data: bytes) -> Iterator[Condition]:
    is_extended, count = struct.unpack_from("<HH", data)
    program = list(struct.iter_unpack("<HBBI", data[8 : 8 + 8 * count]))
    yield unknown if is_extended else lambda packet: _run_bpf(program, packet)


def _run_bpf(program: list[tuple[int, ...]], packet: Packet) -> bool | None:
    """Takes both ways of a jump that could go either way."""
    answers = set()
    # The next instruction, the accumulator, and the header that the index register points to.
    ways: list[tuple[int, _Word | None, str]] = [(0, _Word("ip"), "ip")]
    for _ in range(_BPF_MOST_STEPS):
        at, word, indexed = ways.pop()
        code, if_so, if_not, operand = program[at]
        if word is None:
            return None
        if code == _BPF_RETURN:
            answers.add(operand != 0)
        elif code == _BPF_JUMP:
            ways.append((at + 1 + operand, word, indexed))
        elif code in _BPF_LOADS:
            ways.append((at + 1, _load("ip", operand, _BPF_LOADS[code]), indexed))
        elif code in _BPF_INDEXED_LOADS:
            ways.append((at + 1, _load(indexed, operand, _BPF_INDEXED_LOADS[code]), indexed))
        elif (code, operand) == (_BPF_INDEX_BY_LENGTH, 0):
            ways.append((at + 1, word, "tcp"))
        elif code in _BPF_OPERATIONS:
            ways.append((at + 1, word.after(_BPF_OPERATIONS[code], operand), indexed))
        elif test := _bpf_test(code, word, operand):
            holds = test(packet)
            skips = {if_so, if_not} if holds is None else {if_so if holds else if_not}
            ways += [(at + 1 + skip, word, indexed) for skip in skips]
        else:
            return None
        if not ways:
            return answers.pop() if len(answers) == 1 else None
    return None


def _bpf_test(code: int, word: _Word, operand: int) -> Condition | None:
    if code == _BPF_IF_ANY_BIT and (masked := word.after(_AND, operand)):
        return masked.is_within([(1, _MOST)])
    ranges = {
        _BPF_IF_EQUAL: (operand, operand),
        _BPF_IF_GREATER: (operand + 1, _MOST),
        _BPF_IF_AT_LEAST: (operand, _MOST),
    }
    return word.is_within([ranges[code]]) if code in ranges else None
