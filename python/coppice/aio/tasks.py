"""Runs a task to its end on each of many machines, in one request per host."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from .. import arguments, deadlines, errors
from ..v1 import coppice_pb2 as api
from ..values import Result
from . import runtime
from .connection import Connection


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
    async with connection.cancelling(template.request_id, clusters):
        results = await _run_on_hosts(connection, clusters, machine, template)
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
    by_host: dict[str, list[api.Cluster]] = {}
    for cluster in clusters:
        by_host.setdefault(cluster.host, []).append(cluster)
    named = arguments.machines(machine)
    targets = [
        (each.host, api.Target(cluster=each.id, machine=name))
        for each in clusters
        for name in named or [""]
    ]

    machines = {each.id: list(each.machines) for each in clusters}

    # Each host is shown the others' targets, so that what refuses one part refuses them all.
    async def ask(host: str, begun: bool = False) -> list[Result]:
        request = api.ExecRequest(
            targets=[target for owner, target in targets if owner == host],
            alongside=[target for owner, target in targets if owner != host],
            begun=begun,
        )
        request.MergeFrom(template)
        reply = await connection.call("Exec", request, api.ExecReply, by_host[host])
        results = [await _collect(connection, by_host[host], each) for each in reply.results]
        # A host may no longer know the machines of a cluster that is gone.
        return [
            replace(each, machine=name)
            for each in results
            for name in ([each.machine] if each.machine else machines[each.cluster_id])
        ]

    if len(by_host) == 1:
        return await ask(clusters[0].host)
    refusals: dict[str, errors.Error] = {}

    async def ask_among_others(host: str, begun: bool = False) -> list[Result]:
        try:
            return await ask(host, begun)
        except errors.Unavailable:
            raise
        except errors.Error as error:
            if isinstance(error, errors.DeadlineExceeded):
                await connection.cancel(template.request_id, by_host[host], error)
            else:
                refusals[host] = error
            return [
                Result(cluster.id, name, -1, False, b"", b"", None, error)
                for cluster in by_host[host]
                for name in named or cluster.machines
            ]

    answers = dict(zip(by_host, await runtime.map_at_once(ask_among_others, by_host)))
    if refusals and len(refusals) == len(answers):
        raise next(iter(refusals.values()))
    # Hosts disagree if a cluster was paused or pruned after some had begun. The rest then must too.
    refused = list(refusals)
    again = await runtime.map_at_once(lambda host: ask_among_others(host, begun=True), refused)
    answers.update(zip(refused, again))
    results = {host: iter(part) for host, part in answers.items()}
    return [
        next(results[owner])
        for owner, target in targets
        for _ in ([target.machine] if named else machines[target.cluster])
    ]
