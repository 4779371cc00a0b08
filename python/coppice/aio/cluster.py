"""Clusters, one at a time and in groups."""

from __future__ import annotations

import os
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Mapping, Sequence, Set
from contextlib import asynccontextmanager, suppress
from numbers import Integral
from pathlib import Path
from typing import Any, TypeVar, overload

from .. import arguments, deadlines, errors, file_chunks, values
from ..arguments import Clock, Command, Data, GuestPath, Machines, Strings, User
from ..cancellations import calls_for_undo
from ..receipts import errors_ignored
from ..upstream import Request
from ..v1 import coppice_pb2 as api
from ..values import Moment, Result
from . import group_calls, host_tools, past, program_calls, runtime, tasks
from .best import Best
from .connection import Channel, Connection, Reply
from .machine import Machine
from .serving import Serving

Self = TypeVar("Self", bound="Clusters")


class Clusters(ABC):
    """What can be done alike to one cluster or to a group. A change happens to all or to none.

    A member that is pruned while a command, an advance or a fault is under way is passed over, and
    the others go on.
    """

    _connection: Connection

    @abstractmethod
    def _members(self) -> Sequence[Cluster]:
        pass

    def _records(self) -> list[api.Cluster]:
        return [member._record for member in self._members()]

    def _chosen(self, machine: str | None) -> str | Sequence[str] | None:
        """The machines that a call is for. A subclass may leave some out of "all"."""
        return machine

    async def exec(
        self,
        cmd: Command,
        machine: str | None = None,
        *,
        timeout: float | None = None,
        stdin: Data | None = None,
        env: Strings | None = None,
        cwd: GuestPath | None = None,
        user: User | None = None,
        max_output: int | None = None,
        deadline: float | None = None,
        request_id: str | None = None,
    ) -> list[Result]:
        """Runs a command at once on every machine, or on each cluster's `machine`.

        The results are in order: the first cluster's machines, then the second's. A machine that
        gives no exit code doesn't spoil the others' results: its own has an `error`. If any is
        still running at the `deadline`, this raises DeadlineExceeded, whose `results` has them all.
        Otherwise this is like `Machine.exec`.
        """
        task = arguments.command(cmd, timeout, env, cwd, user)
        with deadlines.limit(deadline):
            return await self._exec(task, machine, stdin, max_output, request_id)

    async def _exec(
        self,
        task: api.Task | Mapping[str, api.Task],
        machine: str | None,
        stdin: Data | None,
        max_output: int | None,
        request_id: str | None,
    ) -> list[Result]:
        if not isinstance(machine, str | None):
            raise errors.InvalidRequest(
                f"machine must be one name, or None for all, not {machine!r}. "
                "Other options go by keyword, such as timeout=60."
            )
        records = self._records()
        return await tasks.run(
            self._connection, records, self._chosen(machine), task, stdin, max_output, request_id
        )

    async def read(
        self,
        path: GuestPath,
        machine: str | None = None,
        *,
        timeout: float | None = None,
        max_bytes: int | None = None,
        deadline: float | None = None,
    ) -> list[Result]:
        """Reads a small file at once on every machine, or on each cluster's `machine`.

        The results are like those of `exec`, with the file as their output. The guest agent reads
        it without starting a process, so this works on a machine that can start none.
        """
        records = self._records()
        task = arguments.reading(path, timeout)
        chosen = self._chosen(machine)
        with deadlines.limit(deadline):
            return await tasks.run(self._connection, records, chosen, task, max_output=max_bytes)

    async def pause(self) -> None:
        """Stops guest time, so that no pause, however long, trips a timeout inside."""
        await self._update(paused=True)

    async def resume(self) -> None:
        """Undoes `pause`. Raises BudgetExceeded if there is no longer room to run."""
        await self._update(paused=False)

    async def advance(
        self, seconds: float, *, deadline: float | None = None, request_id: str | None = None
    ) -> None:
        """Runs this much guest time as fast as it can. What was paused is paused afterwards.

        After `deadline` wall seconds it stops where it is, and raises DeadlineExceeded.
        """
        records = self._records()
        request = api.AdvanceRequest(
            request_id=arguments.request_id(request_id),
            duration_ns=arguments.ticks("the time to advance", seconds, 10**9, zero_ok=True),
        )
        with deadlines.limit(deadline):
            async with self._connection.cancelling(request.request_id, records):
                await group_calls.give(self._connection, records, request)

    async def partition(
        self, *sides: Machines, one_way: bool = False, request_id: str | None = None
    ) -> None:
        """Loses every frame between the sides, until `heal`. A lone side is parted from the rest.

        Like every fault, this is recorded, is inherited by forks, and takes no guest time. With
        `one_way`, only what a side sends to the sides after it is lost.
        """
        named = [api.Fault.Machines(names=arguments.machines(side)) for side in sides]
        await self._inject(request_id, partition=api.Fault.Partition(sides=named, one_way=one_way))

    async def delay(
        self,
        a: Machines | None = None,
        b: Machines | None = None,
        *,
        seconds: float,
        one_way: bool = False,
        request_id: str | None = None,
    ) -> None:
        """Delays frames between `a` and `b`, each way. By default `b` is all the other machines."""
        delay_ns = arguments.ticks("the delay", seconds, 10**9, zero_ok=True)
        links = arguments.ends(a, b, one_way)
        await self._inject(request_id, delay=api.Fault.Delay(links=links, delay_ns=delay_ns))

    async def drop(
        self,
        a: Machines | None = None,
        b: Machines | None = None,
        *,
        rate: float,
        one_way: bool = False,
        request_id: str | None = None,
    ) -> None:
        """Loses this fraction of the frames between `a` and `b`. Siblings lose the same ones."""
        await self._inject(
            request_id, drop=api.Fault.Drop(links=arguments.ends(a, b, one_way), rate=rate)
        )

    async def heal(
        self,
        a: Machines | None = None,
        b: Machines | None = None,
        *,
        one_way: bool = False,
        request_id: str | None = None,
    ) -> None:
        """Undoes the partitions, delays and losses between `a` and `b`, or else everywhere."""
        await self._inject(request_id, heal=arguments.ends(a, b, one_way))

    def serve(
        self,
        origin: str,
        to: str | Callable[[Request], Any],
        *,
        headers: Mapping[str, str] | None = None,
        patience: float = 60,
        timeout: float = 600,
        repeatable: bool = False,  # src/cli/outside_commands.cc says why it is off.
    ) -> Serving:
        """Within a `with` block, answers the guests' requests to `origin` from this process.

        The environment needs an [outside] table. `to` is a server's address, or a function that
        takes a Request and returns an Answer. No guest time passes while it works. Each cluster
        gets its own answers, as does each fork that is made of one in the block.

        `headers` are for keys. They are added to each request, and their values are masked in each
        answer. A server that is down or busy is asked again for `patience` wall seconds, and one
        answer may take `timeout`.

        Say `repeatable` if the server may get a request twice, as a model may. A request that
        keeps failing, while the server still answers an earlier one, is then the guest's own doing.
        """
        options = headers, patience, timeout, repeatable
        return Serving(self._connection, self._records(), origin, to, *options)

    async def _join(self, servings: Sequence[Serving], resumes: bool, is_own: bool) -> None:
        """For new forks. If they cannot be served, those that nobody else can find are pruned."""
        try:
            for serving in servings:
                await serving._join(self._records())
            if resumes:
                await self.resume()
        except errors.Error:
            if is_own:
                await self.prune()
            raise

    async def jump(
        self,
        *,
        days: float = 0,
        hours: float = 0,
        seconds: float = 0,
        request_id: str | None = None,
    ) -> None:
        """Moves every machine's wall clock forward, now and in later boots. No guest time passes.

        Monotonic clocks do not move, so no `sleep` or timeout ends early.
        """
        jump_ns = arguments.clock_shift_ns(days, hours, seconds)
        if jump_ns < 0:
            raise errors.InvalidRequest("a jump goes forward. To set one clock back, use `skew`")
        await self._inject(request_id, jump_ns=jump_ns)

    async def allow(self, names: Iterable[str]) -> None:
        """Replaces the list of hosts from which the guests may download. Forks inherit it.

        Each is like "example.com", "*.example.com" or "*", or is the word of a set that the
        operator has defined. The environment needs an [outside] table, and hosts fetch only what
        their `--outside` option lets them. After an error some of a group may have the new list,
        so call it again.
        """
        listed = [names] if isinstance(names, str) else list(names)
        if not all(isinstance(name, str) for name in listed):
            raise errors.InvalidRequest(f"the names to allow must be strings, not {listed!r}")

        async def give(record: api.Cluster) -> None:
            request_id = arguments.request_id(None)
            request = api.AllowRequest(request_id=request_id, cluster=record.id, names=listed)
            await self._connection.call("Allow", request, api.AllowReply, [record])

        await runtime.map_at_once(give, self._records())

    async def set_agent_acts(self, acts: bool = True) -> None:
        """Says whether an agent now chooses what the guests download. Forks inherit this.

        While one does, an address that an offline recording lacks is refused, and is no failure.
        Raises InvalidRequest if the hosts cannot fetch all that is allowed. `coppice.rl` and the
        adapters call this themselves. It does nothing without an [outside] table.
        """

        async def give(record: api.Cluster) -> None:
            request_id = arguments.request_id(None)
            request = api.SetAgentActsRequest(request_id=request_id, cluster=record.id, acts=acts)
            await self._connection.call("SetAgentActs", request, api.AllowReply, [record])

        await runtime.map_at_once(give, self._records())

    async def protect(self, *, request_id: str | None = None) -> None:
        """A protected cluster outlives its TTL, and is pruned only by force."""
        await self._update(request_id, is_protected=True)

    async def unprotect(self, *, request_id: str | None = None) -> None:
        """Undoes `protect`. One whose TTL has run out meanwhile is then pruned."""
        await self._update(request_id, is_protected=False)

    async def share(self, *, request_id: str | None = None) -> None:
        """Lets every user get it by its id, and fork it. Such a fork is the forker's."""
        await self._update(request_id, shared=True)

    async def unshare(self, *, request_id: str | None = None) -> None:
        """Undoes `share`. Others keep the forks that they have made."""
        await self._update(request_id, shared=False)

    async def release(self, *, request_id: str | None = None) -> None:
        """Ends a quarantine. It comes back paused, from before the crash, with its past intact."""
        await self._update(request_id, release=True)

    async def label(self, labels: Strings) -> None:
        """Adds or changes labels. An empty value removes one."""
        await self._update(labels=arguments.strings(labels))

    async def expire(self, ttl: float | None) -> None:
        """Sets the wall seconds from now until it is pruned. None means never."""
        await self._update(ttl_us=arguments.ticks("ttl", ttl, 10**6))

    async def prune(
        self,
        force: bool = False,
        recursive: bool = False,
        *,
        missing_ok: bool | None = None,
        request_id: str | None = None,
    ) -> list[str]:
        """Ends it for good, and returns the ids pruned. Descendants live on unless `recursive`.

        Raises Protected if one is protected, unless `force`. A group passes over members that are
        gone already, whereas a cluster raises NotFound; `missing_ok` chooses otherwise.
        """
        request = api.PruneRequest(
            request_id=arguments.request_id(request_id),
            force=force,
            recursive=recursive,
            missing_ok=isinstance(self, Group) if missing_ok is None else missing_ok,
        )
        return list((await self._call("Prune", request, api.PruneReply)).pruned)

    async def prune_unprotected(self) -> None:
        """Prunes it unless it is protected, or those of its members that are not."""
        kept = Group(self._connection, (each for each in self._members() if each.protected))
        await kept._refresh_protected()  # Another handle may have unprotected some.
        rest = Group(self._connection, (each for each in self._members() if not each.protected))
        try:
            await rest.prune()
        except errors.Protected:  # Through another handle, or by a call that was interrupted.
            for member in rest:
                with suppress(errors.Protected):
                    await member.prune(missing_ok=True)

    async def __aenter__(self: Self) -> Self:
        return self

    @runtime.shielded()
    async def __aexit__(self, *_: object) -> None:
        """A `with` block prunes it at the end, or those of its members that are not protected."""
        await self.prune_unprotected()

    async def _digests(self, deadline: float | None) -> list[str]:
        with deadlines.limit(deadline, grace_s=0):
            return await group_calls.digests(self._connection, self._records())

    async def _inject(self, request_id: str | None, **kind: Any) -> None:
        request = api.InjectRequest(
            request_id=arguments.request_id(request_id), fault=api.Fault(**kind)
        )
        await group_calls.give(self._connection, self._records(), request)

    async def _update(self, request_id: str | None = None, **changes: Any) -> None:
        request = api.UpdateRequest(request_id=arguments.request_id(request_id), **changes)
        updated = await group_calls.update(self._connection, self._records(), request)
        records = {record.id: record for record in updated}
        for member in self._members():
            member._record = records.get(member.id, member._record)

    async def _call(self, method: str, request: Any, reply_type: type[Reply]) -> Reply:
        """Makes a call about all members. To some calls, naming none would mean naming all."""
        members = self._members()
        if not members:
            return reply_type()
        request.clusters.extend(member.id for member in members)
        records = [member._record for member in members]
        return await self._connection.call(method, request, reply_type, records)


class Cluster(Clusters):
    """Machines, their private network and their clock: one node of the tree.

    Its properties are as this handle last heard them. `status` asks again.
    """

    def __init__(self, connection: Connection, record: api.Cluster) -> None:
        self._connection = connection
        self._record = record

    @property
    def id(self) -> str:
        """Its name in the fleet, for `Fleet.get` and the command line."""
        return self._record.id

    @property
    def parent_id(self) -> str | None:
        """The cluster that it was forked from, or None for a root."""
        return self._record.parent_id or None

    @property
    def group_id(self) -> str:
        """The same for all the siblings of one fork."""
        return self._record.group_id

    @property
    def generation(self) -> int:
        """How many forks lie between it and its root."""
        return self._record.generation

    @property
    def arch(self) -> str:
        """Of its machines: "amd64" or "riscv64"."""
        return self._record.arch

    @property
    def machine_version(self) -> int:
        """How its machines behave, bit for bit. Its forks and exports keep it, across upgrades."""
        return self._record.machine_version

    @property
    def host(self) -> str:
        """The name of the host that runs it."""
        return self._record.host

    @property
    def clock(self) -> Clock:
        """Whether its time moves always (live), or only while it is given work (stepped)."""
        return "stepped" if self._record.clock == api.CLOCK_STEPPED else "live"

    @property
    def paused(self) -> bool:
        """Whether it waits for `resume`."""
        return self._record.paused

    @property
    def protected(self) -> bool:
        """Whether it outlives its TTL, and is pruned only by force."""
        return self._record.is_protected

    @property
    def user(self) -> str:
        """Whose it is. Empty if it is the administrator's."""
        return self._record.user

    @property
    def shared(self) -> bool:
        """Whether every user may fork it."""
        return self._record.shared

    @property
    def recorded(self) -> bool:
        """Whether it outlives its host. See `fork`."""
        return not self._record.unrecorded

    @property
    def cold(self) -> bool:
        """Whether it was in the object store when it was listed. Any use brings it back."""
        return self._record.cold

    @property
    def quarantined(self) -> str:
        """Why no host will run it, if it kept crashing one's engine. Otherwise empty."""
        return self._record.quarantined

    @property
    def labels(self) -> dict[str, str]:
        """A copy. `label` changes them."""
        return dict(self._record.labels)

    @property
    def machines(self) -> list[Machine]:
        """In order. Each is equal to its name, and `cluster["m0"]` gives one."""
        return [Machine(self._connection, self._record, name) for name in self._record.machines]

    def __getitem__(self, machine: str) -> Machine:
        """Its machine of that name, or its twin of another cluster's machine."""
        if (name := str(machine)) not in self._record.machines:
            known = ", ".join(self._record.machines)
            raise errors.MachineNotFound(
                f"cluster {self.id} has no machine {name!r}. It has {known}."
            )
        return Machine(self._connection, self._record, name)

    def __iter__(self) -> Iterator[Machine]:
        return iter(self.machines)

    async def move(self, host: str) -> None:
        """Moves it to that host while it runs. Its commands and connections only wait a moment.

        Rebalancing then leaves it there. Raises BudgetExceeded if the host has no room.
        """
        request = api.MoveRequest(cluster=self.id, host=host)
        reply = await self._connection.call("Move", request, api.MoveReply, [self._record])
        self._record.CopyFrom(reply.cluster)

    async def fork(
        self,
        n: int = 1,
        paused: bool = False,
        clock: Clock | None = None,
        reseed: bool = False,
        ttl: float | None = None,
        labels: Strings | None = None,
        request_id: str | None = None,
        *,
        at: float | Moment | None = None,
        allow_unchecked: bool = False,
        hosts: Sequence[str] = (),
        history: float | None = None,
        idle: float | None = None,
        recorded: bool = True,
        wait: float = 0,
        deadline: float | None = None,
    ) -> Group:
        """Makes n exact copies, all or none, and returns when they are saved and can run.

        This cluster carries on. Raises BudgetExceeded if they don't fit in memory, and Overloaded
        if they are live and the fleet lacks the CPU to keep them at wall pace.

        Args:
            paused: Holds them at the cut, until `resume`.
            clock: "live" or "stepped". By default, this cluster's.
            reseed: Gives each its own randomness. Otherwise they draw the same random bytes.
            ttl: Wall seconds after which those that are not protected are pruned.
            request_id: A fork with an id that was used before returns the same group.
            at: A point of this cluster's retained past, to be recomputed by replay and copied: a
                Moment, or guest seconds, which mean before any input that entered then.
            allow_unchecked: Forks `at` even if the history after it, by which its replay is
                checked, is damaged or no longer fits. Otherwise that is refused.
            hosts: Shares them evenly among these, in order, instead of wherever there is room.
            history: How many guest seconds of its past each retains. By default, as this one does.
            idle: Stops each one's live clock after this many wall seconds unused. It goes on from
                there at the next use. Forks do not inherit this.
            recorded: With False they cost less, but are not saved. If the host or engine of one is
                lost, it is pruned, and its calls raise ClusterNotFound. It cannot be protected.
                Its own forks are recorded.
            wait: If there is no room, waits its turn for up to this many seconds, first come first
                served, before it is refused. The cut is taken when its turn comes. A stepped group
                then waits for CPU too, and may be Overloaded.
            deadline: Wall seconds after which this raises DeadlineExceeded, and no fork is made.
                If the host itself was frozen or cut off, the group may exist all the same: a
                repeat with the `request_id` returns it, and a `ttl` prunes it.
        """
        if isinstance(n, bool) or not isinstance(n, Integral) or not 0 < n < 2**32:
            raise errors.InvalidRequest(
                f"cannot fork into {n!r} copies: n must be a whole number, 1 or more, and fit"
            )
        servings = self._servings()
        # A live fork could ask before it is served.
        is_held = bool(servings) and not paused and (clock or self.clock) == "live"
        paused = paused or is_held
        request = api.ForkRequest(
            request_id=arguments.request_id(request_id),
            cluster=self.id,
            count=n,
            settings=arguments.settings(clock, paused, ttl, labels, hosts, history, idle, recorded),
            wait_us=arguments.ticks("wait", wait or 0, 10**6, zero_ok=True),
            reseed=reseed,
            allow_unchecked=allow_unchecked,
            replay_to=api.Moment(**vars(at)) if isinstance(at, Moment) else None,
            at_ns=None if isinstance(at, Moment) else arguments.guest_ns("at", at),
        )

        async def ask_again(channel: Channel, timeout: float) -> Any:
            request.wait_us = 0
            return (await channel.methods["Fork"](request, timeout=timeout)).clusters

        try:
            with deadlines.limit(deadline):
                reply = await self._connection.call("Fork", request, api.ForkReply, [self._record])
            group = Group(self._connection, (Cluster(self._connection, r) for r in reply.clusters))
            group.cut = values.Cut(
                Moment(reply.cut.instant_ns, reply.cut.input_count),
                reply.frames_in_flight,
                reply.parent_pause_us / 1e6,
                reply.waited_us / 1e6,
            )
            if servings:
                await group._join(servings, resumes=is_held, is_own=not request_id)
            return group
        except BaseException as error:
            if not request_id and calls_for_undo(error):
                await self._connection.undo(ask_again)
            raise

    async def preload(self, n: int) -> None:
        """Says that `fork(n)` is coming, so that the hosts which would get the copies fetch it now.

        This returns at once, and the fetching takes about a second. Nothing is sent while this
        cluster's clock runs, or if all n would stay on its host. A host preloads its latest four.
        """
        count = arguments.whole("n", n, 1, 2**32 - 1)
        request = api.PreloadRequest(cluster=self.id, count=count)
        await self._connection.call("Preload", request, api.PreloadReply, [self._record])

    async def status(self, *, deadline: float | None = None) -> values.Status:
        """Asks how it is doing, and brings its properties up to date."""
        request = api.InspectRequest(cluster=self.id)
        with deadlines.limit(deadline, grace_s=0):
            reply = await self._connection.call(
                "Inspect", request, api.InspectReply, [self._record]
            )
        self._record = reply.cluster
        return values.Status(
            values.from_message(Moment, reply.moment),
            {machine.name: machine.clock_ns for machine in reply.machines},
            {machine.name: machine.state for machine in reply.machines},
            values.from_message(values.Activity, reply.activity),
            reply.outside_failed,
        )

    async def clock_ns(self) -> dict[str, int]:
        """Each machine's guest time. It never goes back, even if the host crashes."""
        return (await self.status()).clock_ns

    async def links(self) -> list[values.Link]:
        """The faults and the counts of frames on the link from each machine to each other."""
        request = api.LinksRequest(cluster=self.id)
        reply = await self._connection.call("Links", request, api.LinksReply, [self._record])
        return [values.from_message(values.Link, link) for link in reply.links]

    async def requests(self) -> list[values.Exchange]:
        """The latest 4,096 requests that its guests have sent outside. A fork begins with none."""
        request = api.RequestsRequest(cluster=self.id)
        reply = await self._connection.call("Requests", request, api.RequestsReply, [self._record])
        return [values.from_message(values.Exchange, exchange) for exchange in reply.exchanges]

    async def faults(self) -> list[values.Link]:
        """The links that are partitioned, delayed or lossy. `status` tells of crashed machines."""
        return [link for link in await self.links() if link.partitioned or link.delay or link.loss]

    async def digest(self, *, deadline: float | None = None) -> str:
        """A hash of all that `export` would write."""
        return (await self._digests(deadline))[0]

    async def diff(self, other: Cluster, files: bool = False) -> values.Diff:
        """Where the two clusters' exports would differ, and why. Empty if they are identical.

        With `files` it also names the guests' files that differ, which takes some seconds.
        """
        if not isinstance(other, Cluster):
            raise errors.InvalidRequest(f"{other!r} is not a cluster. `fleet.get` gives an id's.")
        return await past.diff(self._connection, self._record, other._record, files)

    @asynccontextmanager
    async def kubeconfig(
        self,
        machine: str | None = None,
        *,
        host_date: bool = False,  # src/cli/host_tool_commands.cc says why it is off.
        max_lag: float | None = host_tools.DEFAULT_MAX_LAG_S,
    ) -> AsyncIterator[str]:
        """Gives the path of a kubeconfig, with which this machine's tools drive this cluster.

        Within the block, guest time passes as wall time does, even if the clock is stepped. If the
        cluster falls behind, each request waits until the guests have had the time that the tool
        has slept. Leaving the block raises any failure of the fleet that a tool may have met.

        Args:
            machine: One on which kubectl works. By default, the first.
            host_date: First moves the guests' wall clocks to this machine's date, for good.
            max_lag: If a request finds the cluster more seconds behind than this, leaving the
                block raises Overloaded. None allows any lag.
        """
        chosen = self[machine] if machine else self.machines[0]
        async with host_tools.kubeconfig(self, chosen, host_date, max_lag) as path:
            yield path

    @asynccontextmanager
    async def docker_host(
        self,
        machine: str | None = None,
        *,
        host_date: bool = False,  # src/cli/host_tool_commands.cc says why it is off.
        max_lag: float | None = host_tools.DEFAULT_MAX_LAG_S,
    ) -> AsyncIterator[str]:
        """Gives a value for DOCKER_HOST that leads to a machine's Docker. See `kubeconfig`."""
        chosen = self[machine] if machine else self.machines[0]
        async with host_tools.docker_host(self, chosen, host_date, max_lag) as address:
            yield address

    async def history(self) -> values.History:
        """The inputs that led to it, its ancestors' included, as far back as they are kept."""
        return await past.history(self._connection, self._record)

    async def capture(
        self,
        path: str | os.PathLike[str],
        machine: str | None = None,
        *,
        start: float | Moment | None = None,
        end: float | Moment | None = None,
        last: float | None = None,
    ) -> int:
        """Writes its past network traffic as a pcap file, by replay. Returns how many frames.

        Args:
            machine: Only what this one sent and received. Otherwise every frame as it was sent.
            start: In guest seconds. By default, as early as it retains.
            end: By default, now.
            last: In place of `start`: this many guest seconds before the end.
        """
        if start is not None and last is not None:
            raise errors.InvalidRequest("a capture takes `start` or `last`, but not both")
        request = api.CaptureRequest(
            cluster=self.id,
            machine=str(machine or ""),
            from_ns=arguments.guest_ns("start", start),
            to_ns=arguments.guest_ns("end", end),
            last_ns=arguments.guest_ns("last", last),
        )
        return await past.capture(self._connection, self._record, request, Path(path))

    async def export(self, dir: str | os.PathLike[str], *, deadline: float | None = None) -> Path:
        """Writes its whole state at one instant as plain files, in a new or empty folder.

        They are on the disk when this returns. After `deadline` wall seconds it raises
        DeadlineExceeded, and has written nothing.
        """

        async def attempt(channel: Channel) -> Path:
            await self._connection.deliver_pending(channel, [self._record])
            request = api.ExportRequest(cluster=self.id, resume_at=writer.last)
            stream = channel.methods["Export"](request, timeout=deadlines.timeout_s())
            try:
                async for chunk in stream:
                    writer.write(chunk)
            finally:
                stream.cancel()
            await runtime.off_loop(writer.finish)
            return Path(dir)

        with deadlines.limit(deadline, grace_s=0), file_chunks.FolderWriter(Path(dir)) as writer:
            return await self._connection.retry(attempt, Path, [self._record])

    async def save(self, file: str | os.PathLike[str]) -> Path:
        """Writes its state at one instant, and its labels, as one compact file for `Fleet.load`.

        The file is whole and on the disk when this returns. This needs the `coppice` program.
        """
        await self.status()  # As any call does, this ends the work that was given up.
        await program_calls.call_fleet(self._connection, "save", "--", self.id, os.fspath(file))
        return Path(file)

    def _members(self) -> Sequence[Cluster]:
        return (self,)

    def _servings(self) -> list[Serving]:
        """The blocks that serve it, which its forks join."""
        return [each for each in self._connection.servings if self.id in each._served]

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Cluster) and self.id == other.id

    def __hash__(self) -> int:
        return hash(self.id)

    def __repr__(self) -> str:
        return f"<Cluster {self.id} on {self.host}>"


class Group(Clusters, Sequence[Cluster]):
    """A list of clusters, such as the siblings of one fork. A slice of it is a group too."""

    cut: values.Cut
    """Where they began. Only the group that `fork` returns has this."""

    def __init__(self, connection: Connection, clusters: Iterable[Cluster]) -> None:
        self._connection = connection
        self._clusters = list(clusters)

    async def exec_each(
        self,
        cmds: Iterable[Command],
        machine: str | None = None,
        *,
        timeout: float | None = None,
        stdin: Data | None = None,
        env: Strings | None = None,
        cwd: GuestPath | None = None,
        user: User | None = None,
        max_output: int | None = None,
        deadline: float | None = None,
        request_id: str | None = None,
    ) -> list[Result]:
        """Runs the first command in the first cluster, the second in the second, and so on.

        Otherwise this is like `exec`, and it too takes one request to each host.
        """
        if isinstance(cmds, str | bytes | Mapping | Set) or not isinstance(cmds, Iterable):
            raise errors.InvalidRequest(
                f"give a list of one command for each cluster, not {cmds!r}"
            )
        each = [arguments.command(cmd, timeout, env, cwd, user) for cmd in cmds]
        if len(each) != len(self):
            raise errors.InvalidRequest(f"there are {len(each)} commands for {len(self)} clusters")
        by_id = {cluster.id: task for cluster, task in zip(self, each)}
        if len(by_id) != len(self):
            raise errors.InvalidRequest("a cluster is in the group twice, and can take one command")
        with deadlines.limit(deadline):
            return await self._exec(by_id, machine, stdin, max_output, request_id)

    async def keep(self, winners: Cluster | Iterable[Cluster]) -> Group:
        """Protects these and returns them, and prunes the rest. It does both or neither."""
        if isinstance(winners, int):
            raise errors.InvalidRequest(f"keep takes the winners, such as group[:{winners}]")
        kept = Group(self._connection, [winners] if isinstance(winners, Cluster) else winners)
        if strangers := set(kept) - set(self):
            raise errors.InvalidRequest(f"cannot keep {strangers}: not clusters of this group")
        rest = Group(self._connection, set(self) - set(kept))
        if not rest:
            await kept.protect()
            return kept
        request = api.PruneRequest(
            request_id=arguments.request_id(), missing_ok=True, protect=[each.id for each in kept]
        )
        try:
            await self._connection.offer_cancellations([each._record for each in kept])
            await rest._call("Prune", request, api.PruneReply)
        except BaseException as error:
            if errors.is_interruption(error):  # A `with` block would prune the winners.
                await kept._protect_briefly()
            raise
        for winner in kept:
            winner._record.is_protected = True
        return kept

    @runtime.shielded()
    async def _protect_briefly(self) -> None:
        with deadlines.replaced(deadlines.for_clean_up()), errors_ignored():
            await self.protect()

    async def _refresh_protected(self) -> None:
        """Asks the fleet. A member that is gone stays as it was."""
        try:
            reply = await self._call("List", api.ListRequest(), api.ListReply)
        except errors.NotFound:
            if half := len(self) // 2:
                await self[:half]._refresh_protected()
                await self[half:]._refresh_protected()
            return
        for member, record in zip(self, reply.clusters):
            member._record.is_protected = record.is_protected

    def best(self, k: int, *, protect: bool = True) -> Best:
        """Keeps the k best, and prunes each of the others as soon as k have beaten it.

        In `with group.best(2) as best:`, call `best.offer(cluster, score)` as each rollout ends.
        Afterwards `best.winners` alone are left, and are protected unless `protect` is false.
        """
        if not isinstance(k, Integral) or k < 0:
            raise errors.InvalidRequest(f"cannot keep the best {k!r}: give a count, 0 or more")
        return Best(self, k, protect)

    async def digests(self, *, deadline: float | None = None) -> list[str]:
        """Each member's `digest`, in order."""
        return await self._digests(deadline)

    def _members(self) -> Sequence[Cluster]:
        return self._clusters

    @overload
    def __getitem__(self, index: int) -> Cluster:
        ...

    @overload
    def __getitem__(self, index: slice) -> Group:
        ...

    def __getitem__(self, index: int | slice) -> Cluster | Group:
        if isinstance(index, slice):
            return Group(self._connection, self._clusters[index])
        return self._clusters[index]

    def __iter__(self) -> Iterator[Cluster]:
        return iter(self._clusters)

    def __len__(self) -> int:
        return len(self._clusters)

    def __add__(self, others: Iterable[Cluster]) -> Group:
        return Group(self._connection, [*self, *others])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Sequence) and self._clusters == list(other)

    def __repr__(self) -> str:
        return f"<Group {' '.join(cluster.id for cluster in self)}>"
