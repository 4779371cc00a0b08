"""One exception for each reason that the API gives for an error."""

from collections.abc import Sequence
from errno import ENOENT
from typing import TYPE_CHECKING

import grpc

from .v1 import coppice_pb2 as api

if TYPE_CHECKING:
    from .values import Result


class Error(Exception):
    """The base of all of Coppice's errors. A refused request has changed nothing."""


class InvalidRequest(Error, ValueError):
    """An argument makes no sense."""


class NotFound(Error, LookupError):
    """Something that the call names does not exist. A subclass says what, if there is one."""


class ClusterNotFound(NotFound):
    """A NotFound: there is no such cluster, or it was pruned or has expired."""


class MachineNotFound(NotFound):
    """A NotFound: the cluster has no machine of that name."""


class ProcessNotFound(NotFound):
    """A NotFound: the machine has no such Process."""


class FileNotFound(NotFound):
    """A NotFound: the machine has no such file or Unix socket. Its `errno` is ENOENT."""

    errno: int = ENOENT


class BudgetExceeded(Error):
    """The new clusters don't all fit in the fleet's memory or on its disks, so none was made."""


class Overloaded(Error):
    """The fleet could hold the new clusters, but could not keep them and its others at wall pace.

    Or its disks could, but not beside what its others have still to write.
    Nothing has changed. Try again later, or pass `wait` to `fork`.
    """

    retry_after: float = 1.0
    """An estimate of the seconds until there will be room."""


class QuotaExceeded(Error):
    """The clusters would take their user past a quota, so none was made or resumed."""


class PermissionDenied(Error):
    """The cluster is another user's, the call is the administrator's, or the user was revoked."""


class DiskFull(Error):
    """A host has no room to record the request."""


class Protected(Error):
    """The cluster is pruned only by force."""


class Paused(Error):
    """The cluster must be resumed first. From `advance`: a pause ended it, and this says where."""


class Quarantined(Error):
    """The cluster kept crashing its host's engine. Prune it, or release it."""


class MachineDown(Error):
    """The machine panicked, powered off or rebooted."""


class AgentDown(Error):
    """The machine is on, and its agent does not answer. `reboot` brings it back."""


class BadEnvironment(Error):
    """The environment's file is broken, or its set-up failed."""


class OutputLimit(Error):
    """The command wrote more than its limit and was killed, or a download would fill the disk."""


class TaskFailed(Error):
    """The guest refused, such as a write to its full disk. `errno` is Linux's reason, or None."""

    errno: int | None = None


class Cancelled(TaskFailed):
    """Its client ended the work, or its host did once the client had gone. No guest did."""


class ResultLost(Error):
    """The request ran once, or may have, and no result is kept. A new id would run it again."""


class DeadlineExceeded(Error, TimeoutError):
    """The call's `deadline` passed, and its work is ended. What the work had done stays done.

    After an `exec`, `results` has each machine's result or output so far, if the hosts gave them.
    """

    results: Sequence["Result"] = ()


class DataLoss(Error):
    """Stored state is damaged beyond repair, or a replay differed from the first run."""

    _is_told_once = False


class _ResultLostWithWrites(ResultLost, DataLoss):
    """A retry has met a fleet that lacks confirmed writes. An earlier attempt may have run."""


class Unavailable(Error, ConnectionError):
    """No host answered in time.

    The request may have happened or not. Sent again with the same `request_id`, it happens once.
    Another connection has ten minutes in which to do that.
    """


class OutsideUnavailable(Error):
    """A server outside has failed a guest. What the guest did next is no fault of its own."""

    clusters: Sequence[str] = ()
    """From a `serve` block: the ids of the clusters that it has failed."""


_TRAILER = "coppice-error-bin"
_REFUSED_RECEIPT = "coppice-refused-receipt"
_BY_REASON: dict[int, type[Error]] = {
    api.Error.INVALID_REQUEST: InvalidRequest,
    api.Error.NOT_FOUND: NotFound,
    api.Error.BUDGET_EXCEEDED: BudgetExceeded,
    api.Error.OVERLOADED: Overloaded,
    api.Error.QUOTA_EXCEEDED: QuotaExceeded,
    api.Error.PERMISSION_DENIED: PermissionDenied,
    api.Error.DISK_FULL: DiskFull,
    api.Error.PROTECTED: Protected,
    api.Error.PAUSED: Paused,
    api.Error.QUARANTINED: Quarantined,
    api.Error.MACHINE_DOWN: MachineDown,
    api.Error.AGENT_DOWN: AgentDown,
    api.Error.BAD_ENVIRONMENT: BadEnvironment,
    api.Error.OUTPUT_LIMIT: OutputLimit,
    api.Error.OUTSIDE_UNAVAILABLE: OutsideUnavailable,
    api.Error.TASK_FAILED: TaskFailed,
    api.Error.CANCELLED: Cancelled,
    api.Error.RESULT_LOST: ResultLost,
    api.Error.DEADLINE_EXCEEDED: DeadlineExceeded,
    api.Error.DATA_LOSS: DataLoss,
    api.Error.FLEET_UNAVAILABLE: Unavailable,
}
_BY_MISSING: dict[int, type[Error]] = {
    api.Error.CLUSTER: ClusterNotFound,
    api.Error.MACHINE: MachineNotFound,
    api.Error.TASK: ProcessNotFound,
    api.Error.GUEST_FILE: FileNotFound,
}


def from_message(error: api.Error) -> Error:
    kind = _BY_MISSING.get(error.missing, _BY_REASON.get(error.reason, Error))
    exception = kind(error.message)
    if isinstance(exception, TaskFailed) and error.error_number:
        exception.errno = error.error_number
    if isinstance(exception, Overloaded) and error.retry_after_us:
        exception.retry_after = error.retry_after_us / 1e6
    return exception


def is_interruption(error: BaseException) -> bool:
    """Whether it ended a call from outside, as a cancellation or any signal's handler may."""
    return not isinstance(error, Error | GeneratorExit)


def is_told_once(error: BaseException) -> bool:
    """Whether it is the news that the fleet lacks writes, which asking again would lose."""
    return isinstance(error, DataLoss) and error._is_told_once


def is_guests_doing(error: BaseException) -> bool:
    """Whether a guest's root can bring it about, as opposed to a failure of the fleet."""
    return type(error) in (AgentDown, FileNotFound, MachineDown, OutputLimit, TaskFailed)


def _answer(call: grpc.RpcError) -> api.Error | None:
    for key, value in call.trailing_metadata() or ():
        if key == _TRAILER:
            return api.Error.FromString(value)
    return None


def is_answer(call: grpc.RpcError) -> bool:
    """Whether the error is a host's, and not the connection's."""
    return _answer(call) is not None


def was_interrupted(call: grpc.RpcError) -> bool:
    """Whether a host says that the request was being served until it failed."""
    answer = _answer(call)
    return answer is not None and answer.interrupted


def is_owner_out_of_reach(call: grpc.RpcError) -> bool:
    """Whether a host says that it cannot reach an owner which is up."""
    answer = _answer(call)
    return answer is not None and answer.owner_out_of_reach


def not_run_by_revision(call: grpc.RpcError) -> int:
    """Not zero if a host says that the request is only waiting, and had not run by then."""
    answer = _answer(call)
    return answer.not_run_by_revision if answer is not None else 0


def from_call(call: grpc.RpcError) -> Error:
    if (answer := _answer(call)) is not None:
        for key, value in call.trailing_metadata():
            if key == _REFUSED_RECEIPT:
                loss = (_ResultLostWithWrites if value == "repeat" else DataLoss)(answer.message)
                loss._is_told_once = True
                return loss
        return from_message(answer)
    # With no trailer, the error is gRPC's own. A host that shuts down cancels its calls.
    if call.code() in (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.CANCELLED):
        return Unavailable(call.details())
    return Error(f"{call.code().name}: {call.details()}")
