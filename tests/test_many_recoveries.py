"""One call may need more recoveries than a host begins at once."""

from backups import site, small_cluster
from outages import kill


def test_a_call_on_hundreds_of_clusters_recovers_them_all_after_a_crash(tmp_path):
    with site() as (local, fleet):
        base = small_cluster(fleet, tmp_path)
        group = fleet.group(c for _ in range(2) for c in base.fork(300, paused=True, reseed=True))
        before = list(group.digests())
        kill(local, "h0")
        local.up()
        assert list(group.digests()) == before and len(set(before)) == len(group)
