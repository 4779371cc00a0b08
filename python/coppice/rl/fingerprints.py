"""Hashes what a task is made of, so that an edit to it shows even if its `version` stays.

A fingerprint covers a function's code, the values that it has captured, and the globals and modules
that it names. An object counts by the state that it would give to `pickle`. It cannot cover what a
function fetches as it runs, such as a file or a variable of the environment. Equal tasks have equal
fingerprints in every process of one Python release.
"""

import copyreg
import dataclasses
import dis
import hashlib
import importlib
import os
import random
import secrets
import sys
import types
from collections.abc import Iterable, Iterator, MappingView
from contextlib import suppress

_COPPICE = __name__.partition(".")[0]
# A cached start's key has Coppice's code already.
_UNCHANGING = sys.stdlib_module_names | {_COPPICE}
_PLAIN = type(None), bool, int, float, complex, str, bytes, range
_OF_THE_PROCESS = os.environ, getattr(random.choice, "__self__")
_LOOK_UP_ANY_NAME = {"eval", "exec", "getattr", "globals", "vars"}
_MOST_PARTS = 2_000_000


def fingerprint(root: object, open_sets: frozenset[int] = frozenset()) -> str:
    """What it cannot read has a random fingerprint, so that it equals nothing.

    It recurses only into sets, since a function may name a whole library.
    """
    digest = hashlib.sha256()
    seen: dict[int, tuple[int, object]] = {}  # It holds each, so that no id is used again.
    waiting = [root]
    for _ in range(_MOST_PARTS):
        if not waiting:
            return digest.hexdigest()
        value = waiting.pop()
        kind = type(value)
        if kind in _PLAIN:
            text = repr(value)
        elif id(value) in seen:
            text = f"again {seen[id(value)][0]}"
        elif id(value) in open_sets:
            text = "its own set"
        elif isinstance(value, set | frozenset):  # Its order depends on the process.
            text = repr(sorted(fingerprint(each, open_sets | {id(value)}) for each in value))
        else:
            if kind is not tuple:  # Whether equal tuples are one object is the compiler's choice.
                seen[id(value)] = len(seen), value
            parts = list(_parts(value))
            waiting += parts
            text = f"{kind.__qualname__} of {len(parts)}"
        digest.update(ascii(text).encode())
    return _unreadable()


def _unreadable() -> str:
    return secrets.token_hex(32)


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
    if isinstance(value, staticmethod | classmethod):
        return [value.__func__]
    if isinstance(value, property):
        return value.fget, value.fset
    if isinstance(value, types.ModuleType):  # It is held as a value, so any member may be used.
        return value.__name__, _members(vars(value)) if _is_users(value) else None
    if isinstance(value, type):
        if _package(value.__module__) in _UNCHANGING:
            return [value.__qualname__]
        return value.__qualname__, value.__bases__, _members(vars(value))
    if isinstance(value, dict | types.MappingProxyType) and type(value).__module__ == "builtins":
        return list(value.items())
    if isinstance(value, list | tuple | MappingView) and type(value).__module__ == "builtins":
        return list(value)  # type: ignore[arg-type]
    return _parts_of_instance(value)


def _members(namespace: "types.MappingProxyType[str, object] | dict[str, object]") -> list[object]:
    """It leaves out Python's own bookkeeping."""
    return [
        (name, member)
        for name, member in namespace.items()
        if not name.startswith(("__", "_abc_")) or isinstance(member, types.FunctionType)
    ]


def _is_users(module: types.ModuleType, own_package: str = "") -> bool:
    """Whether it is no installed library's, all of whose members would be too many to walk."""
    package, path = _package(module.__name__), str(vars(module).get("__file__"))
    is_installed = "site-packages" in path or "dist-packages" in path
    return package not in _UNCHANGING and (package == own_package or not is_installed)


def _parts_of_function(function: types.FunctionType) -> Iterator[object]:
    yield from (function.__code__, function.__defaults__, function.__kwdefaults__)
    reached = []
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # It has no value yet.
            reached.append(cell.cell_contents)
    codes, scope = list(_codes(function.__code__)), function.__globals__
    names = sorted({name for code in codes for name in code.co_names})
    package = _package(scope.get("__name__"))
    if package not in _UNCHANGING:
        reached += [scope[name] for name in names if name in scope]
        if (own := sys.modules.get(scope.get("__name__", ""))) is None or _is_users(own):
            reached += [module for code in codes for module in _imported_by(code, scope)]
            if {"eval", "exec", "globals"} & _globals_used(codes):
                yield _members(scope)
    for each in reached:  # This grows, to take in `package.module.function`.
        if not isinstance(each, types.ModuleType):
            yield each
            continue
        yield each.__name__
        if _package(each.__name__) not in _UNCHANGING:
            members = (vars(each)[name] for name in names if name in vars(each))
            reached += [new for new in members if all(new is not old for old in reached)]
            if _is_users(each, package) and not _is_only_dotted(each, codes, scope):
                yield _members(vars(each))


def _is_only_dotted(
    module: types.ModuleType, codes: list[types.CodeType], scope: dict[str, object]
) -> bool:
    """Whether the code uses this module only as in `module.name`, and does not pass it on."""
    if _LOOK_UP_ANY_NAME & _globals_used(codes):
        return False
    for code in codes:
        if "__dict__" in code.co_names:
            return False
        steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
        for step, following in zip(steps, steps[1:]):
            loads_it = step.opname == "LOAD_GLOBAL" and scope.get(step.argval) is module
            if loads_it and following.opname not in ("LOAD_ATTR", "LOAD_METHOD"):
                return False
    return True


def _globals_used(codes: list[types.CodeType]) -> set[str]:
    """`co_names` has attributes too, such as the `exec` of `cluster.exec`."""
    steps = (each for code in codes for each in dis.get_instructions(code))
    return {each.argval for each in steps if each.opname in ("LOAD_GLOBAL", "LOAD_NAME")}


def _codes(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _codes(constant)


def _imported_by(code: types.CodeType, scope: dict[str, object]) -> Iterator[object]:
    """The modules of its `import` statements. This imports them, as running it would."""
    steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    for level, members, step in zip(steps, steps[1:], steps[2:]):
        if step.opname == "IMPORT_NAME" and (
            level.argval or _package(step.argval) not in _UNCHANGING
        ):
            try:
                yield importlib.__import__(step.argval, scope, None, members.argval, level.argval)
            except Exception:  # It may need what the function does first, such as a new path.
                yield _unreadable()


def _parts_of_instance(value: object) -> Iterator[object]:
    kind = type(value)
    yield kind
    if _package(kind.__module__) == _COPPICE:  # The state of a connection is no part of a task.
        fields = dataclasses.fields(kind) if dataclasses.is_dataclass(kind) else ()
        yield [getattr(value, each.name) for each in fields]
        yield list(value) if isinstance(value, str | list | tuple) else None
        return
    if any(value is each for each in _OF_THE_PROCESS):
        return
    try:
        reduce = copyreg.dispatch_table.get(kind)
        state = reduce(value) if reduce else value.__reduce_ex__(4)
    except Exception:
        # Most such things are resources, as a lock is. But a generator holds data.
        is_data = isinstance(value, Iterator) and not hasattr(value, "fileno")
        yield _unreadable() if is_data else getattr(value, "__dict__", None)
        return
    if isinstance(state, str):  # It goes by a name, as a function under `functools.cache` does.
        yield state, getattr(value, "__wrapped__", None)
    else:
        yield from state[:3]
        yield from (list(items or ()) for items in state[3:5])
