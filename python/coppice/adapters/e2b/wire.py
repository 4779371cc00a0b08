"""The forms of E2B's requests, answers and errors."""

import base64
import json
import logging
import struct
from collections.abc import Collection
from http import HTTPStatus
from typing import Any, TypeVar

from aiohttp import web
from aiohttp.typedefs import Handler

from ... import errors

Json = dict[str, Any]
Value = TypeVar("Value")

# Each message of a stream in the Connect protocol follows its flags and its size.
_PREFIX = struct.Struct("!BI")
_END_OF_STREAM = 2
_KINDS = {str: "text", int: "a whole number", bool: "true or false", list: "a list"}
_STATUSES: list[tuple[tuple[type[errors.Error], ...], HTTPStatus]] = [
    ((errors.InvalidRequest, errors.BadEnvironment), HTTPStatus.BAD_REQUEST),
    ((errors.PermissionDenied, errors.Protected), HTTPStatus.FORBIDDEN),
    (
        (errors.Overloaded, errors.BudgetExceeded, errors.QuotaExceeded),
        HTTPStatus.TOO_MANY_REQUESTS,
    ),
    ((errors.Unavailable,), HTTPStatus.SERVICE_UNAVAILABLE),
]


class Refusal(Exception):
    """An answer with this status. The SDK chooses its exception by that."""

    def __init__(self, status: HTTPStatus, message: str) -> None:
        super().__init__(message)
        self.status = status


def unsupported(what: str) -> Refusal:
    return Refusal(HTTPStatus.NOT_IMPLEMENTED, f"Coppice's gateway does not support {what}")


def field(body: Json, name: str, kind: type[Value], default: Value | None = None) -> Value:
    """It is required unless it has a default."""
    value = default if body.get(name) is None else body[name]
    if not isinstance(value, kind):
        raise errors.InvalidRequest(f"`{name}` must be {_KINDS.get(kind, 'an object')}")
    return value


def texts(body: Json, name: str) -> list[str]:
    values = field(body, name, list, [])
    if not all(isinstance(each, str) for each in values):
        raise errors.InvalidRequest(f"`{name}` must be a list of texts")
    return values


def texts_by_name(body: Json, name: str) -> dict[str, str]:
    values = field(body, name, dict, {})
    if not all(isinstance(each, str) for each in values.values()):
        raise errors.InvalidRequest(f"the values of `{name}` must be texts")
    return values


def require_only(body: Json, known: Collection[str]) -> None:
    """An option that is ignored could give a trainer another sandbox than it asked for."""
    for name, value in body.items():
        if value and name not in known:
            raise unsupported(f"the option `{name}`")


def parse(data: bytes) -> Json:
    try:
        body = json.loads(data or b"{}")
    except (ValueError, RecursionError):
        body = None
    if not isinstance(body, dict):
        raise errors.InvalidRequest("the request must be a JSON object")
    return body


async def body_of(request: web.Request) -> Json:
    is_stream = request.content_type == "application/connect+json"
    return parse((await request.read())[_PREFIX.size if is_stream else 0 :])


def decoded(text: str) -> bytes:
    try:
        return base64.b64decode(text, validate=True)
    except ValueError:
        raise errors.InvalidRequest("bytes must be sent in base64") from None


def user_of(request: web.Request) -> str:
    """As whom it is to act in the sandbox. Empty for the template's user."""
    basic = request.headers.get("Authorization", "").partition("Basic ")[2]
    named = decoded(basic).decode(errors="replace").removesuffix(":")
    return request.query.get("username") or named


def event(**fields: Json) -> bytes:
    return _frame({"event": fields}, 0)


def end_of_stream(code: str = "", message: str = "") -> bytes:
    return _frame({"error": {"code": code, "message": message}} if code else {}, _END_OF_STREAM)


def _frame(message: Json, flags: int) -> bytes:
    data = json.dumps(message).encode()
    return _PREFIX.pack(flags, len(data)) + data


def describe(error: errors.Error) -> str:
    """The SDK takes "was not found" to mean that a sandbox is not running."""
    if isinstance(error, errors.ClusterNotFound):
        return "the sandbox was not found"
    if isinstance(error, errors.Paused):
        return "the sandbox was not found running. Connect to it, which resumes it"
    return f"{type(error).__name__}: {error}"


def is_not_running(error: BaseException) -> bool:
    return isinstance(error, errors.ClusterNotFound | errors.Paused)


def is_for_daemon(request: web.Request) -> bool:
    return request.path.startswith(("/process.", "/filesystem.", "/files", "/health"))


@web.middleware
async def answering_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except Refusal as refusal:
        status, message = refusal.status, str(refusal)
    except errors.Error as error:
        status, message = _status_of(error, request), describe(error)
        if status == HTTPStatus.INTERNAL_SERVER_ERROR:
            logging.getLogger("coppice").warning("%s failed: %s", request.path, message)
    return web.json_response({"code": int(status), "message": message}, status=status)


def _status_of(error: errors.Error, request: web.Request) -> HTTPStatus:
    if is_not_running(error) and is_for_daemon(request):
        return HTTPStatus.BAD_GATEWAY
    if isinstance(error, errors.ClusterNotFound):
        return HTTPStatus.NOT_FOUND
    known = (status for kinds, status in _STATUSES if isinstance(error, kinds))
    return next(known, HTTPStatus.INTERNAL_SERVER_ERROR)
