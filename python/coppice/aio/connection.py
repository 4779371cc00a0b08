"""Gets each request to a host, again and again until one answers."""

import logging
import math
import random
import threading
import time
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from .. import deadlines, errors
from ..cancellations import PendingCancellations, in_scope
from ..fleet_folder import CHANNEL_OPTIONS, FleetFolder
from ..v1 import coppice_pb2 as api
from . import runtime

Reply = TypeVar("Reply")

# If no host has ever answered, the fleet is more likely stopped than restarting.
_FIRST_CONTACT_S = 5.0
_LONGEST_BACKOFF_S = 0.1
_RECONNECT_S = 0.25
_SHUNNED_S = 5.0
_UNDO_S = 30.0
# An attempt that fails sooner than this does not show that an outage had ended.
_SERVED_S = 1.0
# An attempt that has lasted this long had a connection: see CHANNEL_OPTIONS.
_CONNECTED_S = 6.0
# These only read or write the journal, and must work while a cluster takes no input.
_JOURNAL_METHODS = ("List", "Prune", "Update")


class Channel:
    """The API's methods at one address."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials) -> None:
        self.address = address
        self.grpc = runtime.secure_channel(address, credentials, CHANNEL_OPTIONS)
        self.methods: dict[str, Callable[..., Any]] = {}
        service = api.DESCRIPTOR.services_by_name["Coppice"]
        for method in service.methods:
            shape = {
                "Create": "stream_stream",
                "Export": "unary_stream",
                "Capture": "unary_stream",
                "Events": "unary_stream",
            }
            self.methods[method.name] = getattr(self.grpc, shape.get(method.name, "unary_unary"))(
                f"/{service.full_name}/{method.name}",
                getattr(api, method.input_type.name).SerializeToString,
                getattr(api, method.output_type.name).FromString,
            )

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

    def __init__(self, folder: FleetFolder, patience_s: float) -> None:
        self._folder = folder
        self._patience_s = patience_s
        self._credentials = folder.credentials()
        self._endpoints = folder.endpoints()
        self._failed_at: dict[str, float] = {}  # By address.
        self._channels: dict[str, Channel] = {}  # By address.
        self._channels_lock = threading.Lock()
        self._last_answered: str | None = None
        self._cancellations = PendingCancellations()
        self._closed = False

    async def call(
        self,
        method: str,
        request: Message,
        reply_type: type[Reply],
        about: Sequence[api.Cluster] = (),
    ) -> Reply:
        """Makes a unary call, within the current deadline if there is one."""

        async def attempt(channel: Channel) -> Any:
            if method not in _JOURNAL_METHODS:
                await self._deliver_cancellations(channel, about)
            deadline = deadlines.current()
            if deadline and "deadline" in request.DESCRIPTOR.fields_by_name:
                getattr(request, "deadline").CopyFrom(deadline.to_message())
            return await channel.methods[method](request, timeout=deadlines.timeout_s())

        return await self.retry(attempt, reply_type, about)

    @asynccontextmanager
    async def cancelling(
        self, request_id: str, about: Sequence[api.Cluster]
    ) -> AsyncIterator[None]:
        """Ends the request's work if the block is interrupted, or outlasts its deadline."""
        try:
            with in_scope(lambda: self.cancel(request_id, about)):
                yield
        except BaseException as error:
            has_ended = isinstance(error, errors.Error | GeneratorExit)
            if isinstance(error, errors.DeadlineExceeded) or not has_ended:
                await self.cancel(request_id, about, error)
            raise

    async def cancel(
        self, request_id: str, about: Sequence[api.Cluster], why: BaseException | None = None
    ) -> None:
        """Tries only briefly, because whoever gave up on the request is waiting."""
        deadline = deadlines.current() if isinstance(why, errors.DeadlineExceeded) else None
        self._cancellations.add(request_id, about, deadline.allowed_us if deadline else 0)
        with deadlines.replaced(deadlines.for_clean_up()), suppress(errors.Error):
            await self.retry(lambda to: self._deliver_cancellations(to, about), object, about)

    async def retry(
        self,
        attempt: Callable[[Channel], Any],
        reply_type: type[Reply],
        about: Sequence[api.Cluster] = (),
    ) -> Reply:
        """Returns what `attempt` gives, the first time that it finds the fleet available."""
        owner = about[0].host_address if about else None
        address = self._choose(owner, self._last_answered)
        deadline = deadlines.current()
        outage_began = None
        responded = False
        cause = ""
        backoff_s = 0.005
        while True:
            if deadline and deadline.left_s() <= 0:
                raise deadline.error(cause)
            began = time.monotonic()
            try:
                reply: Reply = await attempt(self._channel(address))
                self._last_answered = address
                self._failed_at.pop(address, None)
                if about and (address != owner or getattr(reply, "relayed", False)):
                    await self._relocate(about, address)
                return reply
            except grpc.RpcError as call:
                error, answered = errors.from_call(call), errors.is_answer(call)
                lasted_s = time.monotonic() - began
                connected = responded or lasted_s > _CONNECTED_S
                was_served = errors.was_interrupted(call) if answered else connected
                if deadline and not answered and call.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                    error = deadline.error(f", and {address} has not answered")
            if not isinstance(error, errors.Unavailable):
                raise error
            # One that only passed on the owner's failure is still good for other calls.
            if address == owner or not answered:
                self._failed_at[address] = time.monotonic()
            patience_s = self._patience_s
            if not self._last_answered:
                patience_s = min(patience_s, _FIRST_CONTACT_S)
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
            address, responded = await self._find_another()

    async def undo(self, ask_again: Callable[[Channel, float], Any]) -> None:
        """Prunes what an interrupted request has made, since nobody will ever learn the ids.

        `ask_again` repeats the request within a timeout, and gives its clusters. It is tried only
        once, because whoever interrupted it is waiting.
        """
        try:
            channel = self._channel(self._choose(self._last_answered))
            ids = [record.id for record in await ask_again(channel, _UNDO_S)]
            request = api.PruneRequest(clusters=ids, missing_ok=True)
            await channel.methods["Prune"](request, timeout=_UNDO_S)
        except (grpc.RpcError, errors.Error) as error:
            logging.getLogger("coppice").debug("an interrupted request was not undone: %s", error)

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
            finally:
                stream.cancel()
            await runtime.sleep(_LONGEST_BACKOFF_S)

    async def close(self) -> None:
        with self._channels_lock:
            self._closed = True
            channels, self._channels = self._channels, {}
        for channel in channels.values():
            await channel.grpc.close()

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

    def _choose(self, *preferred: str | None) -> str:
        """One that is not known to have failed, or else the one that failed longest ago."""
        for address in preferred:
            if address and address not in self._failed_at:
                return address
        shuffled = random.sample(self._endpoints, len(self._endpoints))
        return min(shuffled, key=lambda each: self._failed_at.get(each, -math.inf))

    async def _find_another(self) -> tuple[str, bool]:
        """An address, and whether it has just responded.

        A host that hangs would hold a call for seconds, so each is asked a question first.
        """
        deadline = deadlines.current()
        # Hosts may have come back at other addresses.
        with suppress(errors.Unavailable):
            self._endpoints = self._folder.endpoints()
        for _ in self._endpoints:
            address = self._choose()
            if await self._channel(address).responds():
                return address, True
            self._failed_at[address] = time.monotonic()
            if deadline and deadline.left_s() <= 0:
                break
        return address, False

    async def _relocate(self, records: Sequence[api.Cluster], address: str) -> None:
        request = api.ListRequest(clusters=[record.id for record in records])
        timeout_s = min(_SHUNNED_S, deadlines.timeout_s() or _SHUNNED_S)
        with suppress(grpc.RpcError):
            reply = await self._channel(address).methods["List"](request, timeout=timeout_s)
            for record, now in zip(records, reply.clusters):
                record.host, record.host_address = now.host, now.host_address
                # Dialling a dead host takes seconds, so only one that has answered is forgiven.
                if self._failed_at.get(now.host_address, math.inf) < time.monotonic() - _SHUNNED_S:
                    self._failed_at.pop(now.host_address, None)

    def _channel(self, address: str) -> Channel:
        with self._channels_lock:
            if self._closed:
                raise errors.Error("this connection to the fleet is closed")
            if address not in self._channels:
                self._channels[address] = Channel(address, self._credentials)
            return self._channels[address]
