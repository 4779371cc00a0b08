"""Turns the arguments that several calls share into the API's messages."""

import math
import os
import secrets
from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from typing import Literal

from .errors import InvalidRequest
from .v1 import coppice_pb2 as api
from .values import Moment

Clock = Literal["live", "stepped"]
Command = str | Sequence[str]
Data = bytes | str
GuestPath = str | os.PathLike[str]
Machines = str | Iterable[str]
Strings = Mapping[str, object]

_CLOCKS = {None: api.CLOCK_DEFAULT, "live": api.CLOCK_LIVE, "stepped": api.CLOCK_STEPPED}


def request_id(chosen: str | None = None) -> str:
    """The prefix spares the fleet a write to make sure that no other request has had this id."""
    return chosen or "random:" + secrets.token_hex(12)


def to_bytes(data: Data | None) -> bytes:
    if data is None or isinstance(data, str):
        return (data or "").encode()
    try:
        return bytes(data if isinstance(data, bytes) else memoryview(data))
    except TypeError:  # `bytes` alone would turn the number 5 into five zeros.
        raise InvalidRequest(f"data must be bytes or a str, not {type(data).__name__}") from None


def utf8(text: GuestPath) -> str:
    """A name that was read from a disk may hold other bytes, which the API cannot carry."""
    text = os.fspath(text)
    try:
        if isinstance(text, str):
            text.encode()
    except UnicodeEncodeError:
        raise InvalidRequest(
            f"{text!r} is not UTF-8, as paths and commands must be. Choose another name. A folder "
            "that is uploaded to a running machine, or downloaded, may hold any."
        ) from None
    return text


def strings(mapping: Strings | None) -> dict[str, str]:
    """So that a label or a variable may be a number."""
    if mapping and not isinstance(mapping, Mapping):
        raise InvalidRequest(f'labels and variables are a dict like {{"a": "1"}}, not {mapping!r}')
    return {name: str(value) for name, value in (mapping or {}).items()}


def machines(named: Machines | None) -> list[str]:
    """To the API an empty list means all, which is not what an empty list of a caller's means."""
    if named is None:
        return []
    if names := [str(name) for name in ([named] if isinstance(named, str) else named)]:
        return names
    raise InvalidRequest("the list of machines is empty: name at least one")


def ends(sources: Machines | None, targets: Machines | None, one_way: bool) -> api.Fault.Ends:
    return api.Fault.Ends(sources=machines(sources), targets=machines(targets), one_way=one_way)


def ticks(name: str, seconds: float | None, per_second: int) -> int:
    """A duration in the API's units, where 0 means none."""
    if seconds is None:
        return 0
    if isinstance(seconds, str | timedelta) or not 0 < seconds * per_second < 2**62:
        raise InvalidRequest(f"{name} must be a positive number of seconds, not {seconds!r}")
    return max(1, math.floor(seconds * per_second + 0.5))


def guest_ns(name: str, time: float | Moment | None) -> int | None:
    """An instant or a stretch of guest time, which may be 0."""
    if isinstance(time, Moment):
        return time.instant_ns
    return None if time is None else ticks(name, time or None, 10**9)


def settings(
    clock: Clock | None,
    paused: bool,
    ttl: float | None,
    labels: Strings | None,
    hosts: Sequence[str] = (),
    history: float | None = None,
    idle: float | None = None,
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
    )


def reading(path: GuestPath, timeout: float | None) -> api.Task:
    return api.Task(read_file=utf8(path), timeout_ns=ticks("timeout", timeout, 10**9))


def connecting(port: int | GuestPath, timeout: float | None = None) -> api.Task:
    timeout_ns = ticks("timeout", timeout, 10**9)
    if isinstance(port, int) and 0 < port < 65536:
        return api.Task(connect_port=port, timeout_ns=timeout_ns)
    if str(port).startswith("/"):
        return api.Task(connect_socket=utf8(str(port)), timeout_ns=timeout_ns)
    raise InvalidRequest(f"{port!r} is neither a TCP port nor an absolute path")


def command(
    cmd: Command, timeout: float | None, env: Strings | None, cwd: GuestPath | None
) -> api.Task:
    if isinstance(cmd, bytes) or not isinstance(cmd, Iterable):
        raise InvalidRequest(f"a command is a str for `sh -c`, or a list of words, not {cmd!r}")
    argv = ["sh", "-c", cmd] if isinstance(cmd, str) else map(str, cmd)
    variables = {name: utf8(value) for name, value in strings(env).items()}
    return api.Task(
        command=api.Task.Command(argv=map(utf8, argv), env=variables, cwd=utf8(cwd or "")),
        timeout_ns=ticks("timeout", timeout, 10**9),
    )
