"""All of a fleet's folders go back in time, and only a client knows of the writes that are gone."""

import shutil

import pytest
from backups import small_cluster
from etcd_members import replace_folder
from outages import kill, paused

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
        # As if only h1 had yet to check a lost write: the receipt is of a process that no list has.
        receipts = fleet._connection.receipts
        name, epoch, _, revision = receipts._latest.split()
        receipts._latest = f"{name} {epoch} 1 {revision}"
        del receipts._accepted_by[pair[1]._record.host_address]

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


@pytest.mark.parametrize("written_at, read_at", [("h0", "h0"), ("h1", "h0"), ("h0", "h1")])
def test_a_client_is_told_of_a_lost_write_whichever_hosts_it_calls(
    tmp_path, monkeypatch, written_at, read_at
):
    """The cluster is on h1, so h0 only passes calls on."""

    def call_only(host: str) -> None:
        monkeypatch.setattr(fleet._connection, "_choose", lambda *_: addresses[host])

    with LocalFleet("1GiB", hosts=2, threads=1) as local:
        with local.connect() as other:
            made = small_cluster(other, tmp_path, host="h1")
            addresses = {each.name: each.address for each in other.hosts()}
        local.down()
        shutil.copytree(local.dir, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp"))
        local.up()
        with local.connect() as fleet:
            call_only(written_at)
            machine = fleet.get(made.id)["m0"]
            machine.exec("echo confirmed > /root/note").check()
            local.json("down", "--force")
            replace_folder(local.dir, tmp_path / "copy")
            local.up()
            call_only(read_at)
            with pytest.raises(coppice.DataLoss, match="lacks writes that it had confirmed"):
                machine.exec("cat /root/note")
            for host in addresses:
                call_only(host)
                assert not machine.exec("test -e /root/note").ok


def test_nor_is_a_restart_of_the_host_that_wrote_called_a_loss_by_another(tmp_path, monkeypatch):
    with LocalFleet("1GiB", hosts=2, threads=1) as local, local.connect() as fleet:
        machine = small_cluster(fleet, tmp_path, host="h1")["m0"]
        [relay] = [each.address for each in fleet.hosts() if each.name == "h0"]
        monkeypatch.setattr(fleet._connection, "_choose", lambda *_: relay)
        for count, victims in enumerate([["h0"], ["h0", "h1"]], 1):
            machine.exec("echo >> /root/note").check()
            kill(local, *victims)
            local.up()
            assert machine.read("/root/note") == b"\n" * count
