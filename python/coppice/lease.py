"""Clusters that last as long as the process that made them."""

import logging
import os
import secrets
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from . import arguments, errors
from .blocking import Cluster, Fleet, Group
from .blocking.runtime import Job
from .cancellations import Interrupted
from .hedging import Hedge
from .receipts import unheard

DEFAULT_TTL_S = 120.0

_RENEWALS_PER_TTL = 6
_MOST_RENEWALS_AT_ONCE = 6
_CALL = "lease-call"
_log = logging.getLogger(__name__)


class Lease:
    """Makes clusters with a time to live, and renews it from a thread until it is closed.

    If the process dies, however suddenly, the fleet prunes them within `ttl` seconds. Protecting a
    cluster saves it from that, and from `close`, and so does `expire(None)`: a renewal never brings
    an expiry forward. The lease finds its clusters by their label, so it also covers one whose
    making was interrupted before the answer came.
    """

    def __init__(self, fleet: Fleet, ttl: float = DEFAULT_TTL_S) -> None:
        self.fleet = fleet
        self.ttl = arguments.seconds("ttl", ttl)
        self._label = {"lease": secrets.token_hex(6)}
        # The ids of clusters that it failed to prune, and the labels of calls that raised.
        self._unwanted: set[str] = set()
        self._hedge = Hedge()
        self._closed = threading.Event()
        threading.Thread(target=self._keep_renewing, name="coppice lease", daemon=True).start()

    def create(self, env: str, **options: Any) -> Cluster:
        """Like `Fleet.create`."""
        with self._leasing(options) as leased:
            return self.fleet.create(env, **leased)

    def import_(self, dir: str | os.PathLike[str] | Cluster, **options: Any) -> Cluster:
        """Like `Fleet.import_`."""
        with self._leasing(options) as leased:
            return self.fleet.import_(dir, **leased)

    def load(self, file: str | os.PathLike[str], **options: Any) -> Cluster:
        """Like `Fleet.load`."""
        with self._leasing(options) as leased:
            return self.fleet.load(file, **leased)

    def fork(self, cluster: Cluster, n: int = 1, **options: Any) -> Group:
        """Like `Cluster.fork`."""
        with self._leasing(options) as leased:
            return cluster.fork(n, **leased)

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

    @contextmanager
    def _leasing(self, options: dict[str, Any]) -> Iterator[dict[str, Any]]:
        """Gives the options for a call. If that gets no answer, what it made is pruned later."""
        if self._closed.is_set():
            raise errors.InvalidRequest("this lease is closed. Fork inside its `with` block.")
        labels = {**(options.get("labels") or {}), **self._label}
        call = secrets.token_hex(6)
        labels.pop(_CALL, None)
        if not options.get("request_id"):  # With one, the caller can still ask for the answer.
            labels[_CALL] = call
        try:
            yield {**options, "ttl": self.ttl, "labels": labels}
        except (errors.Unavailable, errors.DeadlineExceeded, Interrupted, KeyboardInterrupt):
            self._unwanted.add(call)
            raise

    def _discard(self, clusters: Iterable[Cluster]) -> None:
        """Prunes those that are not protected. If this raises, each renewal tries again."""
        group = self.fleet.group(clusters)
        try:
            with unheard():
                group.prune_unprotected()
        except BaseException:
            self._unwanted.update([each.id for each in group])
            raise
        self._unwanted.difference_update([each.id for each in group])

    def _is_unwanted(self, cluster: Cluster) -> bool:
        return cluster.id in self._unwanted or cluster.labels.get(_CALL) in self._unwanted

    def _expiring(self) -> Group:
        return self.fleet.group(each for each in self.clusters() if each._record.expires_us)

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
            with self._hedge.joined(), unheard():
                self._renew_all()
        except errors.Error as error:
            if not self._closed.is_set():
                _log.warning("could not renew a lease, and will try again: %s", error)

    def _renew_all(self) -> None:
        expiring = self._expiring()
        self._renew(self.fleet.group(each for each in expiring if not self._is_unwanted(each)))
        self._discard(filter(self._is_unwanted, expiring))

    def _renew(self, group: Group) -> None:
        """An update is all or none, and a busy trainer is always pruning something.

        So trying again with a fresh list might never succeed. Halving always does.
        """
        try:
            group._update(ttl_us=arguments.ticks("ttl", self.ttl, 10**6), extend_only=True)
        except (errors.NotFound, errors.InvalidRequest):  # The latter, if it is too many at once.
            if half := len(group) // 2:
                self._renew(group[:half])
                self._renew(group[half:])
