"""Calls about a group that go whole to one host, unless its owners cannot reach each other."""

import copy
from collections.abc import Sequence

from .. import errors
from ..v1 import coppice_pb2 as api
from . import shares
from .connection import Connection
from .shares import Share

# These say that no cluster has had the request.
_REFUSALS = (
    errors.BudgetExceeded,
    errors.DataLoss,
    errors.DiskFull,
    errors.InvalidRequest,
    errors.NotFound,
    errors.PermissionDenied,
    errors.Quarantined,
)


async def digests(connection: Connection, clusters: Sequence[api.Cluster]) -> list[str]:
    async def ask(share: Share) -> api.DigestReply:
        request = api.DigestRequest(clusters=[each.id for each in share])
        return await connection.call("Digest", request, api.DigestReply, share)

    by_id = {
        cluster.id: digest
        for share, reply in await shares.ask_each(_whole(clusters), ask)
        for cluster, digest in zip(share, reply.digests)
    }
    return [by_id[each.id] for each in clusters]


async def give(
    connection: Connection,
    clusters: Sequence[api.Cluster],
    template: api.AdvanceRequest | api.InjectRequest,
) -> None:
    """Gives every cluster an advance or a fault, but for any that is pruned meanwhile."""
    method = "Advance" if isinstance(template, api.AdvanceRequest) else "Inject"

    async def ask(share: Share, begun: bool) -> object:
        request = copy.copy(template)
        request.begun = begun
        request.clusters.extend(each.id for each in share)
        own = set(request.clusters)
        request.alongside.extend(each.id for each in clusters if each.id not in own)
        return await connection.call(method, request, object, share)

    answers = [answer for _, answer in await shares.begin_in_all_or_none(_whole(clusters), ask)]
    answers = [each for each in answers if not isinstance(each, errors.ClusterNotFound)]
    refusals = [
        each
        for each in answers
        if isinstance(each, _REFUSALS) and not isinstance(each, errors.ResultLost)
    ]
    if 0 < len(refusals) < len(answers):
        raise errors.Unavailable(
            "the request has begun, and cannot be finished now. Send it again, with the same id, "
            f"once this is mended: {refusals[0]}"
        )
    for answer in answers:
        if isinstance(answer, errors.Error):
            raise answer


async def update(
    connection: Connection, clusters: Sequence[api.Cluster], template: api.UpdateRequest
) -> Sequence[api.Cluster]:
    """Gives the clusters' new records."""

    async def ask(share: Share, prepare_only: bool) -> api.UpdateReply:
        request = copy.copy(template)
        request.prepare_only = prepare_only
        request.clusters.extend(each.id for each in clusters)
        if len(share) < len(clusters):
            request.part.extend(each.id for each in share)
        return await connection.call("Update", request, api.UpdateReply, share)

    if not clusters:
        return []
    if not template.extend_only:  # A renewal must not be late.
        await connection.offer_cancellations(clusters)
    try:
        reply = await ask(Share(clusters), False)
    except shares.Divided:  # Only a pause or a resumption needs the owners.
        await shares.ask_each(shares.by_owner(clusters), lambda share: ask(share, True))
        answers = await shares.ask_each(shares.by_owner(clusters), lambda share: ask(share, False))
        _, reply = answers[0]
    return reply.clusters


def _whole(clusters: Sequence[api.Cluster]) -> list[Share]:
    """To some calls, naming no cluster would mean naming all."""
    return [Share(clusters)] if clusters else []
