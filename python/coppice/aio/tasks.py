"""Runs a task to its end on each of many machines, in one request per host."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

from .. import arguments, deadlines, errors
from ..v1 import coppice_pb2 as api
from ..values import Result
from . import shares
from .connection import Connection
from .shares import Share


def to_result(
    target: api.Target, end: api.TaskEnd, stdout: bytes, stderr: bytes, ended_ns: int | None = None
) -> Result:
    error = errors.from_message(end.error) if end.HasField("error") else None
    exit_code = -1 if error else end.exit_code
    return Result(
        target.cluster, target.machine, exit_code, end.timed_out, stdout, stderr, ended_ns, error
    )


async def run(
    connection: Connection,
    clusters: Sequence[api.Cluster],
    machine: str | Sequence[str] | None,
    task: api.Task | Mapping[str, api.Task],
    stdin: arguments.Data | None = None,
    max_output: int | None = None,
    request_id: str | None = None,
) -> list[Result]:
    """Gives the results in the clusters' order, for the named machines of each or for all.

    A mapping has a task for each cluster's id.
    """
    if machine == "":  # To the API that would mean all.
        raise errors.InvalidRequest("the machine's name is empty. Give a name, or None for all.")
    template = api.ExecRequest(
        request_id=arguments.request_id(request_id),
        task=task if isinstance(task, api.Task) else None,
        cluster_tasks=None if isinstance(task, api.Task) else task,
        stdin=b"" if stdin is None else arguments.to_bytes(stdin),
        max_output_bytes=arguments.byte_limit(max_output),
    )
    async with connection.cancelling(template.request_id, clusters) as first_send:
        results = await _run_on_hosts(connection, clusters, machine, template)
        first_send.has_lost_result |= any(
            isinstance(each.error, errors.ResultLost) for each in results
        )
    if template.task.HasField("read_file"):  # Its code is the file's mode.
        results = [
            each if each.error or each.timed_out else replace(each, exit_code=0) for each in results
        ]
    late = [each for each in results if isinstance(each.error, errors.DeadlineExceeded)]
    if not late:
        return results
    first = f"{late[0].cluster_id}/{late[0].machine}"
    error = errors.DeadlineExceeded(
        f"{first}: {late[0].error}"
        if len(results) == 1
        else f"{len(late)} of {len(results)} machines had not finished. {first}: {late[0].error}"
    )
    error.results = results
    raise error


async def _collect(
    connection: Connection, clusters: Sequence[api.Cluster], result: api.ExecReply.Result
) -> Result:
    """Fetches the output that the reply had no room for, if there is any.

    A reply may come at the deadline, with the results of tasks that ended long before. So this goes
    on through the grace, and a failure then is this result's alone.
    """
    if not result.receive_task_id:
        return to_result(result.target, result.end, result.stdout, result.stderr, result.ended_ns)
    about = [each for each in clusters if each.id == result.target.cluster]
    request = api.ReceiveRequest(target=result.target, task_id=result.receive_task_id)
    pages: list[api.ReceiveReply] = []
    deadline = deadlines.current()
    while not pages or not pages[-1].HasField("end"):
        try:
            with deadlines.replaced(deadline and deadline.through_grace()):
                pages.append(await connection.call("Receive", request, api.ReceiveReply, about))
        except errors.Unavailable:
            raise
        except errors.Error as error:  # The task has run, so this is no refusal of the request.
            target = result.target
            return Result(
                target.cluster, target.machine, -1, False, b"", b"", result.ended_ns, error
            )
        request.stdout_offset += len(pages[-1].stdout)
        request.stderr_offset += len(pages[-1].stderr)
    stdout = b"".join(page.stdout for page in pages)
    stderr = b"".join(page.stderr for page in pages)
    return to_result(result.target, pages[-1].end, stdout, stderr, result.ended_ns)


async def _run_on_hosts(
    connection: Connection,
    clusters: Sequence[api.Cluster],
    machine: str | Sequence[str] | None,
    template: api.ExecRequest,
) -> list[Result]:
    named = arguments.machines(machine)
    machines = {each.id: list(each.machines) for each in clusters}

    # Each host is shown the others' targets, so that what refuses one part refuses them all.
    async def ask(share: Share, begun: bool) -> list[Result]:
        request = api.ExecRequest(begun=begun)
        own = set(map(id, share))
        for cluster in clusters:
            targets = request.targets if id(cluster) in own else request.alongside
            for name in named or [""]:
                targets.add(cluster=cluster.id, machine=name)
        request.MergeFrom(template)
        try:
            reply = await connection.call("Exec", request, api.ExecReply, share)
        except errors.DeadlineExceeded as error:
            if request.alongside:
                await connection.cancel(template.request_id, share, error)
            raise
        results = []
        for each in reply.results:
            result = await _collect(connection, share, each)
            if result.machine:
                results.append(result)
            else:  # A host may no longer know the machines of a cluster that is gone.
                results += [replace(result, machine=name) for name in machines[result.cluster_id]]
        return results

    answers = await shares.begin_in_all_or_none(shares.by_owner(clusters), ask)
    # By a record's identity, since a group may have two handles on one cluster.
    results: dict[int, Iterator[Result]] = {}
    for share, answer in answers:
        if isinstance(answer, errors.Error):
            if len(answers) == 1:
                raise answer
            answer = [
                Result(cluster.id, name, -1, False, b"", b"", None, answer)
                for cluster in share
                for name in named or cluster.machines
            ]
        results |= dict.fromkeys(map(id, share), iter(answer))
    return [next(results[id(each)]) for each in clusters for _ in named or machines[each.id]]
