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
    by_host: dict[str, list[api.Cluster]] = {}
    for cluster in clusters:
        by_host.setdefault(cluster.host, []).append(cluster)
    targets = [(each.host, api.Target(cluster=each.id, machine=machine or "")) for each in clusters]
    request_id = arguments.request_id(request_id)

    # Each host is shown the others' targets, so that what refuses one part refuses them all.
    async def ask(host: str) -> list[Result]:
        request = api.ExecRequest(
            request_id=request_id,
            targets=[target for owner, target in targets if owner == host],
            alongside=[target for owner, target in targets if owner != host],
            task=task,
            stdin=arguments.to_bytes(stdin),
            max_output_bytes=max_output or 0,
        )
        reply = await connection.call("Exec", request, api.ExecReply, by_host[host])
        return [to_result(r.target, r.end, r.stdout, r.stderr, r.ended_ns) for r in reply.results]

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
