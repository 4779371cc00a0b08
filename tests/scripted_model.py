"""An OpenAI-compatible endpoint on the loopback, whose replies come from a function."""

import http.server
import json
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from coppice.rl import refusals

Request = dict[str, Any]
# Text, a tool's name and arguments, a list of such calls, the status of an HTTP error, or one of
# the classes below. Arguments that are text are sent as they are.
Reply = object
_ERRORS = {413: "This model's maximum context length is 9 tokens"}


@dataclass(frozen=True)
class Refusal:
    """An error in the API's own form."""

    status: int
    message: str
    code: str | None = None
    retry_after: str | None = None


@dataclass(frozen=True)
class Ended:
    """A reply whose choice has further fields, such as its `finish_reason`."""

    reply: Reply
    fields: Request


class CutErrorPage:
    """A 502 from a gateway that goes away in the middle of it."""


def is_a_control(request: Request) -> bool:
    """Whether a connector has sent this to learn why another request was refused."""
    return refusals.STAND_IN in json.dumps(request["messages"][-1])


def in_turn(*scripts: Sequence[Reply]) -> Callable[[Request], Reply]:
    """Each new conversation gets the next script. They must differ in their first replies."""
    unused, lock = list(scripts), threading.Lock()

    def reply(request: Request) -> Reply:
        if is_a_control(request):
            return "done"
        said = [each for each in request["messages"] if each["role"] == "assistant"]
        if not said:
            with lock:
                return unused.pop(0)[0]
        calls = said[0].get("tool_calls")
        first = json.loads(calls[0]["function"]["arguments"]) if calls else said[0]["content"]
        [script] = [each for each in scripts if first == _content(each[0])]
        return script[min(len(said), len(script) - 1)]

    return reply


def _content(reply: Reply) -> object:
    return reply[1] if isinstance(reply, tuple) else reply


@contextmanager
def serving(choose: Callable[[Request], Reply]) -> Iterator[str]:
    """Gives its base URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            reply = choose({**request, "authorization": self.headers["Authorization"]})
            if isinstance(reply, int):
                return self.send_error(reply, _ERRORS.get(reply))
            if isinstance(reply, CutErrorPage):
                self.wfile.write(b"HTTP/1.1 502 Gone\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nBad")
                return
            if isinstance(reply, Refusal):
                error = json.dumps({"error": {"message": reply.message, "code": reply.code}})
                return self.send(
                    reply.status, "application/json", error.encode(), reply.retry_after
                )
            body = json.dumps(_completion(request, reply))
            kind = "text/event-stream" if request.get("stream") else "application/json"
            data = (f"data: {body}\n\ndata: [DONE]\n\n" if request.get("stream") else body).encode()
            self.send(200, kind, data)

        def send(self, status: int, kind: str, data: bytes, retry_after: str | None = None) -> None:
            self.send_response(status)
            if retry_after:
                self.send_header("Retry-After", retry_after)
            self.send_header("Content-Type", kind)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        def log_message(self, *_: object) -> None:
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/v1"
        finally:
            server.shutdown()


def _completion(request: Request, reply: Reply) -> dict[str, object]:
    reply, fields = (reply.reply, reply.fields) if isinstance(reply, Ended) else (reply, {})
    message: dict[str, object] = {"role": "assistant", "content": reply}
    if isinstance(reply, tuple | list):
        calls = enumerate([reply] if isinstance(reply, tuple) else reply)
        turn = len(request["messages"])
        message.update(content=None, tool_calls=[_call(turn, n, *call) for n, call in calls])
    reason = "tool_calls" if "tool_calls" in message else "stop"
    streams = request.get("stream")
    choice: Request = {"index": 0, "delta" if streams else "message": message}
    return {
        "id": "scripted",
        "object": "chat.completion.chunk" if streams else "chat.completion",
        "created": 0,
        "model": request["model"],
        "choices": [{**choice, "finish_reason": reason, **fields}],
        "usage": {"prompt_tokens": 1, "completion_tokens": 1, "total_tokens": 2},
    }


def _call(turn: int, index: int, name: str, arguments: object) -> Request:
    text = arguments if isinstance(arguments, str) else json.dumps(arguments)
    function = {"name": name, "arguments": text}
    return {"index": index, "id": f"c{turn}-{index}", "type": "function", "function": function}
