"""An origin whose requests this process answers, for guests of some clusters."""

from __future__ import annotations

import logging
import secrets
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import count
from typing import Any

from .. import arguments, deadlines, errors, upstream
from ..receipts import unheard
from ..upstream import Answer, Request
from ..v1 import coppice_pb2 as api
from . import runtime
from .connection import Connection

_ASK_AGAIN_S = 0.2

_log = logging.getLogger("coppice")

Held = api.TakeRequestsReply.Request


class Serving:
    """While it is entered, this process answers its clusters' requests to one origin. So it
    does for the forks that are made of them meanwhile, through the same `connect`.

    A cluster's clock stands still until it has the answer. If the server fails, the guest gets
    status 502. Its command then ends as OutsideUnavailable, and so does the block.
    """

    origin: str
    failures: dict[str, str]
    """By the id of each cluster that was denied an answer through no doing of its own: why."""

    def __init__(
        self,
        connection: Connection,
        records: Sequence[api.Cluster],
        origin: str,
        to: str | Callable[[Request], Any],
        headers: Mapping[str, str] | None,
        patience: float,
        timeout: float,
        repeatable: bool,
    ) -> None:
        if not isinstance(origin, str):
            raise errors.InvalidRequest(f"the origin must be a string, not {origin!r}")
        self.origin = origin
        self.failures = {}
        self._connection = connection
        self._records = list({record.id: record for record in records}.values())
        self._server: str = ""  # Its id, while it is entered.
        self._keys = upstream.Keys(headers or {})
        if not callable(to):
            patience_s = arguments.ticks("patience", patience, 10**6, zero_ok=True) / 10**6
            timeout_s = arguments.ticks("timeout", timeout, 10**6) / 10**6
            server = upstream.Upstream(str(to), patience_s, timeout_s, repeatable)
            to = partial(server.answer, is_wanted=lambda: bool(self._server))
        self._to = to
        self._cause: BaseException | None = None
        self._served: dict[str, api.Cluster] = {}  # With their forks.
        self._jobs: dict[str, runtime.Job] = {}
        # By cluster. A host lets an id begin only once, so each beginning draws another.
        self._routes: dict[str, str] = {}
        self._route_numbers = count()
        self._busy: set[str] = set()  # The clusters whose jobs wait for `to`.

    async def __aenter__(self) -> Serving:
        if self._server:
            raise errors.InvalidRequest("it is entered already")
        server = self._server = secrets.token_hex(16)
        self.failures, self._cause, self._jobs, self._routes = {}, None, {}, {}
        self._served = {record.id: record for record in self._records}
        self._connection.servings.append(self)
        try:
            await runtime.map_at_once(partial(self._begin, server), self._records)
        except BaseException:
            await self._close(is_failing=True)
            raise
        return self

    async def __aexit__(self, raised: object, *_: object) -> None:
        await self._close(is_failing=bool(raised))
        if not raised:
            self.check()

    def check(self) -> None:
        """Raises that error now, if there is one."""
        if failures := dict(self.failures):
            cluster, why = next(iter(failures.items()))
            error = errors.OutsideUnavailable(
                f"cluster {cluster} got no answer from {self.origin}: {why}"
                + (f". Nor did {len(failures) - 1} more" if len(failures) > 1 else "")
            )
            error.clusters = list(failures)
            raise error from self._cause

    async def _join(self, forks: Sequence[api.Cluster]) -> None:
        """Requires that their clocks stand still."""
        server = self._server
        new = [record for record in forks if record.id not in self._served]
        self._served.update({record.id: record for record in new})
        if server and server == self._server:  # So `_close` will find them.
            await runtime.map_at_once(partial(self._begin, server), new)

    async def _route(self, server: str, record: api.Cluster, ends: bool) -> None:
        request = api.ServeRequest(cluster=record.id, origin=self.origin, server=server, ends=ends)
        await self._connection.call("Serve", request, api.ServeReply, [record])

    async def _begin(self, server: str, record: api.Cluster) -> None:
        route = self._routes[record.id] = f"{server}-{next(self._route_numbers)}"
        await self._route(route, record, ends=False)
        self._jobs[record.id] = runtime.Job(self._keep_answering, route, record)

    def _is_open(self, route: str) -> bool:
        return bool(self._server) and route.startswith(self._server)

    def _blocks_of(self, record: api.Cluster) -> list[Serving]:
        """Those that are open for this origin in this cluster. The last is the one that serves."""
        alike = (each for each in self._connection.servings if each.origin == self.origin)
        return [each for each in alike if record.id in each._served]

    @runtime.shielded()
    async def _close(self, is_failing: bool) -> None:
        self._server = ""
        blocks = {id: self._blocks_of(record) for id, record in list(self._served.items())}
        self._connection.servings.remove(self)

        async def end(record: api.Cluster) -> None:
            *outer, last = blocks.get(record.id) or [self]
            try:
                if last is self and outer and outer[-1]._server:
                    await outer[-1]._begin(outer[-1]._server, record)
                if record.id in self._routes:
                    await self._route(self._routes[record.id], record, ends=True)
            except errors.Error as error:
                if is_failing or isinstance(error, errors.ClusterNotFound):
                    return
                raise
            if record.id in self._jobs and record.id not in self._busy:
                await self._jobs[record.id].join()

        with deadlines.replaced(deadlines.for_clean_up() if deadlines.current() else None):
            await runtime.map_at_once(end, list(self._served.values()))

    async def _keep_answering(self, server: str, record: api.Cluster) -> None:
        # The answers that no host has confirmed. `to` is never asked for one again.
        unconfirmed: dict[tuple[int, int], api.AnswerRequest] = {}
        take = api.TakeRequestsRequest(cluster=record.id, server=server)
        has_warned = False

        async def answer(held: Held) -> None:
            key = held.number, held.instant_ns
            with deadlines.replaced(None), unheard():
                if key not in unconfirmed:
                    unconfirmed[key] = await self._ask(server, record, held)
                if self._is_open(server) and await self._give(record, unconfirmed[key]):
                    del unconfirmed[key]

        with deadlines.replaced(None), unheard():
            while self._is_open(server):
                try:
                    reply = await self._connection.call(
                        "TakeRequests", take, api.TakeRequestsReply, [record]
                    )
                    if reply.has_ended:
                        is_latest = self._routes.get(record.id) == server
                        if is_latest and self._blocks_of(record)[-1:] == [self]:
                            self._served.pop(record.id, None)  # Another process has taken over.
                        return
                    if reply.requests and self._is_open(server):
                        self._busy.add(record.id)
                        await runtime.map_at_once(answer, reply.requests)
                except errors.Error as error:
                    if isinstance(error, errors.ClusterNotFound) or self._connection._closed:
                        self._served.pop(record.id, None)
                        return
                    if not has_warned and self._is_open(server):
                        has_warned = True
                        _log.warning("cluster %s waits to be served: %s", record.id, error)
                    await runtime.sleep(_ASK_AGAIN_S)
                finally:
                    self._busy.discard(record.id)

    async def _give(self, record: api.Cluster, answer: api.AnswerRequest) -> bool:
        try:
            reply = await self._connection.call("Answer", answer, api.AnswerReply, [record])
        except errors.InvalidRequest as error:
            if answer.failure or not self._is_open(answer.server):
                raise
            self._fail(answer, f"its answer cannot be given: {error}")
            return False
        return reply.taken

    async def _ask(self, server: str, record: api.Cluster, held: Held) -> api.AnswerRequest:
        headers: dict[str, str] = {}
        for header in held.headers:
            value = header.value.decode("latin-1")
            earlier = headers.get(header.name)
            headers[header.name] = value if earlier is None else f"{earlier}, {value}"
        headers |= self._keys.headers
        request = Request(record.id, held.method, held.origin, held.path, headers, held.body)
        message = api.AnswerRequest(
            cluster=record.id, server=server, number=held.number, instant_ns=held.instant_ns
        )
        try:
            self._fill(message, await runtime.call_apart(self._to, request))
        except upstream.NoAnswer as error:
            self._fail(message, str(error))
        except Exception as error:
            # Its text could hold anything, so that stays in this process.
            self._cause = self._cause or error
            self._fail(message, f"the function that serves it raised {type(error).__name__}")
        return message

    def _fill(self, message: api.AnswerRequest, answer: Answer) -> None:
        if not isinstance(answer, Answer):
            kind = type(answer).__name__
            raise upstream.NoAnswer(f"the function that serves it returned {kind}, not an Answer")
        body = answer.body.encode() if isinstance(answer.body, str) else bytes(answer.body)
        if len(body) > upstream.MAX_BODY_BYTES:
            raise upstream.NoAnswer("the function that serves it returned over 32 MiB")
        message.status, message.body = answer.status, self._keys.mask(body)
        del message.headers[:]
        for name, value in answer.headers.items():
            masked = self._keys.mask(str(value).encode("latin-1"))
            for line in masked.split(b"\n") if name.lower() == "set-cookie" else [masked]:
                message.headers.add(name=self._keys.mask_text(name), value=line)

    def _fail(self, message: api.AnswerRequest, why: str) -> None:
        message.failure = self._keys.mask_text(why)
        self._fill(message, upstream.refusal(502, "the server has failed"))
        if self._is_open(message.server):
            self.failures.setdefault(message.cluster, message.failure)
            _log.warning("cluster %s got no answer: %s", message.cluster, message.failure)
