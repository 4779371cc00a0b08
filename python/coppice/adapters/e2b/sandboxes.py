"""Finds the cluster that a request is about, and checks that its sender may use it."""

import asyncio
import hmac
import re
from collections import OrderedDict
from collections.abc import Callable
from http import HTTPStatus

from aiohttp import web
from aiohttp.typedefs import Handler

from ... import errors
from ...aio import Cluster, Fleet
from ...v1 import coppice_pb2 as api
from . import wire
from .shell import Shell

TEMPLATE_LABEL = "e2b-sandbox-of"

_MOST_REMEMBERED = 16384
_ID = re.compile("[a-z0-9]{1,64}")


class Keys:
    """The trainer's key, and the tokens that are derived from it. Each is good for one sandbox."""

    def __init__(self, key: str) -> None:
        self._key = key

    def token(self, purpose: str, id: str) -> str:
        message = f"{purpose} {id}".encode(errors="replace")
        return hmac.new(self._key.encode(), message, "sha256").hexdigest()[:32]

    @web.middleware
    async def guarding(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        name, due = "X-API-Key", self._key
        if wire.is_for_daemon(request):
            name, due = "X-Access-Token", self.token("daemon", _id_in_header(request))
        if not hmac.compare_digest(
            request.headers.get(name, "").encode(errors="replace"), due.encode()
        ):
            raise wire.Refusal(HTTPStatus.UNAUTHORIZED, f"the header {name} is missing or wrong")
        return await handler(request)


def _id_in_header(request: web.Request) -> str:
    return request.headers.get("E2b-Sandbox-Id", "")


class Sandbox:
    def __init__(self, cluster: Cluster, shell: Shell) -> None:
        self.cluster = cluster
        self.shell = shell
        self.labelling = asyncio.Lock()

    async def check_downloads(self) -> None:
        """Raises OutsideUnavailable if a server has ever failed it, so that it gets no reward."""
        (await self.cluster.status())._check_outside()


async def list_own(fleet: Fleet, labels: dict[str, str]) -> list[Cluster]:
    """The administrator's list would have the clusters that users have labelled, too."""
    return list(await fleet._list(api.ListRequest(labels=labels, user="")))


class Sandboxes:
    """The gateway's user's clusters that have a sandbox's label. It reaches no other."""

    def __init__(self, fleet: Fleet) -> None:
        self.on_new: Callable[[Sandbox], object] = lambda sandbox: None
        """Hears of each that this process has not seen before."""
        self._fleet = fleet
        self._own_user: str | None = None  # Once a list has shown it.
        self._known: OrderedDict[str, Sandbox] = OrderedDict()  # The latest used is last.

    async def cluster(self, id: str) -> Cluster:
        cluster = await self._fleet.get(id) if _ID.fullmatch(id) else None
        if cluster is None or cluster.id != id or TEMPLATE_LABEL not in cluster.labels:
            raise errors.ClusterNotFound(id)
        if self._own_user is None:
            for own in await list_own(
                self._fleet, {TEMPLATE_LABEL: cluster.labels[TEMPLATE_LABEL]}
            ):
                self._own_user = own.user
        if cluster.user != self._own_user:
            raise errors.ClusterNotFound(id)
        return cluster

    async def running(self, id: str) -> Sandbox:
        """Raises Paused if it is."""
        cluster = await self.cluster(id)
        if cluster.paused:
            raise errors.Paused(id)
        sandbox = self._known.get(id) or self.add(cluster, await Shell.load(cluster))
        if id in self._known:
            self._known.move_to_end(id)
        sandbox.cluster = cluster  # It may have moved to another host.
        return sandbox

    async def of(self, request: web.Request) -> Sandbox:
        return await self.running(_id_in_header(request))

    def add(self, cluster: Cluster, shell: Shell) -> Sandbox:
        if not (sandbox := self._known.get(cluster.id)):
            sandbox = self._known[cluster.id] = Sandbox(cluster, shell)
            self.on_new(sandbox)
        if len(self._known) > _MOST_REMEMBERED:
            self._known.popitem(last=False)
        return sandbox

    def forget(self, id: str) -> None:
        self._known.pop(id, None)
