"""Lets this machine's kubectl and docker, and their client libraries, drive one cluster."""

from __future__ import annotations

import ipaddress
import json
import math
import statistics
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import urlsplit

from .. import arguments, errors
from ..v1 import coppice_pb2 as api
from .forward import Forward
from .machine import Machine
from .wall_pace import WallPace

if TYPE_CHECKING:
    from .cluster import Cluster

DEFAULT_MAX_LAG_S = 30.0

_DOCKER_SOCKET = "/run/docker.sock"
_FIRST_ADDRESS = ipaddress.ip_address("172.16.0.10")
_TIMEOUT_S = 30
# An agent may have changed the context of root's own file.
_PRINT_KUBECONFIG = """
    test ! -r /etc/kubernetes/admin.conf || export KUBECONFIG=/etc/kubernetes/admin.conf
    exec kubectl config view --raw --flatten --minify --output json"""
# A guest is not trusted, and other fields can name a program to run here, or a file to read.
_CLUSTER_FIELDS = ("certificate-authority-data",)
_USER_FIELDS = ("client-certificate-data", "client-key-data", "token")


@asynccontextmanager
async def kubeconfig(
    cluster: Cluster, machine: Machine, host_date: bool, max_lag_s: float | None
) -> AsyncIterator[str]:
    printed = await machine.exec(["sh", "-c", _PRINT_KUBECONFIG], _TIMEOUT_S)
    try:
        found = json.loads(printed.stdout)
        server, user = found["clusters"][0]["cluster"], found["users"][0]["user"]
        address = urlsplit(server["server"])
        name, port = address.hostname or "", address.port or 443
        server, user = _texts(server, _CLUSTER_FIELDS), _texts(user, _USER_FIELDS)
    except (AttributeError, LookupError, TypeError, ValueError):
        raise errors.TaskFailed(
            f"{machine.name} has no kubeconfig to give. Name a machine on which kubectl works. "
            f"It said: {printed.stderr.strip()[-300:] or 'nothing'}"
        ) from None
    control_plane = _machine_at(cluster, name) or machine
    async with _leading_to(cluster, control_plane, port, host_date, max_lag_s) as local_port:
        server |= {"server": f"https://127.0.0.1:{local_port}", "tls-server-name": name}
        # Tools cache by a context's name, so each cluster has its own.
        own = f"coppice-{cluster.id}"
        config = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": own, "cluster": server}],
            "users": [{"name": own, "user": user}],
            "contexts": [{"name": own, "context": {"cluster": own, "user": own}}],
            "current-context": own,
        }
        with tempfile.TemporaryDirectory(prefix="coppice-") as folder:
            path = Path(folder, "kubeconfig")
            path.touch(0o600)
            path.write_text(json.dumps(config, indent=2))
            yield str(path)


@asynccontextmanager
async def docker_host(
    cluster: Cluster, machine: Machine, host_date: bool, max_lag_s: float | None
) -> AsyncIterator[str]:
    if not (await machine.exec(["test", "-S", _DOCKER_SOCKET], _TIMEOUT_S)).ok:
        raise errors.TaskFailed(
            f"{machine.name} has no {_DOCKER_SOCKET}. Name a machine that runs Docker."
        )
    async with _leading_to(cluster, machine, _DOCKER_SOCKET, host_date, max_lag_s) as local_port:
        yield f"tcp://127.0.0.1:{local_port}"


def _texts(given: dict[str, Any], fields: tuple[str, ...]) -> dict[str, str]:
    return {field: given[field] for field in fields if isinstance(given.get(field), str)}


def _machine_at(cluster: Cluster, host: str) -> Machine | None:
    for index, machine in enumerate(cluster.machines):
        if host in (machine.name, str(_FIRST_ADDRESS + index)):
            return machine
    return None


@asynccontextmanager
async def _leading_to(
    cluster: Cluster, machine: Machine, port: int | str, host_date: bool, max_lag_s: float | None
) -> AsyncIterator[int]:
    limit_s = arguments.seconds(
        "max_lag", math.inf if max_lag_s is None else max_lag_s, zero_ok=True, most=math.inf
    )
    task = arguments.connecting(port)
    if host_date:
        await _set_host_date(cluster)
    async with WallPace(cluster, limit_s) as pace, Forward(
        lambda: machine._start(api.StartRequest(task=task)),
        local_port=0,
        note_failure=pace.note_failure,
        before_sending=pace.catch_up,
    ) as forward:
        yield forward.port


async def _set_host_date(cluster: Cluster) -> None:
    """Moves all clocks alike, by what most of them lack, so that one that is wrong stays so."""
    dates = await cluster.exec(["date", "+%s.%N"], timeout=_TIMEOUT_S)
    try:
        guests_s = statistics.median_low(float(each.stdout) for each in dates if each.ok)
    except ValueError:
        raise errors.TaskFailed(f"the machines of {cluster.id} do not tell their date") from None
    if (behind_s := time.time() - guests_s) >= 0:
        await cluster.jump(seconds=behind_s)
    else:
        for name in cluster._record.machines:
            await cluster[name].skew(seconds=behind_s)
