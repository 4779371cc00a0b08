"""Reads JSON that a guest wrote, within bounds of the trainer's memory and stack."""

import json
from typing import Any

from .. import errors

# A value of three bytes, such as "[],", takes some seventy in the trainer.
_MOST_VALUES = 400_000
_MOST_LEVELS = 64


def parse(text: str) -> Any:
    """Raises TaskFailed, which fails a probe, if it is malformed or beyond the bounds."""
    if sum(map(text.count, ",[{")) > _MOST_VALUES:
        raise errors.TaskFailed(f"a probe got JSON of over {_MOST_VALUES} values")
    try:
        value = json.loads(text)
    except (ValueError, RecursionError) as error:
        raise errors.TaskFailed(f"a probe got malformed JSON: {text[:200]!r}") from error
    level = [value]
    for _ in range(_MOST_LEVELS):
        level = [inner for each in level for inner in _values_in(each)]
    if level:
        raise errors.TaskFailed(f"a probe got JSON of over {_MOST_LEVELS} levels")
    return value


def _values_in(value: object) -> list[object]:
    if isinstance(value, dict):
        return list(value.values())
    return value if isinstance(value, list) else []
