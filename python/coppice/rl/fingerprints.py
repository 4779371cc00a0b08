"""Hashes what a task is made of, so that an edit to it shows even if its `version` stays.

A fingerprint covers a function's code, the values that it has captured, and the globals that it
names. It cannot cover what the function fetches as it runs, such as a file or a variable of the
environment. Equal tasks have equal fingerprints in every process of one Python release.
"""

import collections
import dataclasses
import functools
import hashlib
import os
import random
import sys
import types
from collections.abc import Iterable, Iterator
from contextlib import suppress

# A cached start's key has Coppice's code already.
_UNCHANGING = sys.stdlib_module_names | {__name__.partition(".")[0]}
_PLAIN = type(None), bool, int, float, complex, str, bytes, range
# The standard library's types whose `repr` is their whole value.
_MODULES_OF_VALUES = {"datetime", "decimal", "fractions", "ipaddress", "pathlib", "re", "uuid"}
_UNSEEDED = getattr(random.choice, "__self__")


def fingerprint(root: object) -> str:
    """It walks without recursion, since a function may name a whole library."""
    digest = hashlib.sha256()
    seen: dict[int, tuple[int, object]] = {}  # It holds each, so that no id is used again.
    waiting = [root]
    while waiting:
        value = waiting.pop()
        kind = type(value)
        if isinstance(value, _PLAIN) or _package(kind.__module__) in _MODULES_OF_VALUES:
            text = repr(value)
        elif id(value) in seen:
            text = f"again {seen[id(value)][0]}"
        else:
            if kind is not tuple:  # Whether equal tuples are one object is the compiler's choice.
                seen[id(value)] = len(seen), value
            parts = list(_parts(value))
            waiting += parts
            text = f"{kind.__qualname__} of {len(parts)}"
        digest.update(ascii(text).encode())
    return digest.hexdigest()


def _package(module: object) -> str:
    return str(module).partition(".")[0]


def _parts(value: object) -> Iterable[object]:
    if isinstance(value, types.FunctionType):
        return _parts_of_function(value)
    if isinstance(value, types.CodeType):
        return value.co_code, value.co_names, value.co_varnames, value.co_consts
    if isinstance(value, types.MethodType):
        return value.__func__, value.__self__
    if isinstance(value, types.BuiltinFunctionType):
        return value.__qualname__, value.__self__
    if isinstance(value, functools.partial):
        return value.func, value.args, value.keywords
    if isinstance(value, staticmethod | classmethod):
        return [value.__func__]
    if isinstance(value, property):
        return [value.fget]
    if isinstance(value, types.ModuleType):
        return [value.__name__]
    if isinstance(value, type):
        if _package(value.__module__) in _UNCHANGING:
            return [value.__qualname__]
        members = [each for each in vars(value).items() if not _is_bookkeeping(*each)]
        return value.__qualname__, value.__bases__, members
    if isinstance(value, set | frozenset):  # Its order depends on the process.
        return sorted(map(fingerprint, filter(_is_simple, value)))
    if isinstance(value, dict | types.MappingProxyType):
        return list(value.items())
    if isinstance(value, list | tuple | collections.deque):
        return value
    if type(value) is random.Random and value is not _UNSEEDED:
        return [value.getstate()]
    with suppress(TypeError, ValueError):  # Such as an array.
        return [bytes(memoryview(value))]  # type: ignore[arg-type]
    return _parts_of_instance(value)


def _is_simple(member: object) -> bool:
    """Whether a set's member cannot lead back to the set."""
    if isinstance(member, tuple | frozenset):
        return all(map(_is_simple, member))
    return isinstance(member, (*_PLAIN, os.PathLike))


def _is_bookkeeping(name: str, member: object) -> bool:
    return name.startswith(("__", "_abc_")) and not isinstance(member, types.FunctionType)


def _parts_of_function(function: types.FunctionType) -> Iterator[object]:
    yield from (function.__code__, function.__defaults__, function.__kwdefaults__)
    reached = []
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # It has no value yet.
            reached.append(cell.cell_contents)
    names = sorted(set(_names(function.__code__)))
    if _package(function.__globals__.get("__name__")) not in _UNCHANGING:
        reached += [function.__globals__[name] for name in names if name in function.__globals__]
    for each in reached:  # This grows, to take in `package.module.function`.
        yield each
        if isinstance(each, types.ModuleType) and _package(each.__name__) not in _UNCHANGING:
            members = (vars(each)[name] for name in names if name in vars(each))
            reached += [new for new in members if all(new is not old for old in reached)]


def _names(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _names(constant)


def _parts_of_instance(value: object) -> Iterator[object]:
    """It leaves out the state of such things as locks, loggers and connections to a fleet."""
    kind = type(value)
    yield kind
    if dataclasses.is_dataclass(value):
        yield [getattr(value, each.name, None) for each in dataclasses.fields(kind)]
    elif _package(kind.__module__) in _UNCHANGING - {"argparse", "collections", "string", "types"}:
        yield getattr(value, "__wrapped__", None)  # As of `functools.cache`.
    else:
        yield getattr(value, "__dict__", None)
        yield [getattr(value, name, None) for name in getattr(kind, "__slots__", ())]
