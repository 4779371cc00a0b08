"""Starts the gateway, and aims E2B's SDK at it and at nothing else."""

import http.client
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

KEY = "e2b_" + "5d" * 20
NOWHERE = "http://127.0.0.1:1"
LONG_S = 1800  # In place of the SDK's limits of a minute.

# A call that lacked the options would go here, and not to the SDK's default host.
os.environ.update(E2B_API_URL=NOWHERE, E2B_SANDBOX_URL=NOWHERE, E2B_DOMAIN="localhost")
os.environ.pop("E2B_DEBUG", None)


@contextmanager
def serving(*options: str, port: int = 0) -> Iterator[dict[str, Any]]:
    """Gives the options for each of the SDK's calls."""
    words = [sys.executable, "-m", "coppice.adapters.e2b", f"--port={port}", *options]
    env = {**os.environ, "E2B_API_KEY": KEY}
    with subprocess.Popen(words, env=env, stdout=subprocess.PIPE, text=True) as gateway:
        try:
            assert gateway.stdout
            url = gateway.stdout.readline().strip()
            assert url.startswith("http://127.0.0.1:")
            yield {"api_url": url, "sandbox_url": url, "api_key": KEY, "request_timeout": LONG_S}
        finally:
            gateway.terminate()
    assert gateway.returncode == 0


def run(sandbox: Any, command: str, **options: Any) -> Any:
    """What it prints, or with `background`, its handle."""
    ran = sandbox.commands.run(command, **{"timeout": LONG_S, **options})
    return ran if options.get("background") else ran.stdout


def ask(address: str, method: str, path: str, body: str = "", **headers: str) -> tuple[int, str]:
    """Sends a request to the port of `address`, on loopback."""
    port = int(address.rpartition(":")[2])
    with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        named = {name.replace("_", "-"): value for name, value in headers.items()}
        connection.request(method, path, body or None, named)
        response = connection.getresponse()
        return response.status, response.read().decode()
