"""Gets each request to a host, again and again until one answers."""

import random
import threading
import time
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message

from .. import errors
from ..fleet_folder import CHANNEL_OPTIONS, FleetFolder
from ..v1 import coppice_pb2 as api
from . import runtime

Reply = TypeVar("Reply")

# If no host has ever answered, the fleet is more likely stopped than restarting.
_FIRST_CONTACT_S = 5.0
_LONGEST_BACKOFF_S = 0.1
_RECONNECT_S = 0.25


class Channel:
    """The API's methods at one address."""

    def __init__(self, address: str, credentials: grpc.ChannelCredentials) -> None:
        self.address = address
        self.grpc = runtime.secure_channel(address, credentials, CHANNEL_OPTIONS)
        self.methods: dict[str, Callable[..., Any]] = {}
        service = api.DESCRIPTOR.services_by_name["Coppice"]
        for method in service.methods:
            shape = {"Create": "stream_stream", "Export": "unary_stream", "Events": "unary_stream"}
            self.methods[method.name] = getattr(self.grpc, shape.get(method.name, "unary_unary"))(
                f"/{service.full_name}/{method.name}",
                getattr(api, method.input_type.name).SerializeToString,
                getattr(api, method.output_type.name).FromString,
            )

    async def reconnect(self) -> None:
        """gRPC moves a handshake along only while a call waits for it, or else every 5 s."""
        with suppress(grpc.RpcError):
            await self.methods["Hosts"](
                api.HostsRequest(), wait_for_ready=True, timeout=_RECONNECT_S
            )


class Connection:
    """A fleet's hosts, as one service. Requests carry ids, so repeating one is always safe."""

    def __init__(self, folder: FleetFolder, patience_s: float) -> None:
        self._folder = folder
        self._patience_s = patience_s
        self._credentials = folder.credentials()
        self._endpoints = folder.endpoints()
        self._addresses: dict[str, str] = {}  # By host name.
        self._channels: dict[str, Channel] = {}  # By address.
        self._channels_lock = threading.Lock()
        self._last_answered: str | None = None
        self._closed = False

    async def call(
        self,
        method: str,
        request: Message,
        reply_type: type[Reply],
        host: str | None = None,
    ) -> Reply:
        """Makes a unary call, at `host` if it answers."""
        return await self.retry(lambda channel: channel.methods[method](request), reply_type, host)

    async def retry(
        self,
        attempt: Callable[[Channel], Any],
        reply_type: type[Reply],
        host: str | None = None,
    ) -> Reply:
        """Returns what `attempt` gives, the first time that it finds the fleet available."""
        address = await self._address_of(host)
        deadline = None
        backoff_s = 0.005
        while True:
            try:
                reply: Reply = await attempt(self._channel(address))
                self._last_answered = address
                return reply
            except grpc.RpcError as call:
                error = errors.from_call(call)
            if not isinstance(error, errors.Unavailable):
                raise error
            patience_s = self._patience_s
            if not self._last_answered:
                patience_s = min(patience_s, _FIRST_CONTACT_S)
            deadline = deadline or time.monotonic() + patience_s
            if time.monotonic() >= deadline:
                raise errors.Unavailable(
                    f"the fleet in {self._folder.path} did not answer for {patience_s:g} s "
                    f"({address}: {error}). See `coppice status`; `coppice up` starts it again."
                )
            await runtime.sleep(random.uniform(0, backoff_s))
            backoff_s = min(2 * backoff_s, _LONGEST_BACKOFF_S)
            address = self._address_after(address)
            await self._channel(address).reconnect()

    async def events(self, after_revision: int) -> AsyncIterator[api.Event]:
        """Follows the stream of events across broken connections, giving each event once."""
        given: list[api.Event] = []  # Of the latest revision, whose rest may be yet to come.
        while True:
            await self.call("Hosts", api.HostsRequest(), api.HostsReply)
            channel = self._channel(await self._address_of(None))
            stream = channel.methods["Events"](api.EventsRequest(after_revision=after_revision))
            try:
                async for event in stream:
                    if event.revision - 1 > after_revision:
                        after_revision, given = event.revision - 1, []
                    if event not in given:
                        given.append(event)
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

    async def _address_of(self, host: str | None) -> str:
        if host and len(self._endpoints) > 1 and host not in self._addresses:
            reply = await self.call("Hosts", api.HostsRequest(), api.HostsReply)
            self._addresses = {host: ""} | {each.name: each.address for each in reply.hosts}
        return self._addresses.get(host or "") or self._last_answered or self._endpoints[0]

    def _address_after(self, failed: str) -> str:
        # Hosts may have come back at other addresses.
        with suppress(errors.Unavailable):
            self._endpoints = self._folder.endpoints()
        self._addresses = {}
        return random.choice([each for each in self._endpoints if each != failed] or [failed])

    def _channel(self, address: str) -> Channel:
        with self._channels_lock:
            if self._closed:
                raise errors.Error("this connection to the fleet is closed")
            if address not in self._channels:
                self._channels[address] = Channel(address, self._credentials)
            return self._channels[address]
