"""A client shuns a host that has failed, and asks where its clusters are. That must stay cheap."""

import time
from collections.abc import Iterator

import pytest

import coppice
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("4GiB", hosts=2, threads=2) as local:
        yield local


@pytest.fixture
def group(local) -> Iterator[coppice.Group]:
    with local.connect() as fleet, fleet.create("minimal", "stepped", host="h0") as base:
        yield base.fork(16, paused=True, hosts=["h1"])


def shun_its_host(group: coppice.Group) -> list[object]:
    """Gives the List requests that the other host is sent from now on."""
    connection, requests = group._connection, []
    shunned = group[0]._record.host_address
    [other] = set(connection._endpoints) - {shunned}
    methods = connection._channel(other).methods
    send = methods["List"]

    def counted(request, **options):
        requests.append(request)
        return send(request, **options)

    methods["List"] = counted
    connection._failed_at[shunned] = time.monotonic()
    # Or a slow test would ask for a revision.
    connection._first_sends.has_fresh_revision = lambda: True  # type: ignore[assignment]
    return requests


@pytest.mark.parametrize("kept", [0, 2])
def test_a_prune_does_not_ask_after_what_it_has_pruned(local, group, kept):
    lists = shun_its_host(group)
    if kept:
        group.keep(group[:kept])
    else:
        group.prune()
    assert lists == []
    with local.connect() as witness:
        left = {each.id for each in witness.list()} & {each.id for each in group}
    assert left == {each.id for each in group[:kept]}


def test_one_call_finds_the_rest_of_a_group_that_is_mostly_pruned(group):
    group[:-1].prune()
    lists = shun_its_host(group)
    records = [each._record for each in group]
    records[-1].host = "where it was"
    request = api.EnvironmentsRequest()
    group._connection.call("Environments", request, object, records)
    assert len(lists) == 1
    assert records[-1].host == "h1"
