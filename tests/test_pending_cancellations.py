"""A cancellation that could not be delivered goes before any later look at its cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from backups import site, small_cluster
from outages import kill
from waiting import eventually

import coppice


@pytest.mark.parametrize("look", ["export", "capture", "diff", "protect", "resume", "keep"])
def test_a_look_delivers_it(tmp_path, look):
    with site() as (local, fleet), local.connect() as other, ThreadPoolExecutor() as threads:
        cluster = small_cluster(fleet, tmp_path)
        [sibling] = cluster.fork(1)
        history = other.get(cluster.id).history
        command = threads.submit(cluster["m0"].exec, "while :; do :; done", deadline=10)
        eventually(lambda: len(history()) == 1, "the command has begun")
        kill(local, "h0")
        assert isinstance(command.exception(), coppice.DeadlineExceeded)
        local.up()
        if look in ("protect", "resume", "keep"):
            history()  # It waits for the recovery, which those calls do only briefly.
        if look == "diff":
            sibling.diff(cluster)
        elif look == "keep":
            fleet.group([cluster, sibling]).keep(cluster)
        elif look in ("protect", "resume"):
            getattr(cluster, look)()
        else:
            getattr(cluster, look)(tmp_path / look)
        assert history()[-1].kind == "cancel"
