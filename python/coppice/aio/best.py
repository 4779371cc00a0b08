"""Keeps the best few clusters of a group, and prunes each of the others as early as it can."""

from __future__ import annotations

import math
from collections.abc import Iterable
from contextlib import suppress
from typing import TYPE_CHECKING, SupportsFloat

from .. import errors
from ..v1 import coppice_pb2 as api
from . import runtime

if TYPE_CHECKING:
    from .cluster import Cluster, Group

# A score, and then minus the cluster's index in its group, so that no two ranks are equal.
_Rank = tuple[list[float], int]


class Best(runtime.Awaited):
    """What `Group.best` returns: a contest among a group's clusters, ended by a `with` block.

    Any number of threads or tasks may offer at once, and the order of their offers does not change
    who wins. At the end the winners are protected, and the rest are pruned, offered or not. If the
    block raises, there are no winners, and all are pruned. A cluster that the caller has protected
    is never pruned.
    """

    def __init__(self, group: Group, k: int, protect: bool) -> None:
        self._group = group
        self._k = k
        self._protect = protect
        self._members = list(dict.fromkeys(group))
        self._indexes = {cluster: index for index, cluster in enumerate(self._members)}
        self._ranks: dict[Cluster, _Rank] = {}  # Every offer. Entries are only ever added.
        self._out: set[Cluster] = set()  # Beaten or lost.
        self._closed = False
        # Offers that arrive while one holds this share the next request to prune.
        self._pruning = runtime.Lock()

    @property
    def winners(self) -> Group:
        """The k best so far, best first. Fewer, if fewer were offered or some have been lost."""
        return self._as_group(self._contenders()[: self._k])

    async def offer(
        self, cluster: Cluster, score: SupportsFloat | tuple[SupportsFloat, ...]
    ) -> bool:
        """Enters a cluster, prunes any that k others now beat, and says whether this one is left.

        A higher score wins, and among equals the cluster that is earlier in the group. A tuple is
        compared item by item, as in `(reward, -steps)`. NaN is refused, and so is a second score
        for one cluster. A cluster that has been lost, to its TTL or another's prune, beats none.
        """
        if cluster not in self._indexes:
            raise errors.InvalidRequest(f"cannot offer {cluster!r}: not a cluster of this group")
        if self._closed:
            raise errors.InvalidRequest("this contest has ended. Offer inside its `with` block.")
        rank = _numbers(cluster, score), -self._indexes[cluster]
        if self._ranks.setdefault(cluster, rank) != rank:
            raise errors.InvalidRequest(f"{cluster} was offered before, with another score")
        async with self._pruning:
            contenders = self._contenders()
            if len(contenders) > self._k and not self._closed:
                winners = await self._confirm_winners()
                await self._prune(each for each in contenders if each not in winners)
            return cluster not in self._out

    async def close(self) -> Group:
        """Protects the winners and returns them, and prunes the rest. A `with` block does this."""
        async with self._pruning:
            self._closed = True
            winners = await self._confirm_winners()
            while self._protect and winners:
                with suppress(errors.NotFound):  # One was lost a moment ago.
                    await winners.protect()
                    break
                winners = await self._confirm_winners()
            await self._prune(each for each in self._members if each not in winners)
            return winners

    async def __aenter__(self) -> Best:
        return self

    @runtime.shielded()
    async def __aexit__(self, failure: object, *_: object) -> None:
        if failure is None:
            await self.close()
        elif not self._closed:
            async with self._pruning:
                self._closed = True
                await self._prune(self._members)

    def _contenders(self) -> list[Cluster]:
        """Those offered and not yet out, best first."""
        ranks = self._ranks.copy()  # Other threads add to it.
        left = (cluster for cluster in ranks if cluster not in self._out)
        return sorted(left, key=ranks.__getitem__, reverse=True)

    async def _confirm_winners(self) -> Group:
        """Drops winners that no longer exist, so that none is pruned in favour of a lost one."""
        while not await _all_exist(winners := self.winners):
            for winner in winners:
                if not await _all_exist(self._as_group([winner])):
                    self._out.add(winner)
        return winners

    async def _prune(self, clusters: Iterable[Cluster]) -> None:
        losers = self._as_group(each for each in clusters if each not in self._out)
        await losers.prune_unprotected()
        self._out.update(losers)

    def _as_group(self, clusters: Iterable[Cluster]) -> Group:
        """Of the group's own handles, so that their `protected` stays true to the fleet."""
        return self._group[:0] + (self._members[self._indexes[each]] for each in clusters)


async def _all_exist(group: Group) -> bool:
    try:
        await group._call("List", api.ListRequest(), api.ListReply)
    except errors.NotFound:
        return False
    return True


def _numbers(cluster: Cluster, score: object) -> list[float]:
    parts = score if isinstance(score, tuple) and score else (score,)
    numbers = [float(part) if isinstance(part, SupportsFloat) else math.nan for part in parts]
    if any(map(math.isnan, numbers)):
        raise errors.InvalidRequest(
            f"the score of {cluster} is {score!r}, which cannot be ranked. Give a number or a "
            "tuple of numbers, and -math.inf for a rollout that failed."
        )
    return numbers
