"""The protocol: JSON-RPC, a message to a line. An object's public methods are the tools."""

import inspect
import json
import logging
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TextIO, TypeVar

from .. import errors
from ..cancellations import CancelScope
from ..rl.endings import FleetFailure, marking_fleet_failures
from ..tool_schemas import Json, check_arguments, parameters_of

Method = TypeVar("Method", bound=Callable[..., object])

_HANDSHAKE_VERSIONS = ("2024-11-05", "2025-06-18", "2025-11-25")  # The one between has batches.
# From this revision on there is no handshake, and each request names its version.
_STATELESS_VERSIONS = ("2026-07-28",)
_VERSION_KEY = "io.modelcontextprotocol/protocolVersion"
_SERVER_KEY = "io.modelcontextprotocol/serverInfo"
_UNCACHED = {"ttlMs": 0, "cacheScope": "private"}
_CALLS_AT_ONCE = 64
_PARSE_ERROR, _INVALID_REQUEST, _NO_SUCH_METHOD, _INVALID_PARAMS = -32700, -32600, -32601, -32602
_INTERNAL_ERROR, _UNSUPPORTED_VERSION = -32603, -32022


def read_only(method: Method) -> Method:
    """Marks a tool that a client need not ask its user about."""
    setattr(method, "read_only", True)
    return method


class Tool:
    """A method, described to a model by its docstring and its type hints."""

    def __init__(self, method: Callable[..., object]) -> None:
        self._method = method
        self._parameters = parameters_of(method)

    def describe(self) -> Json:
        return {
            "name": self._method.__name__,
            "description": inspect.getdoc(self._method),
            "inputSchema": self._parameters,
            "annotations": {
                "readOnlyHint": hasattr(self._method, "read_only"),
                "openWorldHint": False,
            },
        }

    def call(self, arguments: Json) -> Json:
        """A refusal is a result, for the model to read. A FleetFailure is for the client alone."""
        try:
            with marking_fleet_failures(manages_clusters=True):
                check_arguments(arguments, self._parameters)
                result = self._method(**arguments)
        except FleetFailure:
            raise
        except Exception as error:
            if not isinstance(error, errors.Error):
                logging.exception("%s failed", self._method.__name__)
            return {"content": [{"type": "text", "text": str(error)}], "isError": True}
        if isinstance(result, str):
            return {"content": [{"type": "text", "text": result}]}
        text = json.dumps(result, ensure_ascii=False)
        return {"content": [{"type": "text", "text": text}], "structuredContent": result}


class Server:
    """Answers one client. Calls run side by side, so a slow one holds up no other, nor a ping."""

    def __init__(self, tools: object, version: str, output: TextIO) -> None:
        declared = (name for each in reversed(type(tools).__mro__) for name in vars(each))
        names = (name for name in declared if not name.startswith("_"))
        self._tools = {name: Tool(getattr(tools, name)) for name in names}
        self._identity = {"name": "coppice", "version": version}
        self._about: Json = {"capabilities": {"tools": {}}, "instructions": inspect.getdoc(tools)}
        self._output = output
        self._writing = threading.Lock()
        self._threads = ThreadPoolExecutor(_CALLS_AT_ONCE)
        self._calls: dict[str, CancelScope] = {}  # Those under way, by their ids as JSON.

    def serve(self, lines: Iterable[bytes]) -> None:
        """Returns when the client hangs up."""
        for line in filter(bytes.strip, lines):
            try:
                message = json.loads(line)
            except (ValueError, RecursionError):
                self._refuse(None, _PARSE_ERROR, "send one JSON message on each line")
                continue
            if not isinstance(message, dict) or not isinstance(message.get("params", {}), dict):
                self._refuse(None, _INVALID_REQUEST, "a message and its params are JSON objects")
            elif "id" in message and "method" in message:  # Nothing else wants an answer.
                self._answer(message["id"], message["method"], message.get("params", {}))
            elif message.get("method") == "notifications/cancelled":
                id = json.dumps(message.get("params", {}).get("requestId"))
                if scope := self._calls.get(id):
                    threading.Thread(target=scope.cancel, daemon=True).start()

    def _answer(self, id: object, method: object, params: Json) -> None:
        meta = params.get("_meta")
        version = meta.get(_VERSION_KEY) if isinstance(meta, dict) else None
        is_stateless = version is not None or method == "server/discover"
        stamp: Json = {"resultType": "complete", "_meta": {_SERVER_KEY: self._identity}}
        stamp, listing_stamp = (stamp, stamp | _UNCACHED) if is_stateless else ({}, {})
        if version not in (None, *_STATELESS_VERSIONS):
            data = {"supported": _STATELESS_VERSIONS, "requested": version}
            self._refuse(id, _UNSUPPORTED_VERSION, "unsupported protocol version", data=data)
        elif method == "server/discover":
            about: Json = {"supportedVersions": _STATELESS_VERSIONS, **self._about}
            self._send(id, result=about | listing_stamp)
        elif method == "initialize":
            asked = params.get("protocolVersion")
            agreed = asked if asked in _HANDSHAKE_VERSIONS else _HANDSHAKE_VERSIONS[-1]
            about = {"protocolVersion": agreed, "serverInfo": self._identity, **self._about}
            self._send(id, result=about)
        elif method == "ping":
            self._send(id, result=stamp)
        elif method == "tools/list":
            tools = [tool.describe() for tool in self._tools.values()]
            self._send(id, result={"tools": tools, **listing_stamp})
        elif method == "tools/call":
            tool, arguments = (
                self._tools.get(str(params.get("name"))),
                params.get("arguments") or {},
            )
            if tool is None or not isinstance(arguments, dict):
                known = ", ".join(self._tools)
                self._refuse(id, _INVALID_PARAMS, f"call one of {known}, with named arguments")
            else:
                scope = self._calls[json.dumps(id)] = CancelScope()
                self._threads.submit(self._call, id, tool, arguments, scope, stamp)
        else:
            self._refuse(id, _NO_SUCH_METHOD, f"this server has only tools, and no {method}")

    def _call(
        self, id: object, tool: Tool, arguments: Json, scope: CancelScope, stamp: Json
    ) -> None:
        try:
            with scope.applied():
                answer = {"result": tool.call(arguments) | stamp}
        except FleetFailure as failure:
            answer = {"error": {"code": _INTERNAL_ERROR, "message": f"the fleet failed: {failure}"}}
        self._calls.pop(json.dumps(id), None)
        if not scope.cancelled:  # The protocol wants no answer to those.
            self._send(id, **answer)

    def _refuse(self, id: object, code: int, message: str, **more: Json) -> None:
        self._send(id, error={"code": code, "message": message, **more})

    def _send(self, id: object, **body: Json) -> None:
        with self._writing:
            print(json.dumps({"jsonrpc": "2.0", "id": id, **body}), file=self._output, flush=True)
