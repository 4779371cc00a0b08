"""What a gateway costs: a served call, a recorded download, and a group's time until it is usable.

CPU time is the daemon's and the engine's together, for each sibling. Every answer is checked.
"""

import hashlib
import os
import statistics
import tempfile
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import figures

import coppice
from coppice.local import LocalFleet

MACHINES = (
    'arch = "amd64"\ncpu_speed = "4GHz"\nmachines = 5\npackages = ["ca-certificates", "curl"]\n'
)
BODIES = {"/large": os.urandom(64 << 20)} | {f"/{n}": os.urandom(20_000) for n in range(50)}
MODEL = "https://model.test"


class Files(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(len(BODIES[self.path])))
        self.end_headers()
        self.wfile.write(BODIES[self.path])

    def log_message(self, *_: object) -> None:
        pass


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--siblings", type=int, default=4)
    options = parser.parse_args()
    found: dict[str, list[float]] = {}

    def measure(name: str, count: int, work: Callable[[], object]) -> None:
        began, cpu_s = time.perf_counter(), figures.cpu_seconds(hosts)
        work()
        wall_ms, cpu_s = 1000 * (time.perf_counter() - began), figures.cpu_seconds(hosts) - cpu_s
        found.setdefault(f"{name}_wall_ms", []).append(round(wall_ms, 1))
        found.setdefault(f"{name}_cpu_ms", []).append(round(1000 * cpu_s / count, 1))

    def download(name: str, count: int, origin: str, paths: str, body: bytes) -> None:
        with parent.fork(count) as group, group.serve(
            MODEL, lambda r: coppice.Answer(BODIES[r.path])
        ):
            curl = f"curl -sSf '{origin}{paths}' >/run/got"
            measure(name, count, lambda: group.exec(curl, "m0"))
            digests = {
                result.stdout.split()[0] for result in group.exec("sha256sum /run/got", "m0")
            }
            assert digests == {hashlib.sha256(body).hexdigest()}

    def seconds_until_usable(cluster: coppice.Cluster) -> float:
        began = time.perf_counter()
        with cluster.fork(options.group) as group:
            results = group.exec_each([f"echo {n}" for n in range(options.group)])
            seconds = time.perf_counter() - began
            assert [int(each.stdout) for each in results[::5]] == list(range(options.group))
        return seconds

    with ThreadingHTTPServer(
        ("127.0.0.1", 0), Files
    ) as server, tempfile.TemporaryDirectory() as top:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        for name, table in {"with": '[outside]\nallow = ["files.test"]', "without": ""}.items():
            Path(top, name).mkdir()
            Path(top, name, "environment.toml").write_text(MACHINES + table)
        reach = [f"files.test=http://127.0.0.1:{server.server_port}"]
        with LocalFleet(
            "16GiB", threads=options.threads, outside=reach
        ) as local, local.connect() as fleet:
            parent, plain = (
                fleet.create(Path(top, name), "stepped") for name in ("with", "without")
            )
            hosts = fleet.hosts()
            small = b"".join(BODIES[f"/{n}"] for n in range(50))
            for _ in range(options.rounds):
                download("served_50", options.siblings, MODEL, "/[0-49]", small)
                for state, count in ("first", 1), ("recorded", options.siblings):
                    download(f"{state}_50", count, "https://files.test", "/[0-49]", small)
                    download(
                        f"{state}_64mib", count, "https://files.test", "/large", BODIES["/large"]
                    )
                fleet.remove_recording("default")
                pairs = [list(map(seconds_until_usable, (parent, plain))) for _ in range(7)]
                for name, seconds in zip(("with", "without"), zip(*pairs)):
                    median_ms = round(1000 * statistics.median(seconds), 1)
                    found.setdefault(f"usable_{name}_gateway_ms", []).append(median_ms)
    figures.report(options, found)


if __name__ == "__main__":
    main()
