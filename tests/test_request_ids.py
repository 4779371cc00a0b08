"""An id stands for one request. A retry gets the first answer, and any other request is refused."""

import shutil
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import grpc
import pytest
from outages import connect_to, etcd_addresses, etcdctl
from waiting import eventually

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS, FleetFolder
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

TALLY = "echo x >> /run/tally; cat /run/tally"


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet("8GiB", hosts=2, threads=2) as local:
        yield local


@pytest.fixture
def group(fleet) -> coppice.Group:
    """Two clusters on h0, and two on h1."""
    group = fleet.create("minimal", clock="stepped", host="h0").fork(4, hosts=["h0", "h1"])
    assert [each.host for each in group] == ["h0", "h0", "h1", "h1"]
    return group


@contextmanager
def refused() -> Iterator[None]:
    with pytest.raises((coppice.InvalidRequest, grpc.RpcError), match="a different request"):
        yield


def send(local: LocalFleet, method: str, request, host: int = 0):
    """For the calls to which the Python package gives ids of its own."""
    folder = FleetFolder(local.dir)
    address = folder.endpoints()[host]
    with grpc.secure_channel(address, folder.credentials(), CHANNEL_OPTIONS[:1]) as channel:
        reply = channel.unary_unary(f"/coppice.v1.Coppice/{method}")(request.SerializeToString())
    return getattr(api, f"{method}Reply").FromString(reply)


def test_no_call_takes_the_id_of_any_other(local, fleet, group):
    a, b, c, _ = group
    doomed = a.fork(2, paused=True)
    target = api.Target(cluster=a.id, machine="m0")
    sleep = api.Task(command=api.Task.Command(argv=["sleep", "1d"]))
    task = send(local, "Start", api.StartRequest(target=target, task=sleep)).task_id

    def start(cluster: coppice.Cluster) -> Callable[[str], object]:
        target = api.Target(cluster=cluster.id, machine="m0")
        return lambda id: send(
            local, "Start", api.StartRequest(request_id=id, target=target, task=sleep)
        )

    def kill(number: int) -> Callable[[str], object]:
        return lambda id: send(
            local,
            "Send",
            api.SendRequest(request_id=id, target=target, task_id=task, signal=number),
        )

    def drop(cluster: coppice.Cluster, rate: float) -> Callable[[str], object]:
        fault = api.Fault(drop=api.Fault.Drop(rate=rate))
        return lambda id: send(
            local, "Inject", api.InjectRequest(request_id=id, clusters=[cluster.id], fault=fault), 1
        )

    def resume(cluster: coppice.Cluster) -> Callable[[str], object]:
        return (
            lambda id: send(
                local,
                "Update",
                api.UpdateRequest(request_id=id, clusters=[cluster.id], paused=False),
            )
            .clusters[0]
            .id
        )

    calls: list[Callable[[str], object]] = [
        lambda id: a.protect(request_id=id),
        lambda id: c.protect(request_id=id),
        lambda id: a.unprotect(request_id=id),
        lambda id: doomed[0].prune(request_id=id),
        lambda id: doomed[1].prune(request_id=id),
        lambda id: a.fork(1, paused=True, request_id=id),
        lambda id: a.fork(1, paused=True, reseed=True, request_id=id),
        lambda id: fleet.create("minimal", paused=True, request_id=id),
        lambda id: fleet.create("minimal", paused=True, labels={"a": "b"}, request_id=id),
        lambda id: a["m0"].exec(TALLY, request_id=id),
        lambda id: a["m0"].exec("true", request_id=id),
        lambda id: a["m0"].exec(TALLY, stdin="more", request_id=id),
        lambda id: a["m1"].exec(TALLY, request_id=id),
        lambda id: b["m0"].exec(TALLY, request_id=id),
        lambda id: c["m0"].exec(TALLY, request_id=id),
        lambda id: a.advance(0.01, request_id=id),
        lambda id: a.advance(0.02, request_id=id),
        lambda id: c.advance(0.01, request_id=id),
        *(start(a), start(c), kill(signal.SIGCONT), kill(signal.SIGWINCH), resume(a), resume(c)),
        *(drop(a, 0.1), drop(a, 0.2), drop(c, 0.1)),
    ]
    answers = [call(f"call {i}") for i, call in enumerate(calls)]
    for crash in (True, False):
        digests = group.digests()
        for i, call in enumerate(calls):
            assert call(f"call {i}") == answers[i]
            for other in set(range(len(calls))) - {i}:
                with refused():
                    call(f"call {other}")
        assert group.digests() == digests
        if crash:
            local.json("down", "--force")
            local.up()


def test_a_group_command_may_be_resent_to_fewer_clusters_but_not_to_others(local, fleet, group):
    group[1].pause()
    with pytest.raises(coppice.Paused):
        group[:3].exec(TALLY, "m0", request_id="tally")
    first = (group[:1] + group[2:3]).exec(TALLY, "m0", request_id="tally")
    group[1].resume()
    for host in ("h0", "h1"):
        with connect_to(local, host) as direct:
            assert direct.get(group[2].id)["m0"].exec(TALLY, request_id="tally") == first[1]
    assert [each.stdout for each in group[2::-1].exec(TALLY, "m0", request_id="tally")] == [
        "x\n"
    ] * 3
    assert group[0]["m0"].exec(TALLY, deadline=1000, request_id="tally") == first[0]
    with refused():
        group.exec(TALLY, "m0", request_id="tally")
    assert group[3]["m0"].exec(TALLY).stdout == "x\n"


def test_of_two_requests_that_race_to_different_hosts_one_is_refused(group):
    with ThreadPoolExecutor() as pool:
        for turn in range(20):
            rivals = [
                pool.submit(each["m0"].exec, "true", request_id=f"race {turn}")
                for each in group[1:3]
            ]
            errors = {type(each.exception()) for each in rivals}
            assert errors == {type(None), coppice.InvalidRequest}


@pytest.mark.parametrize("recovery", ["replay", "checkpoint"])
def test_a_cluster_remembers_a_request_after_the_tree_has_forgotten_it(local, group, recovery):
    first = group[0]["m0"].exec(TALLY, request_id=recovery)
    local.json("down", *(["--force"] if recovery == "replay" else []))
    local.up()
    for command in ("true", TALLY):
        key = f"coppice/tree/request/{recovery}"
        assert etcdctl(local.dir, etcd_addresses(local.dir), "del", key)["deleted"] == 1
        group[0].label({"hosts have seen that": command})
        if command == TALLY:
            assert group[0]["m0"].exec(command, request_id=recovery) == first
        else:
            with refused():
                group[0]["m0"].exec(command, request_id=recovery)


def test_folders_of_the_same_name_are_told_apart(fleet, tmp_path):
    minimal = Path(__file__).parents[1] / "environments/minimal"
    first, second = (shutil.copytree(minimal, tmp_path / each / "minimal") for each in "ab")
    made = fleet.create(first, paused=True, request_id="folder")
    assert fleet.create(second, paused=True, request_id="folder") == made
    recipe = second / "environment.toml"
    recipe.write_text(recipe.read_text().swapcase())
    with refused():
        fleet.create(second, paused=True, request_id="folder")


def test_folders_that_differ_only_inside_a_large_file_are_told_apart(fleet, tmp_path):
    export = fleet.create("minimal", paused=True).export(tmp_path / "export")
    made = fleet.import_(export, paused=True, request_id="import")
    assert fleet.import_(export, paused=True, request_id="import") == made
    with open(Path(export, "m0/disk"), "r+b") as disk:
        disk.write(b"another disk")
    with refused():
        fleet.import_(export, paused=True, request_id="import")


def test_claims_go_with_their_clusters_and_random_ids_need_none(local, group):
    def claims() -> int:
        found = etcdctl(local.dir, etcd_addresses(local.dir), "get", "--prefix", "coppice/tree/req")
        return found["count"]

    group[0]["m0"].exec("true", request_id="claimed")
    key = ["get", "coppice/tree/request/claimed"]
    assert "kvs" in etcdctl(local.dir, etcd_addresses(local.dir), *key)
    before = claims()
    group.exec("true")
    assert claims() <= before
    group[0].prune()
    eventually(lambda: "kvs" not in etcdctl(local.dir, etcd_addresses(local.dir), *key), "it goes")


@pytest.mark.parametrize("id", ["each", "random:each"])
def test_a_repeat_of_exec_each_may_leave_out_clusters_and_may_change_no_command(group, id):
    commands = [f"echo {word} >>/run/tally; cat /run/tally" for word in "abcd"]
    first = group.exec_each(commands, "m0", request_id=id)
    assert group[1:3].exec_each(commands[1:3], "m0", request_id=id) == first[1:3]
    assert group[:1].exec_each(commands[:1], "m0", request_id=id) == first[:1]
    with refused():
        group[:2].exec_each(commands[1:3], "m0", request_id=id)
    assert [each.stdout.strip() for each in group.exec("cat /run/tally", "m0")] == list("abcd")


def test_an_unused_id_is_taken_whatever_it_ends_with(fleet):
    cluster = fleet.create("minimal", clock="stepped")

    def advances_once(id: str) -> None:
        before = cluster.status().moment.seconds
        for _ in "12":
            cluster.advance(1, request_id=id)
            assert round(cluster.status().moment.seconds - before) == 1

    assert cluster["m0"].exec(TALLY, request_id="job").stdout == "x\n"
    for id in "job/0/0", "job/0/0/input", "next/0/0", "long/cancelled":
        advances_once(id)
    assert cluster["m0"].exec(TALLY, request_id="next").stdout == "x\nx\n"
    with pytest.raises(coppice.DeadlineExceeded):
        cluster.advance(1e6, request_id="long", deadline=0.2)

    before = cluster.status().moment
    with ThreadPoolExecutor() as threads:
        advance = threads.submit(cluster.advance, 1e6, request_id="step/1/2")
        eventually(lambda: cluster.status().moment != before, "it has begun")
        cluster.pause()
    assert isinstance(advance.exception(), coppice.Paused)
