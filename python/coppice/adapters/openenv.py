"""An OpenEnv server. Connections that reset with the same arguments get exact siblings.

    python -m coppice.adapters.openenv --port 8000

`reset` takes `seed`, `split`, `environment` and `level`, as `rl.draw` does, or the name of a
`task`. An action is a model's reply. The reward comes with the last step.
"""

import argparse
import re
import secrets
import signal
import sys
from collections.abc import Collection
from contextlib import suppress
from http import HTTPStatus
from typing import Any

import uvicorn
from openenv.core.env_server import Action, Environment, Observation, State, create_fastapi_app
from openenv.core.env_server.types import EnvironmentMetadata
from pydantic import Field

from .. import errors, rl
from ..rl.actions import DEFAULT_TIMEOUT_S
from ..rl.catalog import require_offered
from ..rl.source import DEFAULT_MAX_STEPS, EpisodeSource
from . import seeds

_RUN_SEED = seeds.draw_for_run()
_HOST_OF_NO_SITE = re.compile(r"([\w-]+|[0-9.]+|\[[0-9a-fA-F:.]+\])(:[0-9]+)?")


class RepairAction(Action):
    reply: str = Field(description='Text that ends with one action, such as "m0: uptime" or "done"')


class RepairObservation(Observation):
    text: str = Field("", description="The prompt, and then what each action printed")
    exit_code: int | None = None
    format_error: bool = False
    goals: dict[str, bool | float] | None = Field(
        None, description="At the end, which goals were met"
    )
    damage: list[str] | None = Field(None, description="At the end, what was harmed")


class RepairEnvironment(Environment):
    """An error is raised, which the server sends as an error and not as an observation."""

    SUPPORTS_CONCURRENT_SESSIONS = True

    def __init__(
        self,
        source: EpisodeSource,
        max_steps: int = DEFAULT_MAX_STEPS,
        modules: Collection[str] = (),
    ) -> None:
        super().__init__()
        self._modules = modules
        self._source = source
        self._max_steps = max_steps
        self._episode: rl.Episode | None = None
        self._is_over = True
        self._unscored: RepairObservation | None = None  # The last one, until it has its score.

    def reset(
        self,
        seed: int | None = None,
        episode_id: str | None = None,
        split: str = "train",
        level: str | None = None,
        task: str | None = None,
        environment: str = "swarm",
        **unknown: Any,
    ) -> RepairObservation:
        if unknown:
            raise errors.InvalidRequest(
                f"reset takes seed, split, environment, level or task, not {[*unknown]}"
            )
        require_offered(task or "", self._modules)
        self.close()
        seed = secrets.randbits(63) if seed is None else seed
        name = task or rl.draw(seed, split, environment, level=level).name
        self._episode = self._source.open(name, seeds.of_task(name, _RUN_SEED))
        self._is_over, self._unscored = False, None
        return RepairObservation(text=self._episode.prompt)

    def step(
        self, action: RepairAction, timeout_s: float | None = None, **_: Any
    ) -> RepairObservation:
        """`timeout_s` is in guest seconds. After a score that failed, this only tries it again."""
        if self._is_over or not (episode := self._episode):
            raise errors.InvalidRequest("no episode is in play. Reset first, on this connection.")
        if self._unscored:
            return self._score(episode, self._unscored)
        step = episode.reply(action.reply, timeout=timeout_s or DEFAULT_TIMEOUT_S)
        seen = RepairObservation(
            text=step.observation,
            exit_code=step.exit_code,
            format_error=step.format_error,
            reward=0,
        )
        if episode.done or len(episode.steps) >= self._max_steps:
            return self._score(episode, seen)
        return seen

    def _score(self, episode: rl.Episode, last: RepairObservation) -> RepairObservation:
        self._unscored = last
        score = episode.score()
        self._is_over = last.done = True
        last.reward, last.goals, last.damage = score.reward, {**score.goals}, [*score.damage]
        return last

    @property
    def state(self) -> State:
        episode = self._episode
        return State(episode_id=episode.id, step_count=len(episode.steps)) if episode else State()

    def get_metadata(self) -> EnvironmentMetadata:
        return EnvironmentMetadata(name="coppice", description="Repair a broken container cluster")

    def close(self) -> None:
        episode, self._episode = self._episode, None
        if episode:
            with suppress(errors.Error):  # The lease tries again.
                episode.close()


class _OwnOriginOnly:
    """Refuses other sites' pages, which a browser lets open a WebSocket to any address."""

    def __init__(self, app: Any) -> None:
        self._app = app

    async def __call__(self, scope: dict[str, Any], receive: Any, send: Any) -> None:
        headers = {name: value.decode("latin-1") for name, value in scope.get("headers", ())}
        if b"origin" not in headers or _is_own(headers[b"origin"], headers.get(b"host", "")):
            await self._app(scope, receive, send)
        elif scope["type"] == "websocket":
            await send({"type": "websocket.close"})
        else:
            await send({"type": "http.response.start", "status": HTTPStatus.FORBIDDEN.value})
            await send({"type": "http.response.body", "body": b"Send no foreign Origin header.\n"})


def _is_own(origin: str, host: str) -> bool:
    """A site can point a name of its own at this server, so a name with a dot proves nothing."""
    return origin.partition("://")[2] == host and bool(_HOST_OF_NO_SITE.fullmatch(host))


def create_app(
    source: EpisodeSource,
    max_steps: int = DEFAULT_MAX_STEPS,
    max_connections: int = 256,
    modules: Collection[str] = (),
) -> Any:
    """`modules` are those whose tasks a client may ask for, as MODULE:NAME."""

    class Bound(RepairEnvironment):
        def __init__(self) -> None:
            super().__init__(source, max_steps, modules)

    app = create_fastapi_app(
        Bound, RepairAction, RepairObservation, max_concurrent_envs=max_connections
    )
    app.add_middleware(_OwnOriginOnly)
    return app


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--dir", help="the fleet's folder [default: $COPPICE_DIR]")
    parser.add_argument("--host", default="127.0.0.1", help="it asks for no password")
    parser.add_argument("--port", type=int, default=8000)
    parser.add_argument("--max-steps", type=int, default=DEFAULT_MAX_STEPS)
    parser.add_argument("--max-connections", type=int, default=256)
    parser.add_argument(
        "--tasks", action="append", default=[], metavar="MODULE", help="offer its tasks too"
    )
    parser.add_argument(
        "--looks", action="store_true", help="offer `look MACHINE: COMMAND`, which leaves no trace"
    )
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with EpisodeSource(options.dir, looks=options.looks) as source:
            app = create_app(source, options.max_steps, options.max_connections, options.tasks)
            uvicorn.run(app, host=options.host, port=options.port)
    except errors.Error as error:
        sys.exit(f"coppice: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
