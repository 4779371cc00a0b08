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
    requests: dict[str, api.ExecRequest] = {}
    for cluster in clusters:
        if cluster.host not in requests:
            request_id = arguments.request_id(request_id)
            requests[cluster.host] = api.ExecRequest(
                request_id=request_id,
                task=task,
                stdin=arguments.to_bytes(stdin),
                max_output_bytes=max_output or 0,
            )
        requests[cluster.host].targets.add(cluster=cluster.id, machine=machine or "")

    async def ask(host: str) -> list[Result]:
        reply = await connection.call("Exec", requests[host], api.ExecReply, host)
        return [to_result(r.target, r.end, r.stdout, r.stderr, r.ended_ns) for r in reply.results]

    if len(requests) == 1:
        return await ask(clusters[0].host)
    order = {cluster.id: index for index, cluster in enumerate(clusters)}
    results = [result for part in await runtime.map_at_once(ask, requests) for result in part]
    return sorted(results, key=lambda result: order[result.cluster_id])
