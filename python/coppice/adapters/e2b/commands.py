"""E2B's calls about commands. A command outlives the request that started it.

A command blocks once nobody reads its output. So a label lists a sandbox's lasting commands, and
the gateway reads those in each fork, and after its own restart.
"""

import asyncio
import base64
import math
import re
import signal
import time
from collections import deque
from contextlib import suppress
from http import HTTPStatus

from aiohttp import web

from ... import errors
from . import wire
from .sandboxes import Sandbox, Sandboxes
from .shell import Script

_KEEP_ALIVE_EVERY_S = 20
_MOST_UNSENT_BYTES = 4 << 20
_KEPT_UNSENT_S = 600
_ASK_AGAIN_S = 0.5
_LASTING_S = 1
_LABEL = "e2b-commands"
_MOST_LABEL_BYTES = 640
_IN_LABEL = re.compile(r"(\d{1,9}):(\d{1,19}):(\d{1,19})", re.ASCII)
_SIGNALS = {"SIGNAL_SIGKILL": signal.SIGKILL, "SIGNAL_SIGTERM": signal.SIGTERM}
_TIMEOUT_HEADER = "Connect-Timeout-Ms"


class _Command:
    """Sends a script's output to those who follow it, and keeps the latest while nobody does."""

    def __init__(self, sandbox: Sandbox, script: Script, ends_at: float | None) -> None:
        """It is killed at `ends_at`, in seconds since the epoch."""
        self.script = script
        self.ends_at = ends_at
        self.ended = asyncio.Event()
        self.was_sent_whole = False
        self._sandbox = sandbox
        self._followers: set[web.StreamResponse] = set()
        self._unsent: deque[bytes] = deque()
        self._unsent_bytes = 0

    async def run(self) -> None:
        """Only a command that has really ended gets an exit code."""
        timeout_s = self.ends_at and self.ends_at - time.time()
        try:
            exit_code = await asyncio.wait_for(self._carry_output(), timeout_s)
            last = wire.event(end={"exitCode": exit_code, "exited": True}) + wire.end_of_stream()
        except errors.Error as error:
            code = "unavailable" if wire.is_not_running(error) else "internal"
            last = wire.end_of_stream(code, wire.describe(error))
        except asyncio.TimeoutError:
            with suppress(errors.Error):
                await self.script.process.kill()
            last = wire.end_of_stream("deadline_exceeded", "the command ran out of time")
        self.was_sent_whole = await self._send(last, is_last=True)
        self.ended.set()

    async def follow(self, request: web.Request) -> web.StreamResponse:
        response = web.StreamResponse(headers={"Content-Type": "application/connect+json"})
        await response.prepare(request)
        # Nothing is awaited between taking what is unsent and writing it, so the order is kept.
        first = b"".join([wire.event(start={"pid": self.script.pid}), *self._unsent])
        if not self.ended.is_set():
            self._unsent.clear()
            self._unsent_bytes = 0
        self._followers.add(response)
        try:
            with suppress(ConnectionError):
                await response.write(first)
                while not self.ended.is_set():
                    with suppress(asyncio.TimeoutError):
                        await asyncio.wait_for(self.ended.wait(), _KEEP_ALIVE_EVERY_S)
                    if response in self._followers and not self.ended.is_set():
                        await response.write(wire.event(keepalive={}))
        finally:
            self._followers.discard(response)
        return response

    async def _carry_output(self) -> int:
        while True:
            with suppress(errors.Paused):
                async for output in self.script:
                    for name, data in ("stdout", output.stdout), ("stderr", output.stderr):
                        if data:
                            await self._send(
                                wire.event(data={name: base64.b64encode(data).decode()})
                            )
                await self._sandbox.check_downloads()
                return await self.script.exit_code()
            await asyncio.sleep(_ASK_AGAIN_S)

    async def _send(self, frames: bytes, is_last: bool = False) -> bool:
        """A slow follower holds the command up, as a pipe would. False if nobody has got them."""
        was_sent = False
        tried: set[web.StreamResponse] = set()
        while waiting := self._followers - tried:
            tried.add(follower := waiting.pop())
            if is_last:
                self._followers.discard(follower)
            with suppress(ConnectionError):
                await follower.write(frames)
                was_sent = True
        if not was_sent:
            self._unsent.append(frames)
            self._unsent_bytes += len(frames)
            while self._unsent_bytes > _MOST_UNSENT_BYTES and len(self._unsent) > 1:
                self._unsent_bytes -= len(self._unsent.popleft())
        return was_sent


class Commands:
    def __init__(self, sandboxes: Sandboxes) -> None:
        self._sandboxes = sandboxes
        self._commands: dict[str, dict[int, _Command]] = {}  # By sandbox and process id.
        self._tasks: set[asyncio.Task[None]] = set()
        sandboxes.on_new = self._take_over

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/process.Process/Start", self._start),
            web.post("/process.Process/Connect", self._connect),
            web.post("/process.Process/SendSignal", self._send_signal),
            web.post("/process.Process/SendInput", self._send_input),
            web.post("/process.Process/CloseStdin", self._close_stdin),
        ]

    async def _start(self, request: web.Request) -> web.StreamResponse:
        body, sandbox = await wire.body_of(request), await self._sandboxes.of(request)
        if "pty" in body:
            raise wire.unsupported("terminals")
        timeout_s, given = _timeout_s(request), wire.field(body, "process", dict)
        shell = sandbox.shell.but(
            wire.user_of(request),
            wire.field(given, "cwd", str, ""),
            wire.texts_by_name(given, "envs"),
        )
        text = 'exec "$@"' if wire.field(body, "stdin", bool, False) else 'exec "$@" </dev/null'
        words = wire.field(given, "cmd", str), *wire.texts(given, "args")
        script = await shell.start(sandbox.cluster, text, *shell.with_other_variables(*words))
        return await self._add(sandbox, script, timeout_s and time.time() + timeout_s).follow(
            request
        )

    def label_of(self, sandbox: Sandbox) -> dict[str, str]:
        """It lists the oldest of those that are running."""
        text = ""
        for each in self._commands.get(sandbox.cluster.id, {}).values():
            entry = f"{each.script.pid}:{each.script.task_id}:{math.ceil(each.ends_at or 0)} "
            if not each.ended.is_set() and len(text + entry) <= _MOST_LABEL_BYTES:
                text += entry
        return {_LABEL: text} if text else {}

    def _take_over(self, sandbox: Sandbox) -> None:
        for found in _IN_LABEL.findall(sandbox.cluster.labels.get(_LABEL, "")):
            pid, task_id, ends_at = map(int, found)
            if pid not in self._commands.get(sandbox.cluster.id, {}):
                self._add(sandbox, Script.running(sandbox.cluster, pid, task_id), ends_at or None)

    def _add(self, sandbox: Sandbox, script: Script, ends_at: float | None) -> _Command:
        command = _Command(sandbox, script, ends_at)
        self._commands.setdefault(sandbox.cluster.id, {})[script.pid] = command
        for work in self._run(sandbox.cluster.id, command), self._list_if_lasting(sandbox, command):
            self._tasks.add(task := asyncio.create_task(work))
            task.add_done_callback(self._tasks.discard)
        return command

    async def _run(self, id: str, command: _Command) -> None:
        await command.run()
        if not command.was_sent_whole:
            await asyncio.sleep(_KEPT_UNSENT_S)
        commands = self._commands.get(id, {})
        if commands.get(command.script.pid) is command:  # The guest may have used its id again.
            del commands[command.script.pid]
            if not commands:
                del self._commands[id]

    async def _list_if_lasting(self, sandbox: Sandbox, command: _Command) -> None:
        await asyncio.sleep(_LASTING_S)
        async with sandbox.labelling:
            if not command.ended.is_set() and (label := self.label_of(sandbox)):
                with suppress(errors.Error):  # The command's own calls tell of that.
                    await sandbox.cluster.label(label)

    async def _find(self, request: web.Request, must_run: bool) -> tuple[_Command, wire.Json]:
        body, sandbox = await wire.body_of(request), await self._sandboxes.of(request)
        pid = wire.field(wire.field(body, "process", dict), "pid", int)
        command = self._commands.get(sandbox.cluster.id, {}).get(pid)
        if not command or (must_run and command.ended.is_set()):
            raise wire.Refusal(HTTPStatus.NOT_FOUND, f"no command with the id {pid} is running")
        return command, body

    async def _connect(self, request: web.Request) -> web.StreamResponse:
        command, _ = await self._find(request, must_run=False)
        return await command.follow(request)

    async def _send_signal(self, request: web.Request) -> web.Response:
        command, body = await self._find(request, must_run=True)
        if (name := wire.field(body, "signal", str)) not in _SIGNALS:
            raise wire.unsupported(f"the signal {name}")
        await command.script.process.kill(_SIGNALS[name])
        return web.json_response({})

    async def _send_input(self, request: web.Request) -> web.Response:
        command, body = await self._find(request, must_run=True)
        text = wire.field(wire.field(body, "input", dict), "stdin", str)
        await command.script.process.write(wire.decoded(text))
        return web.json_response({})

    async def _close_stdin(self, request: web.Request) -> web.Response:
        command, _ = await self._find(request, must_run=True)
        await command.script.process.close_stdin()
        return web.json_response({})


def _timeout_s(request: web.Request) -> float | None:
    text = request.headers.get(_TIMEOUT_HEADER, "0")
    if not (text.isascii() and text.isdigit() and len(text) <= 12):
        raise errors.InvalidRequest(f"{_TIMEOUT_HEADER} must be a number of milliseconds")
    return int(text) / 1000 or None
