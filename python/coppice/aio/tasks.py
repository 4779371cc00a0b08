"""Runs one task to its end on many machines, in one request per host."""

from collections.abc import Sequence

from .. import arguments, errors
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
    machine: str | None,
    task: api.Task,
    stdin: arguments.Data | None = None,
    max_output: int | None = None,
    request_id: str | None = None,
) -> list[Result]:
    """Gives the results in the clusters' order, for one machine of each or for all."""
    template = api.ExecRequest(
        request_id=arguments.request_id(request_id),
        task=task,
        stdin=arguments.to_bytes(stdin),
        max_output_bytes=max_output or 0,
    )
    async with connection.cancelling(template.request_id, clusters):
        results = await _run_on_hosts(connection, clusters, machine, template)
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
    """Fetches the output that the reply had no room for, if there is any."""
    if not result.receive_task_id:
        return to_result(result.target, result.end, result.stdout, result.stderr, result.ended_ns)
    about = [each for each in clusters if each.id == result.target.cluster]
    request = api.ReceiveRequest(target=result.target, task_id=result.receive_task_id)
    pages: list[api.ReceiveReply] = []
    while not pages or not pages[-1].HasField("end"):
        try:
            pages.append(await connection.call("Receive", request, api.ReceiveReply, about))
        except errors.NotFound as error:
            end = api.TaskEnd(error=api.Error(reason=api.Error.NOT_FOUND, message=str(error)))
            return to_result(result.target, end, b"", b"", result.ended_ns)
        request.stdout_offset += len(pages[-1].stdout)
        request.stderr_offset += len(pages[-1].stderr)
    stdout = b"".join(page.stdout for page in pages)
    stderr = b"".join(page.stderr for page in pages)
    return to_result(result.target, pages[-1].end, stdout, stderr, result.ended_ns)


async def _run_on_hosts(
    connection: Connection,
    clusters: Sequence[api.Cluster],
    machine: str | None,
    template: api.ExecRequest,
) -> list[Result]:
    by_host: dict[str, list[api.Cluster]] = {}
    for cluster in clusters:
        by_host.setdefault(cluster.host, []).append(cluster)
    targets = [(each.host, api.Target(cluster=each.id, machine=machine or "")) for each in clusters]

    # Each host is shown the others' targets, so that what refuses one part refuses them all.
    async def ask(host: str) -> list[Result]:
        request = api.ExecRequest(
            targets=[target for owner, target in targets if owner == host],
            alongside=[target for owner, target in targets if owner != host],
        )
        request.MergeFrom(template)
        reply = await connection.call("Exec", request, api.ExecReply, by_host[host])
        return [await _collect(connection, by_host[host], each) for each in reply.results]

    if len(by_host) == 1:
        return await ask(clusters[0].host)
    refusals: list[errors.Error] = []

    # Hosts disagree only if a cluster was paused or pruned while the parts were on their way.
    async def ask_among_others(host: str) -> list[Result]:
        try:
            return await ask(host)
        except errors.Unavailable:
            raise
        except errors.Error as error:
            if isinstance(error, errors.DeadlineExceeded):
                await connection.cancel(template.request_id, by_host[host], error)
            else:
                refusals.append(error)
            return [
                Result(cluster.id, name, -1, False, b"", b"", None, error)
                for cluster in by_host[host]
                for name in ([machine] if machine else cluster.machines)
            ]

    parts = await runtime.map_at_once(ask_among_others, by_host)
    if refusals and len(refusals) == len(parts):
        raise refusals[0]
    order = {cluster.id: index for index, cluster in enumerate(clusters)}
    results = [result for part in parts for result in part]
    return sorted(results, key=lambda result: order[result.cluster_id])
