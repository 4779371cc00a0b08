"""Makes what a `keep` probe gives fit to be compared with what it gives in another fork."""

import enum
import re
from collections.abc import Hashable, Mapping, Set

from .. import errors
from ..values import Result
from .verdicts import Printed


def comparable(found: object, name: str) -> object:
    """Gives plain values where it can, which an episode's record gives back as they were.

    Raises InvalidRequest for a value that equals only itself, which would always be damage.
    """
    if isinstance(found, Result):  # It also holds its cluster's id, and its time.
        return found.ok and [_whole_output(found)]
    if isinstance(found, Printed) and found == [each.stdout for each in found.results]:
        return list(map(_whole_output, found.results))
    if isinstance(found, re.Match):
        return [found[0]]
    if isinstance(found, enum.Enum):
        return [found.name] if found else _plain(found, or_else=False)
    if isinstance(found, Mapping):
        return {_key(key, name): comparable(each, name) for key, each in found.items()}
    if isinstance(found, Set):
        return {_key(each, name) for each in found}
    if isinstance(found, list | tuple):
        parts = [comparable(each, name) for each in found]
        return parts if isinstance(found, list) else tuple(parts)
    if found is not None and type(found).__eq__ is object.__eq__:
        raise errors.InvalidRequest(
            f"`keep[{name!r}]` gave a {type(found).__name__}, which never equals another. Have it "
            "give numbers, text, bytes, or plain collections of those."
        )
    return _plain(found, or_else=found)


def _whole_output(result: Result) -> str:
    """Unlike `stdout`, it tells apart any two bytes that are not UTF-8."""
    return result.stdout_bytes.decode(errors="surrogateescape")


def _key(found: object, name: str) -> Hashable:
    if isinstance(found, enum.Enum):
        return _plain(found, or_else=(found.name,))
    if isinstance(found, tuple):
        return tuple(_key(each, name) for each in found)
    if isinstance(found, frozenset):
        return tuple(sorted((_key(each, name) for each in found), key=repr))
    made = comparable(found, name)
    return tuple(made) if isinstance(made, list) else made


def _plain(found: object, or_else: object) -> object:
    """A subclass may have an equality or a text of its own, as a Machine and an enum do."""
    if isinstance(found, str):
        return str.__str__(found)
    if isinstance(found, bytes | bytearray):
        return bytes(found)
    if isinstance(found, int) and not isinstance(found, bool):
        return int(found)
    return float(found) if isinstance(found, float) else or_else
