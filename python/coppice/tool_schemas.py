"""A function's parameters as a JSON schema, by which a model can call it."""

import inspect
import json
import typing
from collections.abc import Callable, Mapping
from typing import Any, Literal

from . import errors

Json = dict[str, Any]

_TYPES = {str: "string", int: "integer", float: "number", bool: "boolean"}


def parameters_of(function: Callable[..., object]) -> Json:
    """From its type hints and defaults."""
    hints = typing.get_type_hints(function)
    parameters = inspect.signature(function).parameters.values()
    return {
        "type": "object",
        "properties": {each.name: _schema(hints[each.name], each.default) for each in parameters},
        "required": [each.name for each in parameters if each.default is each.empty],
        "additionalProperties": False,
    }


def check_arguments(arguments: Mapping[str, object], parameters: Json) -> None:
    """Raises InvalidRequest, in words for the model."""
    properties = parameters["properties"]
    if missing := [name for name in parameters["required"] if name not in arguments]:
        raise errors.InvalidRequest(f"give {' and '.join(missing)} too")
    for name, value in arguments.items():
        if name not in properties:
            known = ", ".join(properties) or "none"
            raise errors.InvalidRequest(f"there is no argument {name!r}. It takes: {known}.")
        if not _fits(value, properties[name]):
            raise errors.InvalidRequest(f"{name} must fit {json.dumps(properties[name])}")


def _schema(hint: Any, default: object = inspect.Parameter.empty) -> Json:
    schema: Json = {} if default is inspect.Parameter.empty else {"default": default}
    if typing.get_origin(hint) is Literal:
        return {"type": "string", "enum": list(typing.get_args(hint)), **schema}
    if typing.get_origin(hint) is list:
        return {"type": "array", "items": _schema(*typing.get_args(hint)), **schema}
    return {"type": _TYPES[hint], **schema}


def _fits(value: object, schema: Json) -> bool:
    if schema["type"] == "array":
        return isinstance(value, list) and all(_fits(item, schema["items"]) for item in value)
    kind = _TYPES.get(type(value))
    is_of_type = kind == schema["type"] or (kind, schema["type"]) == ("integer", "number")
    return is_of_type and value in schema.get("enum", [value])
