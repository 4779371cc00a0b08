"""A client goes back to a host that once failed it, if the others cannot serve."""

import shutil
from collections.abc import Iterator
from contextlib import closing

import pytest
from outages import Wire, etcd_addresses, free_address, joined
from waiting import PATIENCE_S

import coppice
from coppice.local import LocalFleet


@pytest.fixture
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="1GiB", threads=2, env={"COPPICE_REBALANCE": "off"}) as local:
        yield local


def cut(wire: Wire) -> None:
    wire.cut = {"requests", "replies"}
    wire.drop_connections()


def test_a_client_returns_to_a_host_when_its_new_one_loses_etcd(local, tmp_path):
    with local.connect() as fleet:
        [near] = fleet.hosts()
    with (
        closing(Wire(near.address)) as to_near,
        closing(Wire(etcd_addresses(local.dir)[0])) as to_etcd,
        joined(local, "far", [to_etcd.address]),
    ):
        with local.connect() as fleet:
            [far] = [each for each in fleet.hosts() if each.name == "far"]
        shutil.copytree(local.dir / "tls/client", tmp_path / "tls/client")
        (tmp_path / "endpoints").write_text(to_near.address)
        with coppice.connect(tmp_path, patience=PATIENCE_S) as client:
            client.list()
            (tmp_path / "endpoints").write_text(f"{to_near.address}\n{far.address}")
            cut(to_near)
            client.list()
            to_near.cut = set()
            cut(to_etcd)
            assert client.list() == []


def test_a_client_returns_to_an_owner_that_no_other_host_can_reach(local):
    with (
        closing(Wire(free_address())) as from_hosts,
        closing(Wire(from_hosts.target)) as from_client,
        joined(local, "far", behind=from_hosts),
        coppice.connect(local.dir, patience=PATIENCE_S) as client,
    ):
        cluster = client.create("minimal", clock="stepped", host="far")
        digest = cluster.digest()
        cut(from_client)
        cluster._record.host_address = from_client.address
        assert cluster.digest() == digest  # By way of the other host.
        from_client.cut = set()
        cut(from_hosts)
        cluster._record.host_address = from_client.address
        assert cluster.digest() == digest
