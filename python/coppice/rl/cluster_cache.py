"""Clusters that one process makes, and that any process can then fork.

Each is an ordinary stepped cluster. Labels identify it, and its time to live removes it, so the
fleet is the only place where the cache has any state.
"""

import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass

from .. import deadlines, errors
from ..blocking import Cluster, Group
from ..cancellations import is_cancelled
from ..lease import Lease
from ..v1 import coppice_pb2 as api
from . import origins
from .copies import pruned_on_failure

Labels = Mapping[str, str]

_KEPT_FOR_S = 300
_MOST_KEPT = 32
_POLL_S = 0.05
_STATE, _DIGEST = "cached-start", "start-digest"


@dataclass(frozen=True, kw_only=True)
class CachedCluster:
    lease: Lease
    key: Labels
    state: str
    """Its label `cached-start`, once it is made."""
    create: Callable[[Labels], Cluster]
    """Must be quick, since each process that finds nothing calls it."""
    finish: Callable[[Cluster], object]
    """Only one process calls this, while the others wait."""

    def fork(self, labels: Labels) -> Cluster:
        while True:
            found = self._list_own(self.key)
            if made := [each for each in found if _STATE in each.labels]:
                with suppress(errors.ClusterNotFound):  # It has just expired.
                    if forked := self._fork_unless_changed(made[0], labels):
                        return forked
            elif found:
                _pause()
            else:
                self._make()

    def _list_own(self, labels: Labels) -> Group:
        """The administrator's list would have the clusters that users have labelled, too."""
        return self.lease.fleet._list(api.ListRequest(labels=dict(labels), user=""))

    def _fork_unless_changed(self, cached: Cluster, labels: Labels) -> Cluster | None:
        """Any client can act on a cached cluster. One that has changed leaves the cache."""
        labels = {**labels, origins.DIGEST: cached.labels.get(origins.DIGEST, "")}
        [cluster] = self.lease.fork(cached, clock="stepped", labels=labels)
        with pruned_on_failure(self.lease, cluster):
            if cluster.digest() == cached.labels.get(_DIGEST):
                cached._update(ttl_us=_KEPT_FOR_S * 10**6, extend_only=True)
                return cluster
            cached.label(dict.fromkeys([*self.key, _STATE], ""))
        self.lease._discard([cluster])
        return None

    def _make(self) -> None:
        """Does nothing if another process is to make it."""
        cluster = self.create(self.key)
        with pruned_on_failure(self.lease, cluster):
            if self._wins(cluster):
                self._evict()
                self.finish(cluster)
                cluster.expire(_KEPT_FOR_S)
                cluster.label({_STATE: self.state, "lease": "", _DIGEST: cluster.digest()})
                return
        self.lease._discard([cluster])

    def _wins(self, own: Cluster) -> bool:
        """Burns's mutual exclusion, which needs no clock.

        A list has every cluster that was created before it, so two processes cannot both find
        themselves alone. Of rivals, the lowest id waits for the others to finish or to give way.
        """
        while rivals := [each for each in self._list_own(self.key) if each != own]:
            if any(each.id < own.id or _STATE in each.labels for each in rivals):
                return False
            _pause()
        return True

    def _evict(self) -> None:
        """Leaves room for one more. Those that were used longest ago go first."""
        fleet = self.lease.fleet
        kept = sorted(
            self._list_own({_STATE: self.state}), key=lambda each: -each._record.expires_us
        )
        fleet.group(kept[_MOST_KEPT - 1 :]).prune_unprotected()


def _pause() -> None:
    deadlines.check()
    if is_cancelled():
        raise errors.Cancelled("the start was cancelled")
    time.sleep(_POLL_S)
