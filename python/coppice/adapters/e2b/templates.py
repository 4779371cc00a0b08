"""The clusters that sandboxes are forked from, and E2B's calls that build them."""

import asyncio
import logging
import math
import time
import uuid
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime, timezone
from http import HTTPStatus

from aiohttp import web

from ... import errors
from ...aio import Cluster, Fleet
from . import images, wire
from .images import Recipe, Size
from .sandboxes import list_own
from .shell import Shell

_NAME_LABEL = "e2b-template"
_UNUSED_FOR_S = 3600  # Then a cluster that can be made again is pruned.
_RENEW_EVERY_S = 60
_MOST_BUILDING_S = 6 * 3600
_BUILDS_AT_ONCE = 4
_MOST_NAME_BYTES = 128
_MOST_REMEMBERED_BUILDS = 4096

_log = logging.getLogger("coppice")
Log = Callable[[str], object]


@dataclass
class _Build:
    name: str
    size: Size
    entries: list[wire.Json] = field(default_factory=list)
    task: asyncio.Task[str] | None = None
    """It gives why it failed, or nothing."""

    def log(self, message: str) -> None:
        now = datetime.now(timezone.utc).isoformat()
        self.entries.append({"timestamp": now, "level": "info", "message": message})


class Templates:
    """One that a client has built is kept until it is deleted. The others are made on demand."""

    def __init__(self, fleet: Fleet, offered: Mapping[str, str], allowed: Sequence[str]) -> None:
        """`offered` has an environment for each name. An image may download from `allowed`."""
        self._fleet = fleet
        self._offered = offered
        self._allowed = allowed
        self._on_demand: dict[str | Recipe, asyncio.Task[Cluster]] = {}
        self._renewed_at: dict[str, float] = {}  # By the ids of those.
        self._builds: dict[str, _Build] = {}
        self._building = asyncio.Semaphore(_BUILDS_AT_ONCE)

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v3/templates", self._request_build),
            web.post("/v2/templates/{name}/builds/{build}", self._start_build),
            web.get("/templates/{name}/builds/{build}/status", self._tell_status),
            web.get("/templates/aliases/{name}", self._tell_existence),
            web.get("/templates/{name}/files/{hash}", _refuse_files),
            web.delete("/templates/{name}", self._delete),
        ]

    async def named(self, name: str) -> Cluster:
        if name in self._offered:
            return await self._made_once(name, lambda: self._of_environment(self._offered[name]))
        return (await self._built(name))[-1]

    async def of_image(self, image: str) -> Cluster:
        recipe = Recipe(image)
        return await self._made_once(recipe, lambda: self._of_recipe(recipe, _log.info))

    async def _built(self, name: str) -> list[Cluster]:
        """Oldest first. There are several only while one is being replaced."""
        if not (found := await list_own(self._fleet, {_NAME_LABEL: checked_name(name)})):
            raise wire.Refusal(
                HTTPStatus.NOT_FOUND,
                f"there is no template '{name}'. Build it, or offer it by --template {name}=ENV",
            )
        return found

    async def _made_once(
        self, key: str | Recipe, make: Callable[[], Awaitable[Cluster]]
    ) -> Cluster:
        """The making goes on if a client gives up, so that its next try finds it done."""

        async def making() -> Cluster:
            try:
                return await make()
            except BaseException:
                del self._on_demand[key]
                raise

        while True:
            task = self._on_demand.get(key) or asyncio.create_task(making())
            self._on_demand[key] = task
            cluster = await asyncio.shield(task)
            with suppress(errors.ClusterNotFound):
                return await self._kept(cluster)
            if self._on_demand.get(key) is task:
                del self._on_demand[key]
                self._renewed_at.pop(cluster.id, None)

    async def _kept(self, cluster: Cluster) -> Cluster:
        """Updates of one cluster take turns, so a burst of sandboxes shares one renewal."""
        if time.monotonic() < self._renewed_at.get(cluster.id, -math.inf) + _RENEW_EVERY_S:
            return await self._fleet.get(cluster.id)
        self._renewed_at[cluster.id] = time.monotonic()
        await cluster.expire(_UNUSED_FOR_S)
        return cluster

    async def _of_environment(self, environment: str) -> Cluster:
        cluster = await self._fleet.create(
            environment, "stepped", ttl=_UNUSED_FOR_S, progress=_log.info
        )
        return await _finished(cluster, asyncio.sleep(0, Shell()))

    async def _of_recipe(self, recipe: Recipe, log: Log) -> Cluster:
        async with self._building:
            cluster = await images.create(
                self._fleet, recipe.image, recipe.size, self._allowed, _MOST_BUILDING_S, log
            )
            return await _finished(cluster, images.prepare(cluster, recipe, log))

    async def _request_build(self, request: web.Request) -> web.Response:
        body, id = await wire.body_of(request), str(uuid.uuid4())
        wire.require_only(body, ["name", "cpuCount", "memoryMB"])
        if (name := checked_name(wire.field(body, "name", str))) in self._offered:
            raise errors.InvalidRequest(f"'{name}' is one of the gateway's own templates")
        cpus = wire.field(body, "cpuCount", int, Size.cpus)
        self._builds[id] = _Build(
            name, Size(cpus, wire.field(body, "memoryMB", int, Size.memory_mib))
        )
        for old in list(self._builds)[:-_MOST_REMEMBERED_BUILDS]:
            if not (task := self._builds[old].task) or task.done():
                del self._builds[old]
        names = {"names": [name], "aliases": [name], "tags": []}
        answer = {"templateID": name, "buildID": id, "public": False, **names}
        return web.json_response(answer, status=HTTPStatus.ACCEPTED)

    def _build_of(self, request: web.Request) -> _Build:
        if build := self._builds.get(request.match_info["build"]):
            return build
        raise wire.Refusal(HTTPStatus.NOT_FOUND, "the gateway knows no such build")

    async def _start_build(self, request: web.Request) -> web.Response:
        build = self._build_of(request)
        recipe = Recipe.parse(await wire.body_of(request), build.size)
        build.task = build.task or asyncio.create_task(self._build(build, recipe))
        return web.Response(status=HTTPStatus.ACCEPTED)

    async def _build(self, build: _Build, recipe: Recipe) -> str:
        try:
            cluster = await self._of_recipe(recipe, build.log)
            await cluster._update(labels={_NAME_LABEL: build.name}, ttl_us=0)
            await self._fleet.group((await self._built(build.name))[:-1]).prune_unprotected()
        except (errors.Error, wire.Refusal) as error:
            return f"{type(error).__name__}: {error}"
        return ""

    async def _tell_status(self, request: web.Request) -> web.Response:
        build, offset = self._build_of(request), request.query.get("logsOffset", "0")
        if not (offset.isascii() and offset.isdigit() and len(offset) < 10):
            raise errors.InvalidRequest("`logsOffset` must be a whole number")
        answer: wire.Json = {"templateID": build.name, "buildID": request.match_info["build"]}
        answer |= {"logs": [], "logEntries": build.entries[int(offset) :], "status": "building"}
        if build.task and build.task.done():
            failure = build.task.result()
            answer |= (
                {"status": "error", "reason": {"message": failure}}
                if failure
                else {"status": "ready"}
            )
        return web.json_response(answer)

    async def _tell_existence(self, request: web.Request) -> web.Response:
        if (name := request.match_info["name"]) not in self._offered:
            await self._built(name)
        return web.json_response({"templateID": name, "public": False})

    async def _delete(self, request: web.Request) -> web.Response:
        await self._fleet.group(await self._built(request.match_info["name"])).prune()
        return web.Response(status=HTTPStatus.NO_CONTENT)


def checked_name(name: str) -> str:
    if not (name.isprintable() and 0 < len(name.encode()) <= _MOST_NAME_BYTES):
        raise errors.InvalidRequest(
            f"a template's name has 1 to {_MOST_NAME_BYTES} printable bytes"
        )
    return name


async def _finished(cluster: Cluster, preparing: Awaitable[Shell]) -> Cluster:
    try:
        await (await preparing).save(cluster)
        await cluster.set_agent_acts()
    except BaseException:
        with suppress(errors.Error):  # Its time to live then does it.
            await cluster.prune()
        raise
    return cluster


async def _refuse_files(request: web.Request) -> web.Response:
    raise wire.unsupported("COPY in a template. Put the files in its image")
