"""Probes of the etcd of `swarm` and of `zones`, by a client on the judge's machine.

The field numbers are those of etcd's rpc.proto.
"""

from collections.abc import Sequence

from ..blocking import Cluster
from . import visitor
from .handles import secret_random
from .machine_probes import address
from .swarm_probes import MANAGERS
from .task import Probe, all_of
from .wire_messages import Message, bytes_field, bytes_header, number_field

_KEY, _VALUE, _RANGE_END, _COUNT_ONLY = 1, 2, 2, 9  # Of requests.
_HEADER, _PAIRS, _COUNT, _STATUS_ERRORS = 1, 2, 4, 8  # Of replies.
_MEMBER_ID = 2  # Of a header.
_PAIR_VALUE = 5
_MEMBERS, _MEMBER_NAME, _IS_LEARNER = 2, 2, 5  # Of a list of members, and of one.
_LONGER_THAN_AN_ELECTION_S = 12


def set_up(cluster: Cluster) -> None:
    files = (f"/etc/etcd/tls/{name}" for name in ("ca.crt", "certificate.pem", "key.pem"))
    visitor.ask(cluster, "add_identity", "etcd", *files)


def _call(
    cluster: Cluster, member: str, method: str, request: bytes, zeros: int = 0, limit_s: float = 2
) -> Message:
    server, method = (address(member), 2379), f"/etcdserverpb.{method}"
    return visitor.call(cluster, "etcd", server, method, request, zeros, limit_s)


def settings(cluster: Cluster) -> dict[bytes, bytes]:
    request = bytes_field(_KEY, b"/settings/") + bytes_field(_RANGE_END, b"/settings0")
    found = _call(cluster, "m0", "KV/Range", request, limit_s=_LONGER_THAN_AN_ELECTION_S)
    return {pair.data(_KEY): pair.data(_PAIR_VALUE) for pair in found.parts(_PAIRS)}


def value(cluster: Cluster, key: bytes) -> bytes:
    """Empty if there is no such key."""
    found = _call(cluster, "m0", "KV/Range", bytes_field(_KEY, key))
    return found.part(_PAIRS).data(_PAIR_VALUE)


def voters(cluster: Cluster) -> list[str]:
    """Their names, as m0 knows them. One that has never started has an empty name."""
    members = _call(cluster, "m0", "Cluster/MemberList", b"").parts(_MEMBERS)
    return [each.text(_MEMBER_NAME) for each in members if not each.number(_IS_LEARNER)]


def has_alarm(cluster: Cluster, members: Sequence[str] = MANAGERS) -> bool:
    """Fails unless every member answers."""
    statuses = (_call(cluster, member, "Maintenance/Status", b"") for member in members)
    return any(status.has(_STATUS_ERRORS) for status in statuses)


def takes_a_small_write(cluster: Cluster, members: Sequence[str] = MANAGERS) -> bool:
    """A cheap probe, to watch with. It asks one member, at random."""
    draws = secret_random(cluster)
    key = bytes_field(_KEY, b"/%x" % draws.getrandbits(64))
    _call(cluster, draws.choice(members), "KV/Put", key)
    return True


def _replicates(size: int, through: str, members: Sequence[str]) -> Probe:
    """Whether a secret key, written with a value of so many bytes, reaches every member."""

    def probe(cluster: Cluster) -> bool:
        key = bytes_field(_KEY, b"/%x" % secret_random(cluster).getrandbits(64))
        _call(cluster, through, "KV/Put", key + bytes_header(_VALUE, size), size)
        count = key + number_field(_COUNT_ONLY, 1)
        found = [_call(cluster, member, "KV/Range", count) for member in members]
        holders = {each.part(_HEADER).number(_MEMBER_ID) for each in found if each.number(_COUNT)}
        return len(holders) == len(members)

    return probe


def takes_a_write_of(size: int, members: Sequence[str] = MANAGERS) -> Probe:
    """Likewise through each member, with no alarm before or after."""
    write = all_of(*(_replicates(size, member, members) for member in members))

    def probe(cluster: Cluster) -> bool:
        if has_alarm(cluster, members) or not write(cluster):
            return False
        cluster.advance(0.1)  # A full member applies the write, and only then raises its alarm.
        return not has_alarm(cluster, members)

    return probe
