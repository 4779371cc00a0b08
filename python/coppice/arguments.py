"""Turns the arguments that several calls share into the API's messages.

A value is understood as its caller meant it, or else refused with InvalidRequest.
"""

import math
import os
import re
import secrets
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from contextlib import suppress
from datetime import timedelta
from decimal import Decimal
from numbers import Number, Real
from typing import Literal

from .errors import InvalidRequest
from .v1 import coppice_pb2 as api
from .values import Moment

Clock = Literal["live", "stepped"]
Command = str | Sequence[str | bytes | os.PathLike[str]]
Data = bytes | str
GuestPath = str | os.PathLike[str]
User = str | int
Machines = str | Iterable[str]
Strings = Mapping[str, object]

_DRAWN = "random:"
_CLOCKS = {None: api.CLOCK_DEFAULT, "live": api.CLOCK_LIVE, "stepped": api.CLOCK_STEPPED}


def request_id(chosen: str | None = None) -> str:
    """The prefix spares the fleet a write to make sure that no other request has had this id."""
    return chosen or _DRAWN + secrets.token_hex(12)


def is_drawn(request_id: str) -> bool:
    """Whether the client drew this id, so that the caller does not know it."""
    return request_id.startswith(_DRAWN)


class BundledEnvironment(str):
    """A name that means the bundled environment, even beside a folder of that name."""


def to_bytes(data: Data) -> bytes:
    if isinstance(data, str):
        return data.encode()
    with suppress(TypeError):  # `bytes` alone would turn the number 5 into five zeros.
        if (view := memoryview(data)).ndim > 0:  # NumPy's numbers have a buffer too.
            return data if type(data) is bytes else bytes(view)
    raise InvalidRequest(f"data must be bytes or a str, not {type(data).__name__}")


def utf8(text: GuestPath | bytes) -> str:
    """A name that was read from a disk may hold other bytes, which the API cannot carry."""
    if not isinstance(text, str | bytes | os.PathLike):
        raise InvalidRequest(f"a path must be a str or a Path, not {text!r}")
    plain = os.fspath(text)
    try:
        return (plain.encode() if isinstance(plain, str) else plain).decode()
    except UnicodeError:
        raise InvalidRequest(
            f"{plain!r} is not UTF-8, as paths and commands must be. Choose another name. A folder "
            "that is uploaded to a running machine, or downloaded, may hold any."
        ) from None


def word(value: object) -> str:
    """Text, or what has an obvious text, such as a number or a UUID. A repr is never used."""
    if isinstance(value, str | bytes | os.PathLike):
        return utf8(value)
    has_text = type(value).__str__ is not object.__str__ and not isinstance(value, Collection)
    if isinstance(value, Number) or has_text:
        return utf8(str(value))
    raise InvalidRequest(f"an argument, variable or label must be text or a number, not {value!r}")


def strings(mapping: Strings | None) -> dict[str, str]:
    if mapping and not isinstance(mapping, Mapping):
        raise InvalidRequest(f'labels and variables are a dict like {{"a": "1"}}, not {mapping!r}')
    return {word(name): word(value) for name, value in (mapping or {}).items()}


def _number(value: object) -> float:
    """Python's own int or float, since NumPy's overflow. NaN if it is no number."""
    if getattr(value, "ndim", None) == 0 and hasattr(value, "item"):
        is_time = getattr(getattr(value, "dtype", None), "kind", "") == "m"  # In a unit of its own.
        value = None if is_time else value.item()
    if isinstance(value, bool) or not isinstance(value, Real | Decimal):
        return math.nan
    return value if isinstance(value, int) else float(value)


def whole(name: str, value: object, least: int, most: int) -> int:
    number = _number(value)
    if least <= number <= most and number == int(number):
        return int(number)
    raise InvalidRequest(f"{name} must be a whole number from {least} to {most}, not {value!r}")


def byte_limit(value: int | None) -> int:
    """To the API 0 means the default, which is not what a caller's 0 means."""
    return 0 if value is None else whole("a limit in bytes", value, 1, 2**63 - 1)


def terminal_size(rows: int, columns: int) -> tuple[int, int]:
    return whole("rows", rows, 0, 65535), whole("columns", columns, 0, 65535)


def file_mode(mode: int | str) -> int:
    if isinstance(mode, str) and re.fullmatch("(0o?)?[0-7]{1,4}", mode):
        return int(mode, 8)
    number = whole("mode", mode, 0, 0o177777)
    # These have the sticky bit, which means nothing for a file.
    if number > 0o777 and re.fullmatch("[0-7]{3}", str(number)):
        raise InvalidRequest(f"mode {number} is decimal, and means {number:#o}. Write 0o{number}.")
    return number


def machines(named: Machines | None) -> list[str]:
    """To the API an empty list means all, which is not what an empty list of a caller's means."""
    if named is None:
        return []
    if names := [word(name) for name in ([named] if isinstance(named, str | bytes) else named)]:
        return names
    raise InvalidRequest("the list of machines is empty: name at least one")


def ends(sources: Machines | None, targets: Machines | None, one_way: bool) -> api.Fault.Ends:
    return api.Fault.Ends(sources=machines(sources), targets=machines(targets), one_way=one_way)


def seconds(name: str, value: object, *, zero_ok: bool = False, most: float = 2**62) -> float:
    number = value.total_seconds() if isinstance(value, timedelta) else _number(value)
    if 0 < number <= most or (zero_ok and number == 0):
        return number
    raise InvalidRequest(f"{name} must be a positive number of seconds, not {value!r}")


def ticks(name: str, value: object, per_second: int, *, zero_ok: bool = False) -> int:
    """A duration in the API's units. Their 0 stands for None, or with `zero_ok` for 0."""
    if value is None and not zero_ok:
        return 0
    number = seconds(name, value, zero_ok=zero_ok, most=2**62 // per_second)
    return max(1, math.floor(number * per_second + 0.5)) if number else 0


def clock_shift_ns(days: object, hours: object, seconds: object) -> int:
    """Their sum. Any may be negative, and `seconds` may be a timedelta."""
    if isinstance(seconds, timedelta):
        seconds = seconds.total_seconds()
    total_s = _number(days) * 86400 + _number(hours) * 3600 + _number(seconds)
    if abs(total_s) <= 2**62 // 10**9:
        return round(total_s * 10**6) * 1000
    raise InvalidRequest(
        "a clock moves by a number of days, hours and seconds, up to 100 years, "
        f"not days={days!r}, hours={hours!r} and seconds={seconds!r}"
    )


def guest_ns(name: str, time: float | Moment | None) -> int | None:
    """An instant or a stretch of guest time, which may be 0."""
    if isinstance(time, Moment):
        return time.instant_ns
    return None if time is None else ticks(name, time, 10**9, zero_ok=True)


def settings(
    clock: Clock | None,
    paused: bool,
    ttl: float | None,
    labels: Strings | None,
    hosts: Sequence[str] = (),
    history: float | None = None,
    idle: float | None = None,
    recorded: bool = True,
) -> api.Settings:
    if clock not in _CLOCKS:
        raise InvalidRequest(f'clock must be "live" or "stepped", not {clock!r}')
    ttl_us = ticks("ttl", ttl, 10**6)
    return api.Settings(
        clock=_CLOCKS[clock],
        paused=paused,
        ttl_us=ttl_us,
        labels=strings(labels),
        hosts=[hosts] if isinstance(hosts, str) else hosts,
        history_ns=guest_ns("history", history),
        idle_us=ticks("idle", idle, 10**6),
        unrecorded=not recorded,
    )


def reading(path: GuestPath, timeout: float | None) -> api.Task:
    return api.Task(read_file=utf8(path), timeout_ns=ticks("timeout", timeout, 10**9))


def connecting(port: int | GuestPath, timeout: float | None = None) -> api.Task:
    timeout_ns = ticks("timeout", timeout, 10**9)
    if 0 < _number(port) < 65536:
        return api.Task(connect_port=whole("a port", port, 1, 65535), timeout_ns=timeout_ns)
    if isinstance(port, str | bytes | os.PathLike) and (path := utf8(port)).startswith("/"):
        return api.Task(connect_socket=path, timeout_ns=timeout_ns)
    raise InvalidRequest(f"{port!r} is neither a TCP port nor an absolute path")


def address(text: str) -> tuple[str, int]:
    found = isinstance(text, str) and re.fullmatch(r"(?:\[([^\s/]+)\]|([^\s/:]+)):([0-9]+)", text)
    if not found or not 0 < int(found[3]) < 65536:
        raise InvalidRequest(f"{text!r} is not 'HOST:PORT', as in 'localhost:8000'")
    return found[1] or found[2], int(found[3])


def command(
    cmd: Command,
    timeout: float | None,
    env: Strings | None,
    cwd: GuestPath | None,
    user: User | None = None,
) -> api.Task:
    if isinstance(cmd, bytes | bytearray | memoryview | Mapping | Set) or not isinstance(
        cmd, Iterable
    ):
        raise InvalidRequest(f"a command is a str for `sh -c`, or a list of words, not {cmd!r}")
    words = ["sh", "-c", cmd] if isinstance(cmd, str) else cmd
    folder = "" if cwd is None else utf8(cwd)
    if isinstance(user, bool) or not isinstance(user, (str, int, type(None))):
        raise InvalidRequest(f"a user is a name or a number, not {user!r}")
    argv, who = [word(each) for each in words], "" if user is None else word(user)
    return api.Task(
        command=api.Task.Command(argv=argv, env=strings(env), cwd=folder, user=who),
        timeout_ns=ticks("timeout", timeout, 10**9),
    )
