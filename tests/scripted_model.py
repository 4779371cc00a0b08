"""An OpenAI-compatible endpoint on the loopback, whose replies come from a function."""

import http.server
import json
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

Request = dict[str, Any]
# Text, or a tool's name and arguments, or the status of an HTTP error.
Reply = object
_ERRORS = {413: "This model's maximum context length is 9 tokens"}


def in_turn(*scripts: Sequence[Reply]) -> Callable[[Request], Reply]:
    """Each new conversation gets the next script. They must differ in their first replies."""
    unused, lock = list(scripts), threading.Lock()

    def reply(request: Request) -> Reply:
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
            body = json.dumps(_completion(request, reply))
            kind = "text/event-stream" if request.get("stream") else "application/json"
            data = (f"data: {body}\n\ndata: [DONE]\n\n" if request.get("stream") else body).encode()
            self.send_response(200)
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
    message: dict[str, object] = {"role": "assistant", "content": reply}
    if isinstance(reply, tuple):
        function: Request = {"name": reply[0], "arguments": json.dumps(reply[1])}
        call: Request = {"index": 0, "id": f"c{len(request['messages'])}", "type": "function"}
        message.update(content=None, tool_calls=[{**call, "function": function}])
    streams = request.get("stream")
    choice: Request = {"index": 0, "delta" if streams else "message": message}
    return {
        "id": "scripted",
        "object": "chat.completion.chunk" if streams else "chat.completion",
        "created": 0,
        "model": request["model"],
        "choices": [
            {**choice, "finish_reason": "tool_calls" if "tool_calls" in message else "stop"}
        ],
        "usage": {"prompt_tokens": 1, "completion_tokens": 1, "total_tokens": 2},
    }
