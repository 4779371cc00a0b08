"""What Swarm's managers say, to a client on the judge's machine that has a manager's certificate.

The field numbers are those of SwarmKit's objects.proto, specs.proto and types.proto.
"""

from dataclasses import dataclass

from .. import errors
from ..blocking import Cluster
from . import visitor
from .judge_machine import JUDGE
from .machine_probes import MACHINES, address, run
from .swarm_probes import MANAGERS
from .task import all_of, any_of, eventually
from .wire_messages import Message, bytes_field, number_field

SESSION_LASTS_S = 17  # Three heartbeats of up to 5.5 s.

_CERTIFICATES = "/var/lib/docker/swarm/certificates"
_TASK_READY, _TASK_RUNNING = 384, 512
_UPDATING, _ROLLING_BACK = 1, 4
_NODE_READY, _NODE_ACTIVE = 2, 0
_CUT_OFF = "OUTPUT -p tcp --dport 2377 -j REJECT --reject-with tcp-reset"


@dataclass(frozen=True)
class Container:
    image: str
    has_own_command: bool
    """Whether the image's is overridden."""
    variables: tuple[str, ...]
    spec: bytes
    """All that it is started with."""


@dataclass(frozen=True)
class Service:
    id: bytes
    container: Container
    is_changing: bool
    was_updated: bool


@dataclass(frozen=True)
class Replica:
    node_id: str
    container: Container
    is_running: bool
    pid: int


@dataclass(frozen=True)
class Node:
    name: str
    is_up: bool
    is_active: bool
    """Whether it is neither drained nor paused."""


def set_up(cluster: Cluster) -> None:
    # OpenSSL refuses a key with Swarm's own headers.
    cluster[JUDGE].exec(f"sed '/:/d; /^$/d' {_CERTIFICATES}/swarm-node.key >/run/swarm.key").check()
    files = f"{_CERTIFICATES}/swarm-root-ca.crt", f"{_CERTIFICATES}/swarm-node.crt"
    visitor.ask(cluster, "add_identity", "swarm", *files, "/run/swarm.key")


def service(cluster: Cluster, name: str) -> Service:
    for each in _list(cluster, "Services", bytes_field(1, name.encode())):
        is_changing = each.part(5).number(1) in (_UPDATING, _ROLLING_BACK)
        container = _container(each.part(3).data(2))
        return Service(
            each.data(1), container, is_changing, was_updated=each.part(10).number(1) > 0
        )
    raise errors.TaskFailed(f"Swarm has no service {name}")


def replicas(cluster: Cluster, of: Service) -> list[Replica]:
    """Those that Swarm wants to run, now or next."""
    wanted = number_field(6, _TASK_READY) + number_field(6, _TASK_RUNNING)
    return [
        Replica(
            node_id=each.text(6),
            container=_container(each.data(3)),
            is_running=each.part(9).number(2) == _TASK_RUNNING,
            pid=each.part(9, 5).number(2),
        )
        for each in _list(cluster, "Tasks", bytes_field(4, of.id) + wanted)
    ]


def nodes(cluster: Cluster) -> dict[str, Node]:
    """By id."""
    return {
        each.text(1): Node(
            name=each.part(4).text(1),
            is_up=each.part(5).number(1) == _NODE_READY,
            is_active=each.part(3).number(4) == _NODE_ACTIVE,
        )
        for each in _list(cluster, "Nodes", b"")
    }


def machines_not_up(cluster: Cluster) -> list[str]:
    up = {node.name for node in nodes(cluster).values() if node.is_up}
    return [machine for machine in MACHINES if machine not in up]


def _all_are_up(cluster: Cluster) -> bool:
    return not machines_not_up(cluster)


def _end_their_sessions(cluster: Cluster) -> bool:
    """Cuts the machines that stay down off from the managers, until their sessions have expired.

    It does nothing, and gives false, if one of them has no connection to a manager.
    """
    cluster.advance(1)  # A machine may be registering.
    down = machines_not_up(cluster)
    connections = "/usr/bin/ss --no-header --tcp state established dport = 2377"
    if not all(run(cluster, machine, connections) for machine in down):
        return False
    for machine in down:
        run(cluster, machine, f"iptables -I {_CUT_OFF}")
    if down:
        cluster.advance(SESSION_LASTS_S)
    for machine in down:
        run(cluster, machine, f"iptables -D {_CUT_OFF}")
    return True


every_node_is_up = any_of(_all_are_up, all_of(_end_their_sessions, eventually(_all_are_up, 20)))
"""Swarm calls a node down after three heartbeats of 5 s, which is less than a watch.

Docker also leaves a working node down for good, if it registers just as its last heartbeat expires.
That is chance, so the judge has such a node register again.
"""


def every_manager_answers(cluster: Cluster) -> bool:
    return all(_list(cluster, "Services", b"", manager) for manager in MANAGERS)


def _list(cluster: Cluster, kind: str, filters: bytes, manager: str = "m0") -> list[Message]:
    server, method = (address(manager), 2377), f"/docker.swarmkit.v1.Control/List{kind}"
    return visitor.call(cluster, "swarm", server, method, bytes_field(1, filters)).parts(1)


def _container(task_spec: bytes) -> Container:
    container = Message(task_spec).part(1)
    has_own_command = container.has(3) or container.has(4)
    return Container(container.text(1), has_own_command, tuple(container.texts(5)), task_spec)
