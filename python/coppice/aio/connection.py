"""Gets each request to a host, again and again until one answers."""

import itertools
import logging
import math
import random
import secrets
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from .. import arguments, deadlines, errors, hedging, host_watch
from ..cancellations import Interrupted, PendingCancellations, in_scope, is_cancelled
from ..first_sends import FirstSend, FirstSends
from ..fleet_folder import (
    PING_TIMEOUT_MS,
    FleetFolder,
    channel_options,
    has_own_grpc,
    require_own_grpc,
    spare_in_forks,
)
from ..learned_endpoints import LearnedEndpoints
from ..ping_timeout import FIRST_TIMEOUTS_MS, TRANSFER_BYTES, PingTimeout, Traffic
from ..receipts import Receipts, errors_ignored, is_heard
from ..v1 import coppice_pb2 as api
from . import runtime, shares
from .shares import Share

Reply = TypeVar("Reply")

_DEFAULT_PATIENCE_S = 120.0
# The default of a client that no host has answered, while `coppice down` has the fleet stopped.
_STOPPED_PATIENCE_S = 5.0
_LONGEST_BACKOFF_S = 0.1
_RECONNECT_S = 0.25
_SHUNNED_S = 5.0
_LEARNED_ASKED_AT_ONCE = 16
_UNDO_S = 30.0
_HOST_ANSWERS_S = 2.0
# An attempt that fails sooner than this does not show that an outage had ended.
_SERVED_S = 1.0
# An attempt that has lasted this long had a connection: see channel_options.
_CONNECTED_S = 6.0
# These only read or write the journal, and must work while a cluster takes no input.
_JOURNAL_METHODS = ("Environments", "List", "Prune", "Update")
# These give a cluster inputs.
_INPUT_METHODS = ("Advance", "Exec", "Inject", "Send", "Start")
# Every reply has this trailer, and requests carry the latest. A host then lets no request overwrite
# what was changed after it was sent, however long it was on its way, but asks for it again.
_SEEN = "coppice-seen"
# With this header, nor does a command or a fault follow one that another client sent later.
_CLIENT = "coppice-client"
_FIRST_SENT = "coppice-first-sent"
_FLEET = "coppice-fleet"
# A host without this trailer would carry out a request without the fields that it does not know.
_PROTOCOL = "coppice-protocol"
_OVERTAKEN = "coppice-overtaken"
# How often a request is sent again for that before it counts as an outage.
_MOST_OVERTAKINGS = 32


def attempt_headers(first: FirstSend | None = None) -> Iterator[tuple[tuple[str, str], ...]]:
    """For each attempt at one request. A host that refuses a repeat makes the earlier ones void."""
    for number in itertools.count(1 if first and first.is_astray else 0):
        headers = (("coppice-attempt", str(number)),) if number else ()
        date = ((_FIRST_SENT, str(first.revision)), (_FLEET, first.fleet_id)) if first else ()
        yield (*headers, *date)


class Channel:
    """The API's methods at one address."""

    def __init__(
        self, address: str, credentials: grpc.ChannelCredentials, ping_timeout_ms: int
    ) -> None:
        self.address = address
        self.closed = threading.Event()  # See runtime.abandonable.
        self.grpc = runtime.secure_channel(address, credentials, channel_options(ping_timeout_ms))
        spare_in_forks(self.grpc)
        self.methods: dict[str, Callable[..., Any]] = {}
        service = api.DESCRIPTOR.services_by_name["Coppice"]
        for method in service.methods:
            shape = {
                "Create": "stream_stream",
                "Enclose": "stream_stream",
                "Export": "unary_stream",
                "Capture": "unary_stream",
                "Events": "unary_stream",
            }
            stub = getattr(self.grpc, shape.get(method.name, "unary_unary"))(
                f"/{service.full_name}/{method.name}",
                getattr(api, method.input_type.name).SerializeToString,
                getattr(api, method.output_type.name).FromString,
            )
            self.methods[method.name] = runtime.bind(self, stub)
        self.envelopes = runtime.Envelopes(self.methods["Enclose"])

    async def responds(self) -> bool:
        """gRPC moves a handshake along only while a call waits for it, or else every 5 s."""
        request = api.HostsRequest(this_host_only=True)
        try:
            await self.methods["Hosts"](request, wait_for_ready=True, timeout=_RECONNECT_S)
        except grpc.RpcError as call:
            return call.code() != grpc.StatusCode.DEADLINE_EXCEEDED
        return True


class Connection:
    """A fleet's hosts, as one service. Requests carry ids, so repeating one is always safe.

    A call goes straight to the owner of the clusters that it is about. Any other host will pass it
    on, so if that one fails, the rest are tried, and the one that answers says where they are now.
    """

    def __init__(self, folder: FleetFolder, patience_s: float | None) -> None:
        self._folder = folder
        self._patience_s = patience_s
        keys = folder.keys()
        self._credentials = keys.to_credentials()
        self._endpoints = folder.endpoints()
        self._learned = LearnedEndpoints(folder.path, self._endpoints)
        self._failed_at: dict[str, float] = {}  # By address.
        self._channels: dict[tuple[str, int], Channel] = {}  # By address and ping timeout.
        self._ping_timeouts_ms = dict(FIRST_TIMEOUTS_MS)
        self._channels_lock = threading.Lock()
        self._watch = host_watch.join(self, folder.path, keys)
        self._last_answered: str | None = None
        self._seen = "0"
        self._first_sends = FirstSends()
        self.receipts = Receipts()
        self.servings: list[Any] = []  # Each Serving that is entered, oldest first.
        self._id = secrets.token_hex(8)
        self._cancellations = PendingCancellations()
        # Requests that were given up with no answer, and so may still be on their way.
        self._withdrawals = PendingCancellations()
        self._closed = False

    async def call(
        self,
        method: str,
        request: Message,
        reply_type: type[Reply],
        about: Sequence[api.Cluster] = (),
        traffic: Traffic = "usual",
    ) -> Reply:
        """Makes a unary call, within the current deadline if there is one."""
        # A drain has no id. A host tells its repeat, or an undo's, by an undo since it was first
        # sent. So that revision must be the very latest.
        own_id = secrets.token_hex(8) if method == "Drain" else ""
        if not (request_id := getattr(request, "request_id", own_id)):
            return await self._call(method, request, reply_type, about, None, traffic)
        async with self.sending(request_id, about, afresh=bool(own_id)) as first:
            return await self._call(method, request, reply_type, about, first, traffic)

    @asynccontextmanager
    async def sending(
        self, request_id: str, about: Sequence[api.Cluster] = (), afresh: bool = False
    ) -> AsyncIterator[FirstSend]:
        """For the attempts at a request that must not happen twice: see `attempt_headers`."""
        with self._first_sends.of(request_id) as first:
            if first.revision is None and (afresh or not self._first_sends.has_fresh_revision()):
                # This is the smallest request for which a host catches up with etcd.
                await self.call("Environments", api.EnvironmentsRequest(), object, about)
            self._first_sends.date(first)
            if first.revision is None:
                raise errors.InvalidRequest(
                    "the fleet runs an earlier build than this client. Upgrade its hosts first"
                )
            yield first

    async def _call(
        self,
        method: str,
        request: Message,
        reply_type: type[Reply],
        about: Sequence[api.Cluster],
        first: FirstSend | None,
        traffic: Traffic,
    ) -> Reply:
        headers = attempt_headers(first)
        wait_us = request.wait_us if isinstance(request, api.ForkRequest) else 0
        began_waiting = None
        is_astray = False  # Whether an attempt may still be on its way, to a host or between two.

        async def attempt(channel: Channel) -> Any:
            nonlocal began_waiting, is_astray
            if wait_us and isinstance(request, api.ForkRequest):
                # A retry keeps its place in the queue, and waits only for the time that is left.
                now = time.monotonic()
                began_waiting = began_waiting or now
                request.waited_us = round((now - began_waiting) * 1e6)
                request.wait_us = max(wait_us - request.waited_us, 1)
            if method not in _JOURNAL_METHODS:
                await self.deliver_pending(channel, about)
            deadline = deadlines.current()
            if deadline and "deadline" in request.DESCRIPTOR.fields_by_name:
                getattr(request, "deadline").CopyFrom(deadline.to_message())
            try:
                return await self._send(channel, method, request, headers)
            except BaseException as error:
                is_astray |= not (
                    isinstance(error, grpc.RpcError)
                    and errors.is_answer(error)
                    and not isinstance(errors.from_call(error), errors.Unavailable)
                )
                raise

        async def attempt_while_queued(channel: Channel) -> Any:
            while True:
                try:
                    return await attempt(channel)
                except grpc.RpcError as call:
                    if not first or not (revision := errors.not_run_by_revision(call)):
                        raise
                    first.revision = revision

        if method in _INPUT_METHODS and request.ByteSize() >= TRANSFER_BYTES:
            traffic = "transfer"
        try:
            return await self.retry(
                attempt_while_queued, reply_type, about, traffic, ends_them=method == "Prune"
            )
        except shares.Divided:
            if first:
                first.is_astray = True
            raise
        except BaseException:
            if first and is_astray:  # A group call may ask this host again.
                first.is_astray = True
            if is_astray and method in _INPUT_METHODS:
                self._withdrawals.add(getattr(request, "request_id"), about, 0)
                # Its later requests count as another client's, which that attempt cannot follow.
                self._id = secrets.token_hex(8)
            raise

    async def deliver_pending(self, channel: Channel, about: Sequence[api.Cluster]) -> None:
        """Ends the work that was given up. Each attempt to use or read these clusters begins so."""
        await self._deliver_cancellations(channel, about)
        await self._deliver_withdrawals(channel, about)

    def connect_ahead(self, address: str) -> None:
        """A first call to a host would otherwise wait for the round trips of a handshake."""
        if address and (address, PING_TIMEOUT_MS) not in self._channels:
            runtime.connect_ahead(self._channel(address))

    def note_trailers(self, trailers: Any) -> set[str]:
        """Takes in those of any reply, and gives their names."""
        values = {key: value for key, value in trailers or ()}
        self._seen = values.get(_SEEN, self._seen)
        return set(values)

    @asynccontextmanager
    async def cancelling(
        self, request_id: str, about: Sequence[api.Cluster]
    ) -> AsyncIterator[FirstSend]:
        """Ends the request's work if the block is interrupted, or outlasts its deadline.

        So it does, ahead of the next call, if an outage fails a request that nobody can repeat.
        """
        try:
            with (
                in_scope(lambda: self.cancel(request_id, about)),
                self._first_sends.of(request_id) as first,
            ):
                yield first
        except BaseException as error:
            if isinstance(error, errors.DeadlineExceeded) or errors.is_interruption(error):
                await self.cancel(request_id, about, error)
            elif isinstance(error, errors.Unavailable) and arguments.is_drawn(request_id):
                self._cancellations.add(request_id, about, 0)
            raise

    @runtime.shielded()
    async def cancel(
        self, request_id: str, about: Sequence[api.Cluster], why: BaseException | None = None
    ) -> None:
        """Tries only briefly, because whoever gave up on the request is waiting."""
        deadline = deadlines.current() if isinstance(why, errors.DeadlineExceeded) else None
        self._cancellations.add(request_id, about, deadline.allowed_us if deadline else 0)
        with deadlines.replaced(deadlines.for_clean_up()), errors_ignored():
            await shares.ask_each(shares.by_owner(about), self._cancel_in)

    async def offer_cancellations(self, about: Sequence[api.Cluster]) -> None:
        """Tries briefly to deliver those that are pending, for a call that needs no owner."""
        pending = {id for each in self._cancellations.about(about) for id in each.clusters}
        if not pending:
            return
        deadline = deadlines.current()
        seconds = min(deadlines.GRACE_S, deadline.left_s() / 2 if deadline else math.inf)
        with deadlines.limit(max(seconds, 0.001), grace_s=0), errors_ignored():
            concerned = [each for each in about if each.id in pending]
            await shares.ask_each(shares.by_owner(concerned), self._cancel_in)

    async def retry(
        self,
        attempt: Callable[[Channel], Any],
        reply_type: type[Reply],
        about: Sequence[api.Cluster] = (),
        traffic: Traffic = "usual",
        ends_them: bool = False,
    ) -> Reply:
        """Returns what `attempt` gives, the first time that it finds the fleet available.

        If their owner did not answer, it then asks where the clusters are, unless it `ends_them`.
        """
        owner = about[0].host_address if about else None
        address = self._choose(owner, self._last_answered)
        deadline = deadlines.current()
        outage_began = None
        first_failed_at = math.inf
        recovered = None
        responded = False
        cause = ""
        backoff_s = 0.005
        pings = PingTimeout(self._ping_timeouts_ms, traffic)
        while True:
            if deadline and deadline.left_s() <= 0:
                raise deadline.error(cause)
            began = time.monotonic()
            try:
                with hedging.current().calling(address):
                    reply: Reply = await attempt(self._channel(address, pings.next_ms()))
                    pings.note_success(time.monotonic() - began)
                    self._last_answered = address
                    self._learn([address])
                    self._failed_at.pop(address, None)
                    may_have_moved = address != owner or getattr(reply, "relayed", False)
                    if about and may_have_moved and not ends_them:
                        await self._relocate(about, address)
                return reply
            except grpc.RpcError as call:
                error, answered = errors.from_call(call), errors.is_answer(call)
                is_out_of_reach = errors.is_owner_out_of_reach(call)
                lasted_s = time.monotonic() - began
                connected = responded or lasted_s > _CONNECTED_S
                if not answered:
                    pings.note_unanswered(address, lasted_s, connected)
                was_served = errors.was_interrupted(call) if answered else connected
                if deadline and not answered and call.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                    error = deadline.error(f", and {address} has not answered")
            if not isinstance(error, errors.Unavailable):
                raise error
            # One that only passed on the owner's failure is still good for other calls.
            if address == owner or not answered:
                self._failed_at[address] = time.monotonic()
            if is_out_of_reach and about:
                await self._relocate(about, address)
                if isinstance(about, Share) and len(shares.by_owner(about)) > 1:
                    raise shares.Divided(str(error))
                if about[0].host_address != owner:
                    address = owner = about[0].host_address
                    continue
            patience_s = self._current_patience_s()
            if outage_began is None or (was_served and lasted_s > _SERVED_S):
                outage_began = time.monotonic()
            cause = f" while the fleet was unavailable ({address}: {error})"
            if time.monotonic() - outage_began >= patience_s:
                raise errors.Unavailable(
                    f"the fleet in {self._folder.path} did not answer for {patience_s:g} s "
                    f"({address}: {error}). {self._folder.how_to_start()}"
                )
            await runtime.sleep(random.uniform(0, backoff_s))
            backoff_s = min(2 * backoff_s, _LONGEST_BACKOFF_S)
            first_failed_at = min(first_failed_at, time.monotonic())
            is_lasting = time.monotonic() - first_failed_at > _SERVED_S
            if is_lasting and is_cancelled():  # Not at once, since this may be a clean-up.
                raise Interrupted(f"the call was cancelled{cause}")
            # Never twice in a row, or two that are slow to fail would keep the rest from a turn.
            recovered = await self._find_recovered(owner) if is_lasting and not recovered else None
            if recovered:
                address, responded = recovered, True
            else:
                address, responded = await self._find_another()

    @runtime.shielded(_UNDO_S)
    async def undo(self, ask_again: Callable[[Channel, float], Any]) -> None:
        """Prunes what an interrupted request has made, since nobody will ever learn the ids.

        `ask_again` repeats the request within a timeout, and gives its clusters. Whoever
        interrupted it is waiting, so it is tried again only while some host responds.
        """
        began = responded_at = time.monotonic()
        address, responded = self._choose(self._last_answered), True
        try:
            while time.monotonic() - responded_at < deadlines.GRACE_S:
                if responded:
                    if await self._undo_at(address, ask_again):
                        return
                    responded_at = time.monotonic()
                    if _UNDO_S and responded_at - began > _UNDO_S:
                        break
                await runtime.sleep(_LONGEST_BACKOFF_S)
                address, responded = await self._find_another()
            logging.getLogger("coppice").debug("no host could undo an interrupted request")
        except (grpc.RpcError, errors.Error) as error:
            logging.getLogger("coppice").debug("an interrupted request was not undone: %s", error)

    async def hosts(self, request: api.HostsRequest) -> list[api.Host]:
        """Asks one host about them all, and then each that it could not reach about itself."""

        async def complete(host: api.Host) -> api.Host:
            with suppress(grpc.RpcError):
                ask = self._channel(host.address).methods["Hosts"]
                [itself] = (await ask(alone, timeout=_HOST_ANSWERS_S)).hosts
                if itself.name == host.name:
                    host.CopyFrom(itself)
            return host

        alone = api.HostsRequest(this_host_only=True)
        alone.MergeFrom(request)
        reply = await self.call("Hosts", request, api.HostsReply)
        await runtime.map_at_once(complete, [each for each in reply.hosts if each.out_of_reach_of])
        self._learn(each.address for each in reply.hosts if each.serving)
        return list(reply.hosts)

    async def latest_revision(self) -> int:
        """For a stream of all that happens from now on."""

        async def attempt(channel: Channel) -> int:
            # A listing, even of nothing, has the host catch up with what others have acknowledged.
            nothing = api.ListRequest(labels={self._id: self._id})
            await self._send(channel, "List", nothing, attempt_headers())
            request = api.EventsRequest(with_start=True)
            stream = channel.methods["Events"](request, timeout=deadlines.timeout_s())
            try:
                async for start in stream:
                    return int(start.revision)
            finally:
                stream.cancel()
            raise errors.Error(f"the host at {channel.address} ended a stream before its start")

        return await self.retry(attempt, int)

    async def events(self, after_revision: int) -> AsyncIterator[api.Event]:
        """Follows the stream of events across broken connections, giving each event once."""
        while True:
            await self.call("Hosts", api.HostsRequest(this_host_only=True), api.HostsReply)
            channel = self._channel(self._choose(self._last_answered))
            request = api.EventsRequest(after_revision=after_revision, with_start=True)
            stream = channel.methods["Events"](request)
            try:
                async for event in stream:
                    after_revision = event.revision
                    if event.kind != "start":
                        yield event
            except grpc.RpcError as call:
                if not isinstance(error := errors.from_call(call), errors.Unavailable):
                    raise error from None
                if errors.is_answer(call):
                    # Its host is cut off from etcd, and still answers Hosts. This finds one that
                    # is not, within the connection's patience, and lists nothing.
                    await self.call("List", api.ListRequest(labels={self._id: ""}), api.ListReply)
            finally:
                stream.cancel()
            await runtime.sleep(_LONGEST_BACKOFF_S)

    async def close(self) -> None:
        if not has_own_grpc():
            return
        with self._channels_lock:
            self._closed = True
            channels, self._channels = self._channels, {}
        for channel in channels.values():
            await channel.grpc.close()
        self._watch.leave(self)

    async def _send(
        self,
        channel: Channel,
        method: str,
        request: Message,
        headers: Iterator[tuple[tuple[str, str], ...]],
    ) -> Any:
        # A renewal undoes nothing, however late it is.
        is_renewal = isinstance(request, api.UpdateRequest) and request.extend_only
        # These may run in the background, where nobody would hear that writes are gone.
        shows_receipt = is_heard.get() and not is_renewal and method != "Hosts"
        for overtakings in itertools.count(1):
            metadata = next(headers) + (() if is_renewal else ((_SEEN, self._seen),))
            metadata += ((_CLIENT, f"{self._id} {overtakings - 1}"),)
            metadata += self.receipts.to_show(channel.address) if shows_receipt else ()
            asked_at = time.time()
            try:
                with (
                    runtime.abandonable(channel) as abandon,
                    self._watch.calling(channel.address, self._endpoints, abandon),
                ):
                    enclosed = await channel.envelopes.send(
                        request, metadata, deadlines.timeout_s()
                    )
                    reply, trailers = enclosed or await runtime.call_for_trailers(
                        channel.methods[method],
                        request,
                        timeout=deadlines.timeout_s(),
                        metadata=metadata,
                    )
            except grpc.RpcError as call:
                if shows_receipt:
                    self.receipts.note_failure(channel.address, call)
                was_overtaken = _OVERTAKEN in self.note_trailers(call.trailing_metadata())
                if not was_overtaken or overtakings > _MOST_OVERTAKINGS:
                    raise
                deadlines.check()
            else:
                if shows_receipt:
                    self.receipts.note(channel.address, trailers)
                # A host that is cut off from etcd answers Hosts too.
                if _PROTOCOL in self.note_trailers(trailers) and method != "Hosts":
                    seen = next((value for key, value in trailers if key == _SEEN), "0")
                    fleet_id = next((value for key, value in trailers if key == _FLEET), "")
                    self._first_sends.note_revision(int(seen.split()[0]), asked_at, fleet_id)
                if isinstance(reply, api.ForkReply | api.ListReply):
                    self._learn_from(reply.clusters)
                return reply

    async def _undo_at(self, address: str, ask_again: Callable[[Channel, float], Any]) -> bool:
        """False if the fleet is unavailable through that host."""
        channel = self._channel(address)
        try:
            ids = [record.id for record in await ask_again(channel, _UNDO_S)]
            request = api.PruneRequest(clusters=ids, missing_ok=True)
            await channel.methods["Prune"](request, timeout=_UNDO_S)
        except grpc.RpcError as call:
            if not isinstance(errors.from_call(call), errors.Unavailable):
                raise
            self._failed_at[address] = time.monotonic()
            return False
        return True

    async def _cancel_in(self, share: Share) -> None:
        await self.retry(lambda to: self._deliver_cancellations(to, share), object, share)

    async def _deliver_cancellations(self, channel: Channel, about: Sequence[api.Cluster]) -> None:
        for request in self._cancellations.about(about):
            try:
                await channel.methods["Cancel"](request, timeout=deadlines.timeout_s())
            except grpc.RpcError as call:
                timed_out = call.code() == grpc.StatusCode.DEADLINE_EXCEEDED
                if timed_out or isinstance(errors.from_call(call), errors.Unavailable):
                    raise
                logging.getLogger("coppice").debug("a request was not cancelled: %s", call)
            self._cancellations.remove(request)

    async def _deliver_withdrawals(self, channel: Channel, about: Sequence[api.Cluster]) -> None:
        for pending in self._withdrawals.about(about):
            request = api.CancelRequest(cancelled_request_id=pending.cancelled_request_id)
            try:
                await self._send(channel, "Cancel", request, attempt_headers())
            except grpc.RpcError as call:
                timed_out = call.code() == grpc.StatusCode.DEADLINE_EXCEEDED
                if timed_out or isinstance(errors.from_call(call), errors.Unavailable):
                    raise
                logging.getLogger("coppice").debug("a request was not withdrawn: %s", call)
            self._withdrawals.remove(pending)

    def _current_patience_s(self) -> float:
        if self._patience_s is not None:
            return self._patience_s
        is_hopeless = not self._last_answered and self._folder.was_stopped()
        return _STOPPED_PATIENCE_S if is_hopeless else _DEFAULT_PATIENCE_S

    def _choose(self, *preferred: str | None) -> str:
        """One that is not known to have failed, or else the one that failed longest ago.

        Before that, it is one that holds the fewest of the calls that this one stands in for.
        """
        held = hedging.current().calls_at
        for address in preferred:
            if address and address not in self._failed_at and not held(address):
                return address
        shuffled = random.sample(self._endpoints, len(self._endpoints))
        return min(shuffled, key=lambda each: (held(each), self._failed_at.get(each, -math.inf)))

    async def _find_another(self) -> tuple[str, bool]:
        """An address, and whether it has just responded.

        A host that hangs would hold a call for seconds, so each is asked a question first.
        """
        deadline = deadlines.current()
        # Hosts may have come back at other addresses.
        with suppress(errors.Unavailable):
            if (listed := self._folder.endpoints()) != self._endpoints:
                self._endpoints, self._learned = listed, LearnedEndpoints(self._folder.path, listed)
        for _ in self._endpoints:
            address = self._choose()
            if await self._channel(address).responds():
                return address, True
            self._failed_at[address] = time.monotonic()
            if deadline and deadline.left_s() <= 0:
                return address, False
        learned = await self._find_learned()
        return (learned, True) if learned else (address, False)

    def _learn(self, addresses: Iterable[str]) -> None:
        self._learned.add(set(addresses).difference(self._endpoints))

    def _learn_from(self, records: Iterable[api.Cluster]) -> None:
        self._learn(each.host_address for each in records)

    async def _find_learned(self) -> str | None:
        """One that responds. Many may be gone, so a few are asked at once, in turns."""

        async def responds(address: str) -> bool:
            if not (responded := await self._channel(address).responds()):
                self._failed_at[address] = time.monotonic()
            return responded

        unlisted = [each for each in self._learned.all() if each not in self._endpoints]
        asked = sorted(unlisted, key=lambda each: self._failed_at.get(each, -math.inf))
        del asked[_LEARNED_ASKED_AT_ONCE:]
        return next(itertools.compress(asked, await runtime.map_at_once(responds, asked)), None)

    async def _find_recovered(self, owner: str | None) -> str | None:
        """The host that has been shunned the longest, if that is for a while and it responds.

        Otherwise one that failed once would never be asked while another gives any answer at all.
        """
        now = time.monotonic()
        shunned = {
            address: failed_at
            for address, failed_at in self._failed_at.copy().items()
            if (address == owner or address in self._endpoints)
            and failed_at < now - _SHUNNED_S
            and not hedging.current().calls_at(address)
        }
        if not shunned:
            return None
        address = min(shunned, key=shunned.__getitem__)
        self._failed_at[address] = now  # Only a call that it serves clears that.
        return address if await self._channel(address).responds() else None

    async def _relocate(self, records: Sequence[api.Cluster], address: str) -> None:
        request = api.ListRequest(clusters=[record.id for record in records], missing_ok=True)
        timeout_s = min(_SHUNNED_S, deadlines.timeout_s() or _SHUNNED_S)
        try:
            reply = await self._channel(address).methods["List"](request, timeout=timeout_s)
        except grpc.RpcError:
            return
        self._learn_from(reply.clusters)
        listed = {each.id: each for each in reply.clusters}
        for record in records:
            if now := listed.get(record.id):
                record.host, record.host_address = now.host, now.host_address
                # Dialling a dead host takes seconds, so only one that has answered is forgiven.
                if self._failed_at.get(now.host_address, math.inf) < time.monotonic() - _SHUNNED_S:
                    self._failed_at.pop(now.host_address, None)

    def _channel(self, address: str, ping_timeout_ms: int = PING_TIMEOUT_MS) -> Channel:
        require_own_grpc()
        with self._channels_lock:
            if self._closed:
                raise errors.Error("this connection to the fleet is closed")
            key = address, ping_timeout_ms
            if key not in self._channels or self._channels[key].closed.is_set():
                self._channels[key] = Channel(address, self._credentials, ping_timeout_ms)
            return self._channels[key]
