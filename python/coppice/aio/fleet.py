"""The way in: a connection to a fleet of hosts."""

from __future__ import annotations

import builtins
import math
import os
import time
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from pathlib import Path

import grpc

from .. import arguments, errors, file_chunks, values
from ..arguments import Clock, Strings
from ..cancellations import calls_for_undo
from ..fleet_folder import FleetFolder
from ..v1 import coppice_pb2 as api
from . import built_folders, program_calls, runtime
from .cluster import Cluster, Group
from .connection import Channel, Connection, attempt_headers


def connect(dir: str | os.PathLike[str] | None = None, *, patience: float | None = None) -> Fleet:
    """Connects to the fleet whose folder is `dir`, or else $COPPICE_DIR.

    While no host answers, a call is repeated for `patience` seconds, and then raises Unavailable.
    However often it was repeated, it happens once. By default that is 120 seconds, or 5 for a new
    connection to a fleet that `coppice down` has stopped.
    """
    if patience is not None:
        patience = arguments.seconds("patience", patience, zero_ok=True, most=math.inf)
    return Fleet(Connection(FleetFolder(dir), patience))


class Fleet(runtime.Awaited):
    """All hosts, as one service. Closing it leaves its clusters as they are."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    async def create(
        self,
        env: str | os.PathLike[str],
        clock: Clock = "live",
        *,
        paused: bool = False,
        ttl: float | None = None,
        labels: Strings | None = None,
        request_id: str | None = None,
        progress: Callable[[str], object] | None = None,
        host: str | None = None,
        history: float | None = None,
        idle: float | None = None,
        machine_version: int | None = None,
        spare: str | None = None,
        arch: str | None = None,
    ) -> Cluster:
        """Starts a cluster from a bundled environment, or from a folder with an environment.toml.

        `env` can also be the name of one that `environments` lists, or NAME@VERSION to be sure of
        its version.

        An environment is built and booted once, which takes minutes: `progress` is called with a
        line about each step. Later creates start from its cached cut. It goes to one of the
        emptiest hosts, unless `host` names one. It and its descendants each retain their last
        `history` guest seconds, 600 by default, for `fork(at=)` and `capture`. They all have its
        `machine_version`, which by default is the newest.
        `arch`, "amd64" or "riscv64", or else $COPPICE_ARCH, overrides the environment's own.
        `idle` is as in `Cluster.fork`.

        `spare` names one more machine, which is off, with a copy of the first machine's disk and
        512 MiB at most. Start it with `reboot(rescue=True)`, which runs none of its services.
        """
        request = api.CreateRequest(
            machine_version=machine_version,
            spare=spare,
            arch=arch or os.environ.get("COPPICE_ARCH"),
            request_id=arguments.request_id(request_id),
            settings=arguments.settings(
                clock, paused, ttl, labels, [host] if host else [], history, idle
            ),
        )
        if folder := built_folders.folder_of(env):
            request.environment_folder = folder.resolve().name
            async with built_folders.built(folder, request.arch, progress) as built:
                return await self._create(request, built, progress, undo=not request_id)
        if not isinstance(env, str) or os.sep in env:
            raise errors.BadEnvironment(f"{env} is not a folder with an environment.toml")
        request.bundled = env
        return await self._create(request, None, progress, undo=not request_id)

    async def import_(
        self,
        dir: str | os.PathLike[str] | Cluster,
        clock: Clock = "live",
        *,
        paused: bool = False,
        ttl: float | None = None,
        labels: Strings | None = None,
        request_id: str | None = None,
        unchecked: bool = False,
        spare: str | None = None,
    ) -> Cluster:
        """Starts a cluster from the files that `Cluster.export` wrote.

        It raises InvalidRequest if a file has changed or gone since then. Give `unchecked=True`
        for an export that you have edited. `spare` is as in `create`.

        Given a cluster of this fleet, it makes the new root that its export would, with no files.
        """
        request = api.CreateRequest(
            request_id=arguments.request_id(request_id),
            unchecked=unchecked,
            spare=spare,
            settings=arguments.settings(clock, paused, ttl, labels),
        )
        if isinstance(dir, Cluster):
            request.cluster = dir.id
            return await self._create(request, None, None, undo=not request_id)
        folder = Path(dir)
        if not (folder / "cluster.state").is_file():
            raise errors.InvalidRequest(
                f"{folder} is not a folder that `export` wrote: it has no cluster.state"
            )
        request.export_folder = folder.resolve().name
        return await self._create(request, folder, None, undo=not request_id)

    async def load(
        self,
        file: str | os.PathLike[str],
        clock: Clock | None = None,
        *,
        paused: bool = False,
        ttl: float | None = None,
        labels: Strings | None = None,
        request_id: str | None = None,
    ) -> Cluster:
        """Starts a new cluster from the file that `Cluster.save` wrote, with that one's labels.

        Unless you give a `clock`, it has the saved cluster's, and is paused if that was. A damaged
        file raises DataLoss, and makes nothing. This needs the `coppice` program.
        """
        settings = arguments.settings(clock, paused, ttl, labels)
        options = [f"--label={name}={value}" for name, value in settings.labels.items()]
        options += [f"--clock={clock}"] if clock else []
        options += ["--paused"] if paused else []
        options += [f"--ttl={settings.ttl_us}us"] if settings.ttl_us else []
        options += [f"--request-id={arguments.request_id(request_id)}"] if request_id else []
        command = "load", *options, "--", os.fspath(file)
        return await self.get((await program_calls.call_fleet(self._connection, *command))["id"])

    async def get(self, id: str) -> Cluster:
        """Raises ClusterNotFound if there is no such cluster, or it was pruned."""
        cluster = (await self._list(api.ListRequest(clusters=[id])))[0]
        self._connection.connect_ahead(cluster._record.host_address)
        return cluster

    async def list(self, labels: Strings | None = None) -> Group:
        """Every cluster, oldest first, or those that have all of these labels.

        A user is given only its own, and the administrator everybody's.
        """
        return await self._list(api.ListRequest(labels=arguments.strings(labels)))

    def group(self, clusters: Iterable[Cluster]) -> Group:
        """Any clusters, so as to act on them all at once."""
        return Group(self._connection, clusters)

    async def hosts(self) -> builtins.list[values.Host]:
        """Every host, and how full it is."""
        hosts = await self._connection.hosts(api.HostsRequest())
        return [values.from_message(values.Host, host) for host in hosts]

    async def activity(self, weigh: bool = False) -> builtins.list[values.Activity]:
        """Every cluster's pace, and why it is stalled, if it is.

        With `weigh`, its memory too, for which each is held up a little.
        """
        request = api.HostsRequest(with_activity=True, with_weights=weigh)
        hosts = await self._connection.hosts(request)
        return [values.from_message(values.Activity, each) for h in hosts for each in h.activity]

    def events(self, after_revision: int = 0) -> AsyncIterator[values.Event]:
        """Changes to the tree, from now on or after a revision, for ever.

        One of the kind "missed" stands for any that the host no longer remembers. Under asyncio,
        to learn where now is holds up the loop for a round of calls. If that takes over a second,
        the stream begins later, with "missed".
        """
        return self._events(after_revision or runtime.latest_revision(self._connection))

    async def check(self) -> values.Check:
        """Recounts every reference and verifies every stored hash."""
        reply = await self._connection.call("Check", api.CheckRequest(), api.CheckReply)
        return values.from_message(values.Check, reply)

    async def drain(
        self, host: str, *, undo: bool = False, accept_loss: bool = False
    ) -> builtins.list[str]:
        """Keeps new clusters off a host, moves its own to others, and returns their ids.

        It succeeds only once the host's disk is not needed. `accept_loss` gives up whatever no
        other host has a copy of, for a disk that is gone for good.
        """
        request = api.DrainRequest(host=host, undo=undo, accept_loss=accept_loss)
        return list((await self._connection.call("Drain", request, api.DrainReply)).moved)

    async def remove_host(self, name: str) -> None:
        """Forgets a host that is drained and down. If it starts again, it joins as a new one."""
        request = api.RemoveHostRequest(name=name, request_id=arguments.request_id(None))
        await self._connection.call("RemoveHost", request, api.RemoveReply)

    async def environments(self) -> builtins.list[values.Environment]:
        """The booted environments that the fleet keeps, by name."""
        request = api.EnvironmentsRequest()
        reply = await self._connection.call("Environments", request, api.EnvironmentsReply)
        return [values.from_message(values.Environment, each) for each in reply.environments]

    async def remove_environment(self, name: str) -> None:
        """Forgets it, and frees what no cluster shares. Its clusters live on.

        The next `create` copies it from the host's cache folder, or boots it again.
        """
        request = api.RemoveEnvironmentRequest(name=name, request_id=arguments.request_id(None))
        await self._connection.call("RemoveEnvironment", request, api.RemoveReply)

    async def recordings(self) -> builtins.list[values.Recording]:
        """The recordings of what guests have downloaded."""
        request = api.RecordingsRequest()
        reply = await self._connection.call("Recordings", request, api.RecordingsReply)
        return [values.from_message(values.Recording, each) for each in reply.recordings]

    async def remove_recording(self, name: str) -> None:
        """Forgets it, and frees its bodies. Clusters that name it live on, and fetch anew."""
        request = api.RemoveRecordingRequest(name=name, request_id=arguments.request_id(None))
        await self._connection.call("RemoveRecording", request, api.RemoveReply)

    async def close(self) -> None:
        """Ends the connection. A `with` block does this."""
        await self._connection.close()

    async def __aenter__(self) -> Fleet:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _events(self, after_revision: int | None) -> AsyncIterator[values.Event]:
        if after_revision is None:
            after_revision = await self._connection.latest_revision()
            detail = "no host answered when the stream was asked for. List the clusters afresh"
            missed = api.Event(
                revision=after_revision,
                time_us=time.time_ns() // 1000,
                kind="missed",
                detail=detail,
            )
            yield values.from_message(values.Event, missed)
        async for event in self._connection.events(after_revision):
            yield values.from_message(values.Event, event)

    async def _list(self, request: api.ListRequest) -> Group:
        reply = await self._connection.call("List", request, api.ListReply)
        return self.group(Cluster(self._connection, record) for record in reply.clusters)

    async def _create(
        self,
        first: api.CreateRequest,
        folder: Path | None,
        progress: Callable[[str], object] | None,
        undo: bool,
    ) -> Cluster:
        unreadable: builtins.list[Exception] = []

        def requests() -> Iterator[api.CreateRequest]:
            yield first
            try:
                for chunk in file_chunks.read_folder(folder) if folder else ():
                    yield api.CreateRequest(chunk=chunk)
            except (OSError, errors.InvalidRequest) as error:
                # gRPC cancels the call, and would hide why.
                unreadable.append(error)
                raise

        async def attempt(channel: Channel) -> api.Cluster:
            receipts = self._connection.receipts
            metadata = next(headers) + receipts.to_show(channel.address)
            stream = channel.methods["Create"](requests(), metadata=metadata)
            record = None
            try:
                with runtime.interruptible(stream):
                    async for reply in stream:
                        if reply.HasField("cluster"):
                            record = reply.cluster
                        elif progress:
                            progress(reply.progress)
                trailers = await stream.trailing_metadata()
                self._connection.note_trailers(trailers)
                receipts.note(channel.address, trailers)
            except grpc.RpcError as call:
                receipts.note_failure(channel.address, call)
                raise
            finally:
                stream.cancel()
                if unreadable:
                    raise unreadable[0] from None
            if record is None:
                raise errors.Error(f"the host at {channel.address} ended a create with no cluster")
            return record

        # With no source, a repeat waits for the first request and tells what it made, if anything.
        async def ask_again(channel: Channel, timeout: float) -> builtins.list[api.Cluster]:
            repeat = iter([api.CreateRequest(request_id=first.request_id)])
            stream = channel.methods["Create"](repeat, timeout=timeout)
            return [reply.cluster async for reply in stream if reply.HasField("cluster")]

        try:
            async with self._connection.sending(first.request_id) as first_send:
                headers = attempt_headers(first_send)
                made = await self._connection.retry(
                    attempt, api.Cluster, (), "transfer" if folder else "usual"
                )
                return Cluster(self._connection, made)
        except BaseException as error:
            if undo and calls_for_undo(error):
                await self._connection.undo(ask_again)
            raise
