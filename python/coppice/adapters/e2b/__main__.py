"""Serves E2B's API, so that E2B's own SDK makes its sandboxes in a fleet.

    E2B_API_KEY=... python -m coppice.adapters.e2b --template base=minimal

Give the trainer the same key, and the printed address as E2B_API_URL and E2B_SANDBOX_URL.
"""

import argparse
import asyncio
import logging
import os
import signal
import socket
import sys
from contextlib import suppress

from aiohttp import web

from ... import aio, errors
from . import wire
from .commands import Commands
from .control import Control
from .files import Files
from .ports import Ports
from .sandboxes import Keys, Sandboxes
from .templates import Templates

_SHORTEST_KEY = 16
_MOST_JSON_BYTES = 16 << 20
_BACKLOG = 4096


def _template(text: str) -> tuple[str, str]:
    name, _, environment = text.partition("=")
    if not name or not environment:
        raise argparse.ArgumentTypeError("give NAME=ENV, as in base=minimal")
    return name, environment


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "python -m coppice.adapters.e2b",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("--dir", help="the fleet's folder [default: $COPPICE_DIR]")
    add("--host", default="127.0.0.1", help="the address to listen on. It speaks no TLS")
    add("--port", type=int, default=3000, help="0 for any that is free [default: 3000]")
    add("--guest-port", type=int, default=0, help="for `get_host` [default: any that is free]")
    add("--domain", default="localhost", help="every name below it must lead to this machine")
    add(
        "--template",
        type=_template,
        action="append",
        default=[],
        metavar="NAME=ENV",
        help="offer an environment",
    )
    add("--image-key", default="image", help="the field of the metadata that names an image")
    add("--allow", action="append", default=[], metavar="HOST", help="images may download from it")
    options = parser.parse_args()
    options.key = os.environ.pop("E2B_API_KEY", "").strip()
    if len(options.key) < _SHORTEST_KEY or not (
        options.key.isascii() and options.key.isprintable()
    ):
        parser.error(
            f"set E2B_API_KEY to a secret of {_SHORTEST_KEY} ASCII characters or more, such as "
            "e2b_$(openssl rand -hex 20)"
        )
    return options


def _listen(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, backlog=_BACKLOG)
    except (OSError, OverflowError) as error:
        raise errors.InvalidRequest(f"cannot listen on {host}, port {port}: {error}") from None


async def _refuse(request: web.Request) -> web.Response:
    raise wire.unsupported(f"{request.method} {request.path}")


async def _serve(options: argparse.Namespace) -> None:
    listener = _listen(options.host, options.port)
    async with aio.connect(options.dir) as fleet:
        await fleet.hosts()  # A wrong folder is told of now, and not to the first client.
        keys, sandboxes = Keys(options.key), Sandboxes(fleet)
        templates = Templates(fleet, dict(options.template), options.allow)
        ports = Ports(sandboxes, keys, _listen(options.host, options.guest_port), options.domain)
        commands = Commands(sandboxes)
        control = Control(sandboxes, commands, templates, keys, ports, options.image_key)
        app = web.Application(
            middlewares=[wire.answering_errors, keys.guarding], client_max_size=_MOST_JSON_BYTES
        )
        app.add_routes(control.routes() + templates.routes())
        app.add_routes(commands.routes() + Files(sandboxes).routes())
        app.add_routes([web.route("*", "/{path:.*}", _refuse)])
        runner = web.AppRunner(app, handler_cancellation=True, access_log=None, shutdown_timeout=1)
        await runner.setup()
        await web.SockSite(runner, listener, backlog=_BACKLOG).start()
        serving = asyncio.create_task(ports.serve())
        for each in signal.SIGINT, signal.SIGTERM:
            asyncio.get_running_loop().add_signal_handler(each, serving.cancel)
        host = f"[{options.host}]" if ":" in options.host else options.host
        print(f"http://{host}:{listener.getsockname()[1]}", flush=True)
        with suppress(asyncio.CancelledError):
            await serving
        await runner.cleanup()


def main() -> None:
    options = _parse()
    logging.basicConfig(format="coppice: %(message)s")
    logging.getLogger("coppice").setLevel(logging.INFO)
    try:
        asyncio.run(_serve(options))
    except errors.Error as error:
        sys.exit(f"coppice: {error}")


if __name__ == "__main__":
    main()
