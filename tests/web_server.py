"""An HTTP server on loopback that stands for the outside, and an environment that can reach it."""

import ssl
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import NamedTuple

MODEL = "https://model.test"


class Heard(NamedTuple):
    method: str
    path: str
    headers: dict[str, str]
    body: bytes


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: "WebServer"
    heard: Heard

    def handle_any(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name.lower(): value for name, value in self.headers.items()}
        self.heard = Heard(self.command, self.path, headers, body)
        self.server.heard.append(self.heard)
        self.close_connection = True
        self.server.answer(self)

    do_GET = do_HEAD = do_POST = do_PUT = handle_any

    def reply(
        self, body: bytes = b"", status: int = 200, length: int | None = None, **headers: str
    ) -> None:
        """With a greater `length`, the answer is cut short."""
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name.replace("_", "-"), value)
        self.send_header("Content-Length", str(len(body) if length is None else length))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def log_message(self, *_: object) -> None:
        pass


class WebServer(ThreadingHTTPServer):
    """Calls `answer` for each request. A test may replace that at any time."""

    request_queue_size = 128

    def __init__(
        self,
        answer: Callable[[Handler], None] = Handler.reply,
        certificate_and_key: tuple[Path, Path] | None = None,
        listen: tuple[str, int] = ("127.0.0.1", 0),
    ) -> None:
        super().__init__(listen, Handler)
        self.answer = answer
        self.heard: list[Heard] = []
        self.address = f"http{'s' if certificate_and_key else ''}://{listen[0]}:{self.server_port}"
        if certificate_and_key:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(*certificate_and_key)
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def paths(self) -> list[str]:
        return [each.path for each in self.heard]

    def handle_error(self, *_: object) -> None:
        pass  # A client may hang up.

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


def write_environment(folder: Path, outside: str = "", rest: str = "") -> str:
    """Two machines that have curl and a gateway."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "environment.toml").write_text(
        'arch = "amd64"\nmachines = 2\nmemory = "512MiB"\ncpu_speed = "4GHz"\n'
        f'packages = ["ca-certificates", "curl"]\n{rest}\n[outside]\n{outside}\n'
    )
    return str(folder)
