"""E2B's calls that make, keep and end sandboxes."""

from contextlib import suppress
from http import HTTPStatus

from aiohttp import web

from ... import arguments, errors
from ...aio import Cluster
from . import wire
from .commands import Commands
from .ports import Ports
from .sandboxes import TEMPLATE_LABEL, Keys, Sandboxes
from .shell import Shell
from .templates import Templates, checked_name

_DEFAULT_TIMEOUT_S = 300
_WAIT_FOR_ROOM_S = 45  # The SDK gives up on a request after 60.
_DAEMON_VERSION = "0.6.0"  # The SDK chooses its features by this.
_EVERY_ADDRESS = "0.0.0.0/0"
_CREATE_OPTIONS = (
    *("templateID", "timeout", "metadata", "envVars", "secure"),
    *("allow_internet_access", "network"),
)


class Control:
    def __init__(
        self,
        sandboxes: Sandboxes,
        commands: Commands,
        templates: Templates,
        keys: Keys,
        ports: Ports,
        image_key: str,
    ) -> None:
        """`image_key` is the field of a sandbox's metadata that may name an image."""
        self._sandboxes = sandboxes
        self._commands = commands
        self._templates = templates
        self._keys = keys
        self._ports = ports
        self._image_key = image_key

    def routes(self) -> list[web.RouteDef]:
        return [
            web.post("/sandboxes", self._create),
            web.post("/v2/sandboxes", self._create),
            web.post("/sandboxes/{id}/connect", self._connect),
            web.post("/v2/sandboxes/{id}/connect", self._connect),
            web.post("/sandboxes/{id}/fork", self._fork),
            web.post("/sandboxes/{id}/pause", self._pause),
            web.post("/sandboxes/{id}/timeout", self._set_timeout),
            web.put("/sandboxes/{id}/network", self._set_network),
            web.delete("/sandboxes/{id}", self._kill),
            web.get("/health", self._tell_health),
        ]

    def _describe(self, cluster: Cluster) -> wire.Json:
        return {
            "templateID": cluster.labels[TEMPLATE_LABEL],
            "sandboxID": cluster.id,
            "clientID": "coppice",
            "envdVersion": _DAEMON_VERSION,
            "envdAccessToken": self._keys.token("daemon", cluster.id),
            "domain": self._ports.domain_of(cluster.id),
        }

    async def _create(self, request: web.Request) -> web.Response:
        body = await wire.body_of(request)
        wire.require_only(body, _CREATE_OPTIONS)
        name, ttl_s = checked_name(wire.field(body, "templateID", str)), _timeout_s(body)
        variables = wire.texts_by_name(body, "envVars")
        allowed = _allowed_by(body, wire.field(body, "network", dict, {}))
        image = wire.texts_by_name(body, "metadata").get(self._image_key)
        parent = await (self._templates.of_image(image) if image else self._templates.named(name))
        key = request.headers.get("Idempotency-Key")
        [cluster] = await parent.fork(
            clock="live",
            reseed=True,
            ttl=ttl_s,
            labels={TEMPLATE_LABEL: name},
            request_id=key and self._keys.token("create", key),
            wait=_WAIT_FOR_ROOM_S,
        )
        try:
            shell = (await Shell.load(cluster)).but(variables=variables)
            if variables:
                await shell.save(cluster)
            if allowed is not None:
                await _allow(cluster, allowed)
        except errors.Error:
            with suppress(errors.Error):  # Its time to live then does it.
                await cluster.prune()
            raise
        self._sandboxes.add(cluster, shell)
        return web.json_response(self._describe(cluster), status=HTTPStatus.CREATED)

    async def _fork(self, request: web.Request) -> web.Response:
        body = await wire.body_of(request)
        wire.require_only(body, ["count", "timeout"])
        parent = await self._sandboxes.running(request.match_info["id"])
        await parent.check_downloads()
        labels = {TEMPLATE_LABEL: parent.cluster.labels[TEMPLATE_LABEL]}
        group = await parent.cluster.fork(
            wire.field(body, "count", int, 1),
            ttl=_timeout_s(body),
            labels=labels | self._commands.label_of(parent),
            wait=_WAIT_FOR_ROOM_S,
        )
        for each in group:
            self._sandboxes.add(each, parent.shell)
        answer = [{"sandbox": self._describe(each)} for each in group]
        return web.json_response(answer, status=HTTPStatus.CREATED)

    async def _connect(self, request: web.Request) -> web.Response:
        """It resumes a sandbox, and never shortens the life of one that is running."""
        body, cluster = await self._read(request)
        wire.require_only(body, ["timeout", "memory"])
        _require_memory(body)
        ttl_us = arguments.ticks("timeout", _timeout_s(body), 10**6)
        if cluster.paused:
            await cluster._update(paused=False, ttl_us=ttl_us)
        else:
            await cluster._update(ttl_us=ttl_us, extend_only=True)
        await self._sandboxes.running(cluster.id)  # Its commands may be waiting for a reader.
        return web.json_response(self._describe(cluster))

    async def _pause(self, request: web.Request) -> web.Response:
        """As in E2B, a paused sandbox is kept until it is killed."""
        body, cluster = await self._read(request)
        _require_memory(body)
        if cluster.paused:
            raise wire.Refusal(HTTPStatus.CONFLICT, "the sandbox is paused already")
        await cluster._update(paused=True, ttl_us=0)
        return web.Response(status=HTTPStatus.NO_CONTENT)

    async def _set_timeout(self, request: web.Request) -> web.Response:
        body, cluster = await self._read(request)
        if cluster.paused:
            raise wire.Refusal(
                HTTPStatus.CONFLICT, "a paused sandbox has no timeout. Connect to it"
            )
        await cluster.expire(_timeout_s(body))
        return web.Response(status=HTTPStatus.NO_CONTENT)

    async def _set_network(self, request: web.Request) -> web.Response:
        body, cluster = await self._read(request)
        rules = {name: body[name] for name in body.keys() - {"allow_internet_access"}}
        if (allowed := _allowed_by(body, rules)) is None:
            raise wire.unsupported("lifting a sandbox's rules. Name the hosts in `allow_out`")
        await _allow(cluster, allowed)
        return web.Response(status=HTTPStatus.NO_CONTENT)

    async def _kill(self, request: web.Request) -> web.Response:
        cluster = await self._sandboxes.cluster(request.match_info["id"])
        await cluster.prune()
        self._sandboxes.forget(cluster.id)
        return web.Response(status=HTTPStatus.NO_CONTENT)

    async def _tell_health(self, request: web.Request) -> web.Response:
        await self._sandboxes.of(request)
        return web.Response(status=HTTPStatus.NO_CONTENT)

    async def _read(self, request: web.Request) -> tuple[wire.Json, Cluster]:
        return await wire.body_of(request), await self._sandboxes.cluster(request.match_info["id"])


def _timeout_s(body: wire.Json) -> float:
    return arguments.seconds("timeout", wire.field(body, "timeout", int, _DEFAULT_TIMEOUT_S))


def _require_memory(body: wire.Json) -> None:
    if body.get("memory") is False:
        raise wire.unsupported("discarding a sandbox's memory")


def _allowed_by(body: wire.Json, network: wire.Json) -> list[str] | None:
    """The hosts that it may download from, or None for those of its template."""
    wire.require_only(network, ["allowOut", "denyOut", "allowPublicTraffic"])
    if network.get("allowPublicTraffic") is False:
        raise wire.unsupported("`allow_public_traffic=False`. A port's address holds a secret")
    denied = wire.texts(network, "denyOut")
    if denied not in ([], [_EVERY_ADDRESS]):
        raise wire.unsupported(f"any `deny_out` but {_EVERY_ADDRESS}")
    if denied or not wire.field(body, "allow_internet_access", bool, True):
        return wire.texts(network, "allowOut")
    if network.get("allowOut"):
        raise wire.unsupported(f"`allow_out` without `deny_out` of {_EVERY_ADDRESS}")
    return None


async def _allow(cluster: Cluster, hosts: list[str]) -> None:
    try:
        await cluster.allow(hosts)
    except errors.InvalidRequest:
        if hosts:  # Otherwise it has no way out, which is what was asked for.
            raise
