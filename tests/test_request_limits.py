"""No request is long enough, and no client has enough calls open, to stop a host."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path

import grpc
import pytest
from waiting import PATIENCE_S

import coppice
from coppice.fleet_folder import CHANNEL_OPTIONS, PING_TIMEOUT_MS, FleetFolder, channel_options
from coppice.local import BUILD, PROGRAM, LocalFleet
from coppice.v1 import coppice_pb2 as api

CALLS_OF_A_CONNECTION = 12_288


@pytest.fixture
def stepped(fleet) -> coppice.Cluster:
    return fleet.create("minimal", clock="stepped")


def test_a_digest_of_a_long_list(fleet, stepped):
    other = stepped.fork(1)[0]
    other["m0"].exec("true")
    digests = fleet.group([stepped, other] * 75_000).digests()
    assert digests == [stepped.digest(), other.digest()] * 75_000


def test_a_list_beyond_the_limit_is_refused(fleet, stepped):
    with pytest.raises(coppice.InvalidRequest, match="the most is 262144"):
        fleet.group([stepped] * 262_145).digests()
    with pytest.raises(coppice.InvalidRequest, match="65536 machines"):
        fleet.group([stepped] * 20_000).exec("true")


def test_a_long_list_is_not_worked_through_for_each_cluster_of_another(fleet, stepped):
    many, names = fleet.group([stepped] * 25_000), [f"key{i}" for i in range(200_000)]
    with pytest.raises(coppice.InvalidRequest, match="names 200000 machines"):
        many.partition(["m0"] * len(names))
    with pytest.raises(coppice.InvalidRequest, match="keys of the labels"):
        many.label(dict.fromkeys(names, ""))
    with pytest.raises(coppice.InvalidRequest, match="keys of the labels"):
        fleet.list({"k" * (1 << 20): "value"})


def test_a_cluster_that_is_named_often_needs_room_once(fleet, stepped):
    stepped.pause()
    fleet.group([stepped] * 1000).resume()


def test_a_long_command_for_a_group_is_refused(stepped):
    group = stepped.fork(48)
    with pytest.raises(coppice.InvalidRequest, match="pass its data as input"):
        group.exec("echo " + "x" * (5 << 20))
    assert set(group.digests()) == {stepped.digest()}


def test_an_environment_that_names_a_machine_twice_is_refused(fleet, tmp_path):
    (tmp_path / "data").write_bytes(bytes(8 << 20))
    (tmp_path / "environment.toml").write_text(
        f'machines = 1\n[[files]]\nfrom = "data"\nto = "/root/data"\non = {["m0"] * 130}\n'
    )
    with pytest.raises(coppice.BadEnvironment, match='"m0" is named twice'):
        fleet.create(tmp_path)


async def open_too_many(fleet_dir: Path) -> None:
    folder = FleetFolder(fleet_dir)
    address = folder.endpoints()[0]
    options = CHANNEL_OPTIONS[:1]  # No pings, since a late answer to one would end every call.
    async with grpc.aio.secure_channel(address, folder.credentials(), options) as link:
        events = link.unary_stream(
            "/coppice.v1.Coppice/Events",
            api.EventsRequest.SerializeToString,
            api.Event.FromString,
        )
        request = api.EventsRequest(with_start=True)
        calls = []
        for _ in range(CALLS_OF_A_CONNECTION // 512):
            calls += [events(request) for _ in range(512)]
            await asyncio.gather(*(call.read() for call in calls[-512:]))
        with pytest.raises(grpc.aio.AioRpcError, match="too many calls are open"):
            await events(request).read()
        subprocess.run([PROGRAM, "hosts", f"--dir={fleet_dir}"], check=True)
        os._exit(0)  # grpc.aio can hang as it shuts down with this many calls.


def test_calls_beyond_the_limit_are_refused_and_other_clients_are_served():
    with LocalFleet("4GiB", threads=1) as local:
        subprocess.run([BUILD / "bin/python", "-B", __file__, local.dir], check=True, timeout=300)


if __name__ == "__main__":
    asyncio.run(open_too_many(Path(sys.argv[1])))


@pytest.mark.parametrize(
    "method, part",
    [
        ("Exec", api.ExecRequest(targets=[api.Target()] * 1024)),
        ("Start", api.StartRequest(task=api.Task(command=api.Task.Command(argv=[""] * 1024)))),
    ],
    ids=["targets", "arguments"],
)
def test_a_request_with_millions_of_fields_is_refused_within_the_budget(method, part):
    request = part.SerializeToString() * (10 << 10)
    with LocalFleet("512MiB", threads=1) as local, local.connect() as fleet:
        folder, options = FleetFolder(local.dir), channel_options(100 * PING_TIMEOUT_MS)
        with grpc.secure_channel(folder.endpoints()[0], folder.credentials(), options) as channel:
            with pytest.raises(grpc.RpcError, match="over 2097152 fields"):
                channel.unary_unary(f"/coppice.v1.Coppice/{method}")(request, timeout=PATIENCE_S)
        status = Path(f"/proc/{fleet.hosts()[0].pid}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 512 << 10
