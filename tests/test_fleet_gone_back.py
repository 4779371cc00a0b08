"""All of a fleet's folders go back in time, and only a client knows of the writes that are gone."""

import shutil

import pytest
from backups import small_cluster
from etcd_members import replace_folder
from outages import kill, paused
from test_fleet import Pinned

import coppice
from coppice.local import LocalFleet


@pytest.mark.parametrize("copied", ["while it was down", "while it ran"])
def test_a_client_is_told_once_that_its_write_is_gone(tmp_path, copied):
    def copy() -> None:
        shutil.copytree(local.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))

    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        if copied == "while it ran":
            with paused(local, "h0", "etcd0", "etcd1", "etcd2"):
                copy()
        else:
            local.down()
            copy()
            local.up()
        cluster.protect()
        local.json("down", "--force")
        replace_folder(local.dir, tmp_path / "copy")
        local.up()
        with local.connect() as other:
            for step in range(50):  # So that etcd passes every revision that the client has seen.
                other.get(cluster.id).label({"step": str(step)})

        with pytest.raises(coppice.DataLoss, match="lacks writes that it had confirmed"):
            cluster.prune()
        assert not fleet.get(cluster.id).protected


def test_a_lease_leaves_the_news_for_the_program(tmp_path):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        with coppice.Lease(fleet) as lease:
            cluster = lease.create("minimal", paused=True)
            local.down()
            shutil.copytree(local.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))
            local.up()
            cluster.protect()
            local.json("down", "--force")
            replace_folder(local.dir, tmp_path / "copy")
            local.up()
            lease._try_to_renew()
            with pytest.raises(coppice.DataLoss):
                fleet.get(cluster.id)


def test_a_group_call_does_not_swallow_the_news_of_one_host(tmp_path):
    with LocalFleet("1GiB", hosts=2, threads=1) as local, local.connect() as fleet:
        pair = small_cluster(fleet, tmp_path).fork(2, hosts=["h0", "h1"])
        assert all(each.ok for each in pair.exec("true"))
        # As if only h1 had lost a write: the receipt is of a process that its list lacks.
        held, address = fleet._connection.receipts._latest, pair[1]._record.host_address
        held[address] = held[address][0].rpartition(" ")[0] + " 1", 1

        served, refused = pair.exec("true")
        assert served.ok and isinstance(refused.error, coppice.DataLoss)
        assert all(each.ok for each in pair.exec("true"))


def test_restarts_that_lose_nothing_are_not_called_a_loss():
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", paused=True)
        cluster.protect()
        for victims in ["h0"], ["h0", "etcd0", "etcd1", "etcd2"]:
            kill(local, *victims)
            local.up()
        assert fleet.get(cluster.id).protected


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a receipt covers only the host that answers"
)
def test_a_client_is_told_of_a_lost_write_that_another_host_passed_on(tmp_path):
    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        with local.connect() as fleet:
            made = small_cluster(fleet, tmp_path, host="h1")
            [first] = [each.address for each in fleet.hosts() if each.name == "h0"]
        local.down()
        shutil.copytree(local.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))
        local.up()
        with coppice.Fleet(Pinned(local, first)) as fleet:
            machine = fleet.get(made.id)["m0"]
            machine.exec("echo confirmed > /root/note").check()
            local.json("down", "--force")
            replace_folder(local.dir, tmp_path / "copy")
            local.up()
            with pytest.raises(coppice.DataLoss):
                machine.exec("cat /root/note")
