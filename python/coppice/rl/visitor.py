"""Asks visitor_server.py, on the judge's machine, to visit the agent's machines."""

import json
from importlib import resources
from typing import Any

from .. import errors
from ..blocking import Cluster
from . import judge_machine
from .handles import secret_random
from .judge_machine import JUDGE
from .wire_messages import Message

_SOCKET = "/run/visitor.sock"
_MULTICAST_BIT = 1 << 40
# Every request has a shorter limit of its own.
_TIMEOUT_S = 600
# The server passes on answers of up to 4 MiB, and JSON can take six bytes for one.
_MOST_ANSWER_BYTES = 25 << 20


def start(cluster: Cluster) -> None:
    """Requires Python in the environment."""
    source = resources.files("coppice.rl").joinpath("visitor_server.py").read_text()
    command = ["python3", "-", _SOCKET, str(len(cluster.machines))]
    cluster[JUDGE].exec(command, _TIMEOUT_S, stdin=source).check()


def disguise(cluster: Cluster) -> None:
    """Gives it a secret Ethernet address, or else a firewall could let in its known one alone.

    It is disconnected first, so that no machine of the episode hears that address.
    """
    judge_machine.disconnect(cluster)
    mac = (secret_random(cluster).getrandbits(48) & ~_MULTICAST_BIT).to_bytes(6, "big").hex(":")
    cluster[JUDGE].exec(["/usr/bin/ip", "link", "set", "eth0", "address", mac]).check()


def ask(cluster: Cluster, method: str, *arguments: object) -> Any:
    """Calls a method of Visitor. Raises TaskFailed if the visit fails, which fails a probe."""
    request = json.dumps([secret_random(cluster).getrandbits(64), method, arguments]) + "\n"
    try:
        said = cluster[JUDGE].exchange(_SOCKET, request, _TIMEOUT_S, max_output=_MOST_ANSWER_BYTES)
        answer = json.loads(said.stdout)
    except (json.JSONDecodeError, errors.Error) as error:
        if isinstance(error, errors.Error) and not errors.is_guests_doing(error):
            raise
        # The agent cannot reach this machine, so its failure must not pass for a failed probe.
        raise errors.Error(f"the judge's own machine failed: {error}") from error
    if "failure" in answer:
        raise errors.TaskFailed(f"a visit failed: {answer['failure']}")
    return answer["value"]


def call(
    cluster: Cluster,
    identity: str,
    server: tuple[str, int],
    method: str,
    request: bytes = b"",
    zeros: int = 0,
    limit_s: float = 2,
) -> Message:
    """Makes a gRPC call. The request is followed by so many `zeros`, which the guest makes."""
    answer = ask(cluster, "call", identity, *server, method, request.hex(), zeros, limit_s)
    if answer is None:
        raise errors.TaskFailed(f"{server[0]} refused {method}")
    return Message(bytes.fromhex(answer))
