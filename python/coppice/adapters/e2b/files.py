"""E2B's calls about files. They run as root, and what they make belongs to the request's user.

Each is a script, so that a link in an image leads to a file of that image.
"""

import posixpath
import re
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from datetime import datetime, timezone
from functools import partial
from http import HTTPStatus

from aiohttp import BodyPartReader, web

from ... import errors
from . import wire
from .sandboxes import Sandboxes
from .shell import Script

_PIECE_BYTES = 4 << 20
_ESCAPED = re.compile(r"%(22|0[1-9A-F]|1[0-9AC-F])")  # By the SDK, in the name of an upload.
_ABSENT, _A_FOLDER, _THERE_ALREADY = 90, 91, 92
_REFUSALS = {
    _ABSENT: (HTTPStatus.NOT_FOUND, "does not exist"),
    _A_FOLDER: (HTTPStatus.BAD_REQUEST, "is a folder"),
    _THERE_ALREADY: (HTTPStatus.CONFLICT, "exists already"),
}

_FIND = """
export PATH=/usr/sbin:/usr/bin:/sbin:/bin LC_ALL=C
case $1 in /*) p=$1 ;; "~" | "~/"*) p=${HOME%/}${1#?} ;; *) p=${PWD%/}/$1 ;; esac
folder() { test -d "$1/" || { folder "${1%/*}" && mkdir -p "$1" && chown "$_owner" "$1"; }; }
"""
_READ = f'test -e "$p" || exit {_ABSENT}; test ! -d "$p" || exit {_A_FOLDER}; exec cat "$p"'
# In a sticky folder such as /tmp, Linux lets not even root write over another's file.
_WRITE = f"""test ! -d "$p" || exit {_A_FOLDER}
test ! -f "$p" || chown 0 "$p"
folder "${{p%/*}}" && cat >"$p" && chown "$_owner" "$p" && printf %s "$p" """
_STAT = f"""test -e "$p" || test -L "$p" || exit {_ABSENT}
if test -d "$p"; then printf 'DIRECTORY '; else printf 'FILE '; fi
stat -c '%s %a %A %U %G %Y' "$p" && printf %s "$p" """
_MAKE_FOLDER = f'test ! -d "$p" || exit {_THERE_ALREADY}; folder "$p"'
_REMOVE = 'exec rm -rf "$p"'


class Files:
    def __init__(self, sandboxes: Sandboxes) -> None:
        self._sandboxes = sandboxes

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get("/files", self._read, allow_head=False),
            web.post("/files", self._write),
            web.post("/filesystem.Filesystem/Stat", self._stat),
            web.post("/filesystem.Filesystem/MakeDir", partial(self._change, _MAKE_FOLDER)),
            web.post("/filesystem.Filesystem/Remove", partial(self._change, _REMOVE)),
        ]

    @asynccontextmanager
    async def _running(self, request: web.Request, text: str, path: str) -> AsyncIterator[Script]:
        if not path:
            raise errors.InvalidRequest("the request must have a `path`")
        sandbox = await self._sandboxes.of(request)
        shell, path = sandbox.shell.but(wire.user_of(request)), posixpath.normpath(path)
        if text in (_READ, _STAT):  # A reward may rest on these.
            await sandbox.check_downloads()
        async with await shell.start(sandbox.cluster, _FIND + text, path, as_root=True) as script:
            yield script

    async def _read(self, request: web.Request) -> web.StreamResponse:
        path, complaint = request.query.get("path", ""), b""
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        try:
            async with self._running(request, _READ, path) as script:
                async for output in script:
                    complaint = output.stderr or complaint
                    if output.stdout:
                        await response.prepare(request)
                        await response.write(output.stdout)
                _check(path, await script.exit_code(), complaint[-1000:].decode(errors="replace"))
        except (errors.Error, wire.Refusal):
            if not (response.prepared and request.transport):
                raise
            request.transport.abort()  # An orderly end would pass a part off as the whole file.
        return response

    async def _write(self, request: web.Request) -> web.Response:
        path, written = request.query.get("path", ""), []
        if request.content_type != "multipart/form-data":
            read = partial(request.content.read, _PIECE_BYTES)
            return web.json_response([await self._write_one(request, path, read)])
        try:
            async for part in await request.multipart():
                if isinstance(part, BodyPartReader):
                    read = partial(part.read_chunk, _PIECE_BYTES)
                    written.append(await self._write_one(request, path or _name_of(part), read))
        except errors.Error:
            raise
        except ValueError as error:
            raise errors.InvalidRequest(f"the upload is malformed: {error}") from None
        return web.json_response(written)

    async def _write_one(
        self, request: web.Request, path: str, read: Callable[[], Awaitable[bytes]]
    ) -> wire.Json:
        async with self._running(request, _WRITE, path) as script:
            while piece := await read():
                await script.process.write(piece)
            whole_path = _check(path, *await script.finish())
        return {"name": posixpath.basename(whole_path), "path": whole_path, "type": "file"}

    async def _ask(self, request: web.Request, text: str) -> str:
        path = wire.field(await wire.body_of(request), "path", str, "")
        async with self._running(request, text, path) as script:
            return _check(path, *await script.finish())

    async def _change(self, text: str, request: web.Request) -> web.Response:
        await self._ask(request, text)
        return web.json_response({})

    async def _stat(self, request: web.Request) -> web.Response:
        facts, _, path = (await self._ask(request, _STAT)).partition("\n")
        try:
            kind, size, mode, permissions, owner, group, modified_s = facts.split()
            entry = {
                "name": posixpath.basename(path),
                "path": path,
                "type": f"FILE_TYPE_{kind}",
                "size": str(int(size)),
                "mode": int(mode, 8),
                "permissions": permissions,
                "owner": owner,
                "group": group,
                "modifiedTime": datetime.fromtimestamp(int(modified_s), timezone.utc).isoformat(),
            }
        except (ValueError, OverflowError, OSError):
            raise errors.TaskFailed(f"the sandbox's `stat` printed {facts!r}") from None
        return web.json_response({"entry": entry})


def _name_of(part: BodyPartReader) -> str:
    """aiohttp's own `filename` drops a leading slash."""
    quoted = part.headers.get("Content-Disposition", "").partition('filename="')[2]
    name = quoted.removesuffix('"').replace("\\\\", "\\")
    return _ESCAPED.sub(lambda found: chr(int(found[1], 16)), name)


def _check(path: str, exit_code: int, said: str) -> str:
    if exit_code in _REFUSALS:
        status, reason = _REFUSALS[exit_code]
        raise wire.Refusal(status, f"{path} {reason}")
    if exit_code:
        raise errors.TaskFailed(f"{path}: {said}")
    return said
