"""Wrong answers and refusals that have yet to be mended. docs/known-issues.md describes them."""

from pathlib import Path

import grpc
import pytest
from waiting import PATIENCE_S

import coppice
from coppice.fleet_folder import PING_TIMEOUT_MS, FleetFolder, channel_options
from coppice.local import LocalFleet
from coppice.v1 import coppice_pb2 as api

PAIR = Path(__file__).parent / "audit/pair"


def is_open(reason: str, raises: type[Exception] = AssertionError):
    return pytest.mark.xfail(reason=reason, raises=raises, strict=True)


@is_open("the request's digest covers every cluster's command", coppice.InvalidRequest)
def test_a_repeat_of_exec_each_may_leave_out_a_cluster(fleet):
    group = fleet.create(PAIR, "stepped").fork(2)
    first = group.exec_each(["echo a", "echo b"], "m0", request_id="each")
    assert group[:1].exec_each(["echo a"], "m0", request_id="each") == first[:1]


@is_open("a cluster keeps its tasks under keys that are valid ids", coppice.InvalidRequest)
def test_an_unused_id_is_taken_whatever_it_ends_with(fleet):
    cluster = fleet.create(PAIR, "stepped")
    cluster["m0"].exec("true", request_id="job")
    before = cluster.status().moment.seconds
    cluster.advance(1, request_id="job/0/0")
    assert cluster.status().moment.seconds > before


@is_open("in machine version 2, how long an agent has been silent is no part of a cut")
def test_a_fork_of_version_2_remembers_a_frozen_agent(fleet):
    parent = fleet.create(PAIR, "stepped", machine_version=2, arch="riscv64")
    freeze = "sleep 0.1; echo 1 >/sys/fs/cgroup/system.slice/cgroup.freeze"
    parent["m1"].exec(f"setsid sh -c '{freeze}' >/dev/null 2>&1 &").check()
    parent.advance(1)
    parent["m1"].exec("true", timeout=1)
    parent.advance(15)
    [fork] = parent.fork(1)
    [first], [second] = (each.exec("true", "m1", timeout=10) for each in (parent, fork))
    assert first.timed_out == second.timed_out


@is_open("a request's lists are counted only once it has been parsed")
def test_a_request_with_too_many_targets_is_refused_within_the_budget():
    request = api.ExecRequest(targets=[api.Target()]).SerializeToString() * (10 << 20)
    with LocalFleet("512MiB", threads=1) as local, local.connect() as fleet:
        folder, options = FleetFolder(local.dir), channel_options(100 * PING_TIMEOUT_MS)
        with grpc.secure_channel(folder.endpoints()[0], folder.credentials(), options) as channel:
            with pytest.raises(grpc.RpcError):
                channel.unary_unary("/coppice.v1.Coppice/Exec")(request, timeout=PATIENCE_S)
        status = Path(f"/proc/{fleet.hosts()[0].pid}/status").read_text()
    assert int(status.split("VmHWM:")[1].split()[0]) < 512 << 10
