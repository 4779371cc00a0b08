"""Sends each owner its own share of a request about several clusters."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import TypeVar

from .. import errors
from ..v1 import coppice_pb2 as api
from . import runtime

Answer = TypeVar("Answer")


class Share(list[api.Cluster]):
    """Clusters that go in one call. That raises Divided if no one host can serve them all."""


class Divided(errors.Unavailable):
    """A share's owners cannot reach each other. Its records now say where each cluster is."""


def by_owner(clusters: Iterable[api.Cluster]) -> list[Share]:
    shares: dict[str, Share] = {}
    for cluster in clusters:
        shares.setdefault(cluster.host, Share()).append(cluster)
    return list(shares.values())


async def ask_each(
    shares: Sequence[Share], ask: Callable[[Share], Awaitable[Answer]]
) -> list[tuple[Share, Answer]]:
    """Asks for them all at once, and divides any that needs it."""

    async def ask_one(share: Share) -> list[tuple[Share, Answer]]:
        try:
            return [(share, await ask(share))]
        except Divided:
            return await ask_each(by_owner(share), ask)

    if len(shares) == 1:
        return await ask_one(shares[0])
    return [each for answers in await runtime.map_at_once(ask_one, shares) for each in answers]


async def begin_in_all_or_none(
    shares: Sequence[Share], ask: Callable[[Share, bool], Awaitable[Answer]]
) -> list[tuple[Share, Answer | errors.Error]]:
    """The same for a request that gives inputs. A refusal is raised only if every share gets one.

    `ask` must name the other clusters as `alongside`, and is told whether the request has `begun`.
    """

    async def outcome(share: Share, begun: bool) -> Answer | errors.Error:
        try:
            return await ask(share, begun)
        except errors.Unavailable:
            raise
        except errors.Error as error:
            return error

    taken: list[tuple[Share, Answer | errors.Error]] = []
    refused: list[tuple[Share, errors.Error]] = []
    for share, answer in await ask_each(shares, lambda share: outcome(share, False)):
        if isinstance(answer, errors.Error) and not isinstance(answer, errors.DeadlineExceeded):
            refused.append((share, answer))
        else:
            taken.append((share, answer))
    if not refused:
        return taken
    told = [(share, error) for share, error in refused if errors.is_told_once(error)]
    if not taken:
        raise (told or refused)[0][1]
    # Hosts disagree if a cluster was paused or pruned after some had begun. The rest then must too.
    rest = [share for share, error in refused if not errors.is_told_once(error)]
    return [*taken, *told, *await ask_each(rest, lambda share: outcome(share, True))]
