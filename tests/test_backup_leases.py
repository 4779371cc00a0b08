"""What a host keeps for a client that is copying, with the lease's real length."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

from backups import site, small_cluster
from waiting import PATIENCE_S

from coppice.v1 import coppice_pb2 as api

LEASE_S = 60
RENEWING = "ReadBlobs", "FindBlobs", "WriteBlobs"


def test_each_call_of_a_copy_renews_its_lease_and_silence_ends_it(tmp_path: Path) -> None:
    with site() as (_, fleet), ThreadPoolExecutor() as pool:
        call, done = fleet._connection.call, Event()
        roots: dict[str, bytes] = {}

        def renew() -> None:
            while not done.wait(2):
                for method in roots.keys() & RENEWING:
                    request = getattr(api, f"{method}Request")(roots=roots[method])
                    call(method, request, getattr(api, f"{method}Reply"))

        def left_by_a_collection() -> set[str]:
            assert fleet.check().problems == []
            return {
                name
                for name, hashes in roots.items()
                if all(
                    call("FindBlobs", api.FindBlobsRequest(hashes=hashes), api.FindBlobsReply).whole
                )
            }

        group = small_cluster(fleet, tmp_path).fork(4, reseed=True, history=0)
        renewing = pool.submit(renew)
        try:
            # The silent one is saved last, so the others' first leases end before its own.
            for name, cluster in zip([*RENEWING, "silent"], group):
                cluster["m0"].exec(f"echo {name} >/root/name").check()
                began = time.monotonic()
                saved = call("Save", api.SaveRequest(cluster=cluster.id), api.SavedCluster)
                roots[name] = saved.roots
            fleet.list().prune()
            while "silent" in left_by_a_collection():
                left_s = began + LEASE_S - time.monotonic()
                assert left_s > -PATIENCE_S, "the lease never ends"
                time.sleep(max(left_s - 8, 3))
            assert time.monotonic() - began >= LEASE_S
            assert left_by_a_collection() == set(RENEWING)
        finally:
            done.set()
        renewing.result()
