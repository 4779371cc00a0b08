"""The calls that tell how a cluster came to be as it is."""

from pathlib import Path

from .. import errors, local_files, values
from ..v1 import coppice_pb2 as api
from . import pipes, runtime
from .connection import Channel, Connection


def _moment(moment: api.Moment) -> values.Moment:
    return values.from_message(values.Moment, moment)


def _input(input: api.RecordedInput) -> values.Input:
    machine = input.machine or None
    return values.Input(_moment(input.moment), input.cluster, machine, input.kind, input.detail)


async def history(connection: Connection, cluster: api.Cluster) -> values.History:
    request = api.HistoryRequest(cluster=cluster.id)
    reply = await connection.call("History", request, api.HistoryReply, [cluster])
    found = values.History(map(_input, reply.inputs))
    found.earliest, found.now = _moment(reply.earliest), _moment(reply.now)
    found._is_last_unfinished = reply.is_last_unfinished
    while reply.more:
        request.before = found[0].moment.input_count
        reply = await connection.call("History", request, api.HistoryReply, [cluster])
        found[:0] = map(_input, reply.inputs)
    found.forgotten = reply.forgotten
    return found


async def diff(
    connection: Connection, cluster: api.Cluster, other: api.Cluster, files: bool
) -> values.Diff:
    request = api.DiffRequest(cluster=cluster.id, other=other.id, with_guest_files=files)
    reply = await connection.call("Diff", request, api.DiffReply, [cluster, other])
    found = values.Diff(values.from_message(values.Difference, file) for file in reply.files)
    found.ancestor = reply.ancestor or None
    found.parted = _moment(reply.parted) if reply.HasField("parted") else None
    mine, theirs = (
        _input(side.unlike) if side.HasField("unlike") else None
        for side in (reply.cluster, reply.other)
    )
    found.first_inputs = mine, theirs
    found.files = {f"{file.machine}:{file.path}": file.change for file in reply.guest_files}
    found.caveats = list(reply.caveats)
    return found


async def capture(
    connection: Connection, cluster: api.Cluster, request: api.CaptureRequest, path: Path
) -> int:
    in_place = local_files.is_stream(path)
    has_written = False

    async def attempt(channel: Channel) -> int:
        nonlocal has_written
        if has_written:
            if in_place:
                raise errors.Error(f"the capture broke off, and {path} cannot be begun again")
            output.file.seek(0)
            output.file.truncate()
        await connection.deliver_pending(channel, [cluster])
        frames = 0
        stream = channel.methods["Capture"](request)
        try:
            async for chunk in stream:
                has_written = True
                await pipes.write(output.file, chunk.pcap)
                frames += chunk.frames
        finally:
            stream.cancel()
        return frames

    pipe = await pipes.open_to_write(path) if in_place else None
    with local_files.OutputFile(path, stream=pipe) as output:
        count = await connection.retry(attempt, int, [cluster])
        await runtime.off_loop(output.finish)
    return count
