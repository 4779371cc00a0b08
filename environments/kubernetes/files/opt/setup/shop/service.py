"""What the shop's services share: JSON over HTTP, and queries of the database."""

import json
import re
import signal
import sys
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psycopg2
from psycopg2.extras import RealDictCursor


class Refusal(Exception):
    """Its arguments are an HTTP status and a message."""


def query(statement, *values):
    """The rows of one statement. PGHOST, PGUSER and the like say where the database is."""
    with closing(psycopg2.connect(connect_timeout=5, cursor_factory=RealDictCursor)) as database:
        database.autocommit = True
        cursor = database.cursor()
        cursor.execute(statement, values)
        return cursor.fetchall()


def only(rows, what):
    if not rows:
        raise Refusal(404, f"there is no such {what}")
    return rows[0]


def serve(routes):
    """`routes` maps a pattern for "METHOD /path" to a function of its groups and of any body."""

    class Handler(BaseHTTPRequestHandler):
        def route(self):
            for pattern, function in {"GET /healthz": lambda: "ok", **routes}.items():
                if match := re.fullmatch(pattern, f"{self.command} {self.path}"):
                    length = int(self.headers.get("Content-Length", 0))
                    body = [self.rfile.read(length)] if self.command == "POST" else []
                    return function(*match.groups(), *body)
            raise Refusal(404, "there is no such path")

        def do_GET(self):
            try:
                status, answer = 200, self.route()
            except Refusal as refusal:
                status, answer = refusal.args[0], {"error": refusal.args[1]}
            except (OSError, psycopg2.Error) as error:
                self.log_error("%s", str(error).strip())
                status, answer = 503, {"error": "the shop is unavailable"}
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode() + b"\n")

        do_POST = do_GET

        def log_request(self, *status):
            if self.path != "/healthz":
                super().log_request(*status)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    ThreadingHTTPServer(("", 8080), Handler).serve_forever(poll_interval=3600)
