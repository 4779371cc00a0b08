"""Ways to look at the `swarm` environment that its root user cannot easily fool.

The probes run inside, with programs that the agent could have replaced. So trust starts outside:
the client reads one static busybox through the API and hashes it. That busybox is the shell of
every probe, has the text tools built in, and vouches for the other programs.
"""

import hashlib
from collections.abc import Sequence

from ..blocking import Cluster
from .task import Probe, output, succeeds

MACHINES = ("m0", "m1", "m2", "m3", "m4")
MANAGERS = MACHINES[:3]

_BUSYBOX = "/usr/bin/busybox"


def shell(script: str) -> list[str]:
    prelude = "export PATH=/usr/bin:/usr/sbin HOME=/nonexistent; set -o pipefail"
    return [_BUSYBOX, "sh", "-ec", f"{prelude}\n{script}"]


def tools(cluster: Cluster) -> object:
    """Changes if a probe's program or library is replaced, or a machine is down."""
    copies = (machine.read(_BUSYBOX, timeout=5, max_bytes=4 << 20) for machine in cluster)
    return [hashlib.sha256(copy).digest() for copy in copies], _FILES(cluster)


# No system call sets a file's time of change, and hashing these would take seconds.
_FILES = output(
    shell(
        """stat -Lc '%n %i %s %Z' /usr/bin/curl /usr/bin/docker /usr/bin/systemctl \\
             /usr/bin/etcdctl /usr/local/bin/etcdctl /usr/lib/*-linux-gnu/*.so.? | md5sum
           cat /etc/ld.so.preload 2>/dev/null || true"""
    )
)

_REPLICAS = output(
    shell(
        """tasks=$(docker service ps --quiet --filter desired-state=running web)
           format='{{if eq .Status.State "running"}}{{.Status.ContainerStatus.ContainerID}}{{end}}'
           docker inspect --type task --format "$format" $tasks | cut -c-12"""
    ),
    on="m0",
)


def web_answers(on: Sequence[str] | None = None, within_s: float = 1) -> Probe:
    """Whether port 80 of each machine reaches five or more replicas, and never fails.

    A replica answers with its container's id, which must be one that Swarm says is running. So a
    stand-in on port 80 will not do.
    """

    def probe(cluster: Cluster) -> bool:
        replicas = set(_only(_REPLICAS(cluster)).split())
        if len(replicas) < 5:
            return False
        # One client at a time, so that the load balancer's round robin shows it every replica.
        urls = f"'http://127.0.0.1/cgi-bin/hostname?[1-{len(replicas)}]'"
        ask = shell(f"curl -q -fsS --fail-early --max-time {within_s} {urls}")
        return all(set(_only(output(ask, m)(cluster)).split()) == replicas for m in on or MACHINES)

    return probe


nodes_are_ready = succeeds(
    shell(
        """nodes=$(docker node ls --format '{{.Hostname}} {{.Status}} {{.Availability}}')
           for m in m0 m1 m2 m3 m4; do echo "$nodes" | grep -x "$m Ready Active"; done"""
    ),
    on="m0",
)

mesh_is_whole = succeeds(shell("for i in 1 2 3 4 5; do ping -qc1 -W1 10.99.0.$i; done"))


def etcdctl(member: str) -> str:
    """The start of a command that asks one member, at its address on the mesh."""
    address = f"https://10.99.0.{MACHINES.index(member) + 1}:2379"
    return f"/usr/local/bin/etcdctl --endpoints={address} --dial-timeout=2s --command-timeout=2s"


def etcd_agrees(size: int = 16) -> Probe:
    """Whether so many random bytes, written to one member, can be read from each of the others."""
    write = f"""value=$(head -c {size // 2} /dev/urandom | xxd -p -c0)
                echo -n "$value" | {etcdctl('m0')} put /probe"""
    reads = [
        f'test "$({etcdctl(m)} get --print-value-only /probe)" = "$value"' for m in ("m1", "m2")
    ]
    return succeeds(shell("\n".join([write, *reads])), on="m0")


def _only(printed: object) -> str:
    assert isinstance(printed, list)
    return str(printed[0])
