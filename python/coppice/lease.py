"""Clusters that last as long as the process that made them."""

import logging
import math
import secrets
import threading
import time
from collections.abc import Iterable
from typing import Any, NamedTuple

from . import arguments, errors
from .blocking import Cluster, Fleet, Group
from .blocking.runtime import Job
from .expiries import LEASE_LABEL
from .hedging import Hedge

DEFAULT_TTL_S = 120.0

_RENEWALS_PER_TTL = 6
_MOST_RENEWALS_AT_ONCE = 6
_MOST_LEFT_OUT = 2
_log = logging.getLogger(__name__)


class _Grant(NamedTuple):
    """The last time to live that a lease gave a cluster."""

    expires_us: int  # By a host's clock.
    ends_s: float  # The same moment, or a little later, by time.monotonic.


class Lease:
    """Makes clusters with a time to live, and renews it from a thread until it is closed.

    If the process dies, however suddenly, the fleet prunes them within `ttl` seconds. Protecting a
    cluster saves it from that, and from `close`, and so does `expire(None)`: a renewal never brings
    an expiry forward. The lease finds its clusters by their label, so it also covers one whose
    making was interrupted before the answer came.
    """

    def __init__(self, fleet: Fleet, ttl: float = DEFAULT_TTL_S) -> None:
        if not ttl > 0:
            raise errors.InvalidRequest(f"ttl must be a positive number of seconds, not {ttl}")
        self.fleet = fleet
        self.ttl = ttl
        self._label = {LEASE_LABEL: secrets.token_hex(6)}
        self._grants: dict[str, _Grant] = {}  # By cluster.
        self._times_left_out: dict[str, int] = {}  # Of renewals in a row, by cluster.
        self._hedge = Hedge()
        self._closed = threading.Event()
        threading.Thread(target=self._keep_renewing, name="coppice lease", daemon=True).start()

    def create(self, env: str, **options: Any) -> Cluster:
        """Like `Fleet.create`."""
        cluster = self.fleet.create(env, **self._leased(options))
        self._note_grants([cluster], self.ttl)
        return cluster

    def fork(self, cluster: Cluster, n: int = 1, **options: Any) -> Group:
        """Like `Cluster.fork`."""
        group = cluster.fork(n, **self._leased(options))
        self._note_grants(group, self.ttl)
        return group

    def clusters(self) -> Group:
        """Those that it made, and that are not yet pruned."""
        return self.fleet.list(self._label)

    def close(self) -> None:
        """Prunes its clusters, except those that are protected or never expire."""
        if not self._closed.is_set():
            self._closed.set()
            self._expiring().prune_unprotected()

    def __enter__(self) -> "Lease":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _leased(self, options: dict[str, Any]) -> dict[str, Any]:
        if self._closed.is_set():
            raise errors.InvalidRequest("this lease is closed. Fork inside its `with` block.")
        labels = {**(options.get("labels") or {}), **self._label}
        return {**options, "ttl": self.ttl, "labels": labels}

    def _expiring(self, among: Group | None = None) -> Group:
        clusters = self.clusters() if among is None else among
        return self.fleet.group(each for each in clusters if each._record.expires_us)

    def _keep_renewing(self) -> None:
        """Each renewal begins on time, and goes round the hosts that hold up earlier ones."""
        renewals: list[Job] = []
        while not self._closed.wait(self.ttl / _RENEWALS_PER_TTL):
            renewals = [each for each in renewals if not each.done()]
            if len(renewals) < _MOST_RENEWALS_AT_ONCE:
                try:
                    renewals.append(Job(self._try_to_renew))
                except RuntimeError:  # The process can start no thread.
                    self._try_to_renew()

    def _try_to_renew(self) -> None:
        try:
            with self._hedge.joined():
                self._renew_all()
        except errors.Error as error:
            if not self._closed.is_set():
                _log.warning("could not renew a lease, and will try again: %s", error)

    def _renew_all(self) -> None:
        with self.fleet._connection.expiries.renewing(self._label[LEASE_LABEL]) as being_set:
            # An `expire` that is held up must not cost a cluster its life.
            times = {id: self._times_left_out.get(id, 0) + 1 for id in being_set}
            left_out = {id for id in being_set if times[id] <= _MOST_LEFT_OUT}
            earlier = set(self._grants.copy())
            clusters = self.clusters()
            for gone in earlier - {each.id for each in clusters}:
                self._grants.pop(gone, None)
            rest = self.fleet.group(each for each in clusters if each.id not in left_out)
            self._renew(self._expiring(rest))
            self._times_left_out = times  # Renewals that pile up in an outage count as one.

    def _renew(self, group: Group) -> None:
        """A host of an earlier release lets a renewal bring an expiry forward.

        So a cluster that was given a longer life is renewed for all of that, once, and is then left
        alone until it nears its end. To leave it alone at once would be to trust the hosts' clocks.
        """
        usual, longer = [], []
        is_risky = self.fleet._connection.may_reach_earlier_release(each._record for each in group)
        for each in group:
            expires_us, grant = each._record.expires_us, self._grants.get(each.id)
            if grant is None or not is_risky:
                usual.append(each)
                continue
            left_s = grant.ends_s - time.monotonic() + (expires_us - grant.expires_us) / 1e6
            if left_s <= self.ttl:
                usual.append(each)
            elif expires_us != grant.expires_us:
                longer.append((each, math.ceil(left_s + 0.01)))
        self._extend(self.fleet.group(usual), self.ttl)
        for each, ttl in longer:
            self._extend(self.fleet.group([each]), ttl)

    def _extend(self, group: Group, ttl: float) -> None:
        """An update is all or none, and a busy trainer is always pruning something.

        So trying again with a fresh list might never succeed. Halving always does.
        """
        listed_us = {each.id: each._record.expires_us for each in group}
        try:
            group._update(ttl_us=arguments.ticks("ttl", ttl, 10**6), extend_only=True)
        except (errors.NotFound, errors.InvalidRequest):  # The latter, if it is too many at once.
            if half := len(group) // 2:
                self._extend(group[:half], ttl)
                self._extend(group[half:], ttl)
        else:
            changed = (each for each in group if each._record.expires_us != listed_us[each.id])
            self._note_grants(changed, ttl)

    def _note_grants(self, clusters: Iterable[Cluster], ttl: float) -> None:
        ends_s = time.monotonic() + ttl
        for each in clusters:
            if each._record.expires_us:
                self._grants[each.id] = _Grant(each._record.expires_us, ends_s)
