"""A restored amd64 cluster goes to a host that can keep it, whatever its processor was."""

from backups import site
from command import output
from outages import joined


def test_it_is_restored_though_only_a_drained_host_is_like_its_own(tmp_path):
    with site() as (local, fleet):
        cluster = fleet.create("minimal", clock="stepped", arch="amd64")
        cluster.protect()
        output(local, "backup", tmp_path)
        cluster.prune(force=True)
        with joined(local, "other", env={"COPPICE_PLANT": "amd64.other_vendor"}):
            fleet.drain("h0")
            output(local, "restore", tmp_path)
            assert fleet.get(cluster.id).host == "other"
