"""What calls return, apart from handles. These are plain values, and talk to no host."""

from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import Any, NamedTuple, TypeVar

from google.protobuf.message import Message

from . import errors

Value = TypeVar("Value")


@dataclass(frozen=True, slots=True)
class Result:
    """How a command ended, and what it wrote."""

    cluster_id: str
    machine: str
    exit_code: int
    """128 + N if signal N killed it, 127 if there is no such program, 126 if it cannot start."""
    timed_out: bool
    stdout_bytes: bytes
    stderr_bytes: bytes
    ended_ns: int | None = None
    """The cluster's clock when it ended, for a command run by `exec`."""
    error: errors.Error | None = None
    """Why it has no exit code (shown as -1), in the results of several machines."""

    @property
    def stdout(self) -> str:
        """Decoded as UTF-8, with U+FFFD for what is not."""
        return self.stdout_bytes.decode(errors="replace")

    @property
    def stderr(self) -> str:
        """Decoded likewise."""
        return self.stderr_bytes.decode(errors="replace")

    @property
    def ok(self) -> bool:
        """Whether it exited with 0."""
        return self.exit_code == 0

    def __bool__(self) -> bool:
        """The same as `ok`, so `and`, `or` and `all` can join results."""
        return self.ok

    def check(self) -> "Result":
        """Returns itself if the command succeeded, and else raises an error with its output."""
        if self.error:
            raise self.error
        if not self.ok:
            end = "timed out" if self.timed_out else f"exited with {self.exit_code}"
            output = (self.stdout + self.stderr)[-2000:]
            raise errors.TaskFailed(
                f"a command on {self.cluster_id}/{self.machine} {end}: {output}"
            )
        return self


class Output(NamedTuple):
    """The next piece of what a process wrote."""

    stdout: bytes
    stderr: bytes


@dataclass(frozen=True, order=True)
class Moment:
    """A point in a cluster's history: its clock, and how many inputs it had taken."""

    instant_ns: int
    input_count: int

    @property
    def seconds(self) -> float:
        """The instant, in guest seconds."""
        return self.instant_ns / 1e9


@dataclass(frozen=True)
class Cut:
    """The point in its parent's history at which a group was forked."""

    moment: Moment
    frames_in_flight: int
    """Network frames that were sent but not yet delivered. Every copy gets each of them once."""
    parent_pause: float
    """The wall seconds for which the parent was held up: to bring its members level, and to cut."""
    waited: float = 0
    """The wall seconds for which the fork waited its turn for room."""


@dataclass(frozen=True)
class Account:
    """What a cluster costs its host. Totals count from when that host last started it."""

    cpu_seconds: float
    cores: float
    """Lately: what a live cluster needs for wall pace, or what a stepped one has used."""
    background_cores: float
    """What it needs between commands, and so what a fork of it is expected to."""
    resident_bytes: int
    """What it has allocated and not freed. A page stays its own, even once forks share it."""
    compressed_bytes: int
    """The part of those that is kept compressed, while it rests."""
    spilled_bytes: int
    """Those of its pages that are now only on disk."""
    received_bytes: int
    """The inputs that clients have given it."""
    sent_bytes: int
    """Its outputs for clients."""
    disk_bytes: int
    """About what its checkpoints, spilled pages and large inputs hold in its host's store."""
    disk_written_bytes: int
    """All that has been written there for it."""
    disk_bytes_per_second: float
    """How fast that has lately been."""
    peer_sent_bytes: int
    """Copies of its cuts and inputs, to other hosts."""
    peer_fetched_bytes: int
    """Its share of the inherited pages that its host fetched from others."""


@dataclass(frozen=True)
class Activity:
    """How a cluster is doing now."""

    cluster: str
    pace: float
    """Guest seconds per wall second, lately."""
    stalled: str
    """Why it is waiting. Empty if it is not."""
    recovering: bool
    private_bytes: int
    """About what pruning it would free."""
    touched_bytes: int
    """About what it would hold if it shared nothing."""
    replay_seconds: float
    """The CPU time that recovering it would take."""
    quarantined: bool
    in_use: bool
    """Whether it was used lately. Those in use go strictly first when the CPU is short."""
    idle: bool
    """Whether `idle=` has stopped its clock."""
    account: Account


@dataclass(frozen=True)
class Status:
    """Where a cluster has got to, and how its machines are."""

    moment: Moment
    clock_ns: dict[str, int]
    states: dict[str, str]
    """Each machine's: "running", "powered off" or "panicked"."""
    activity: Activity
    outside_failed: bool = False
    """Whether a server has failed a guest, here or in an ancestor, since `set_agent_acts`."""

    def _check_outside(self) -> None:
        if self.outside_failed:
            raise errors.OutsideUnavailable(
                "a server outside has failed a guest since the agent began, so there is no reward. "
                "`requests()` of the cluster that asked says which"
            )


@dataclass(frozen=True)
class Link:
    """The way from one machine to another."""

    source: str
    target: str
    partitioned: bool
    delay_ns: int
    loss: float
    sent: int
    """Frames, since power-on. It is always delivered + in_flight + dropped."""
    delivered: int
    in_flight: int
    dropped: int

    @property
    def delay(self) -> float:
        """In seconds."""
        return self.delay_ns / 1e9


@dataclass(frozen=True)
class Exchange:
    """A guest's request to the outside, and what became of it."""

    number: int
    instant_ns: int
    """The guest time at which the clock waited for it."""
    method: str
    url: str
    """Its first KiB."""
    request_bytes: int
    answer_bytes: int
    status: int
    outcome: str
    """One of served, fetched, recorded, refused, failed and waiting."""
    reason: str
    """Why it was refused, or has failed."""
    waited_us: int

    @property
    def waited(self) -> float:
        """The wall seconds for which the cluster waited for it."""
        return self.waited_us / 1e6


@dataclass(frozen=True)
class Recording:
    """The fleet's answers to some clusters' downloads."""

    name: str
    answer_count: int
    body_bytes: int


@dataclass(frozen=True)
class Difference:
    """Where one file of two clusters' exports would differ."""

    path: str
    differing_bytes: int
    """Memory and disks are compared by whole pages."""
    first_offset: int


@dataclass(frozen=True)
class Input:
    """One thing that entered a cluster."""

    moment: Moment
    """Just before it entered, so `fork(at=moment)` gives copies that have not had it."""
    cluster_id: str
    """The one that was given it, which may be an ancestor."""
    machine: str | None
    kind: str
    """Such as "exec", "write", "advance", "partition" or "crash"."""
    detail: str

    def __str__(self) -> str:
        words = f"{self.moment.seconds:.9f}", self.machine, self.kind, self.detail
        return " ".join(filter(None, words))


class History(list[Input]):
    """A cluster's inputs, oldest first, with none left out in between."""

    forgotten: int
    """How many earlier ones are no longer kept."""
    earliest: Moment
    """`fork(at=)` and `capture` reach back to here."""
    now: Moment
    _is_last_unfinished: bool  # The last input started a command or a transfer that has not ended.


class Diff(list[Difference]):
    """The files of two clusters' exports that differ, and how they came to."""

    ancestor: str | None
    """The id of the last cluster whose history both share."""
    parted: Moment | None
    """The last point that they share, if there is one."""
    first_inputs: tuple[Input | None, Input | None]
    """For each, the first input that the other did not have at the same instant."""
    files: dict[str, str]
    """If asked for: whether a file such as "m0:/etc/hosts" was "added", "removed" or "changed"."""
    caveats: list[str]
    """What could not be compared, and why."""


@dataclass(frozen=True)
class Host:
    """One member of the fleet, and how full it is."""

    name: str
    address: str
    serving: bool
    pid: int
    engine_pid: int
    dir: str
    budget_bytes: int
    used_bytes: int
    reserved_bytes: int
    store_bytes: int
    cluster_count: int
    counters: dict[str, int]
    drained: bool
    pressure: float
    """The fullest of its CPUs, memory and disk, as placement sees it. Above 1 it is overloaded."""
    machine_versions: list[int]
    """Those that it can run."""
    rack: str
    """Empty unless it has named one."""
    amd64_signature: str
    """An amd64 cluster and its forks stay on hosts with the same one. Empty if it runs none."""
    amd64_refusal: str
    """Why it runs none."""
    ephemeral: bool
    """Whether it may vanish, and so holds no counted copy."""
    sickness: str
    """Empty if it is well. Else `restarts`, `pauses`, `stolen_cpu`, `link` or `disk`."""


@dataclass(frozen=True)
class Event:
    """A change to the tree."""

    revision: int
    time_us: int
    kind: str
    clusters: list[str]
    host: str
    detail: str


@dataclass(frozen=True)
class Environment:
    """A booted environment that the fleet keeps, so that a create of it is quick."""

    name: str
    machines: list[str]
    machine_version: int
    cluster_count: int
    """How many clusters come from any environment of this name."""
    arch: str
    version: str = ""
    """Stands for all that went into it. `create` takes NAME@VERSION."""
    bundled: bool = False
    """Whether its name is that of a bundled environment."""


@dataclass(frozen=True)
class Check:
    """The outcome of recounting every reference and verifying every stored hash."""

    problems: list[str]
    repaired: list[str]
    counters: dict[str, int]


def from_message(kind: type[Value], message: Message) -> Value:
    """Fills a dataclass from the message's fields of the same names."""

    def plain(value: Any, declared: Any) -> Any:
        if isinstance(value, (str, int, float)):
            return value
        if isinstance(value, Message):
            return from_message(declared, value)
        return dict(value) if isinstance(value, Mapping) else list(value)

    return kind(**{f.name: plain(getattr(message, f.name), f.type) for f in fields(kind)})
