"""Makes what a `keep` probe gives fit to be compared with what it gives in another fork."""

import enum
import re

from .. import errors
from ..values import Result


def comparable(found: object, name: str) -> object:
    """Raises InvalidRequest for a value that equals only itself, which would always be damage."""
    if isinstance(found, Result):  # It also holds its cluster's id, and its time.
        return found.ok and [found.stdout]
    if isinstance(found, re.Match):
        return [found[0]]
    if isinstance(found, enum.Enum):
        return found and [found.name]
    if isinstance(found, dict):
        return {key: comparable(each, name) for key, each in found.items()}
    if isinstance(found, list | tuple):
        parts = [comparable(each, name) for each in found]
        return parts if isinstance(found, list) else tuple(parts)
    if found is not None and type(found).__eq__ is object.__eq__:
        raise errors.InvalidRequest(
            f"`keep[{name!r}]` gave a {type(found).__name__}, which never equals another. Have it "
            "give numbers, text, bytes, or plain collections of those."
        )
    return found
