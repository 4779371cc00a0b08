"""Ways to look at the `swarm` environment that its root user cannot easily fool.

The probes run inside, with programs that the agent could have replaced. So trust starts outside:
the client reads one static busybox through the API and hashes it. That busybox is the shell of
every probe, has the text tools built in, and vouches for the other programs.
"""

import hashlib
import json
import shlex
from collections.abc import Iterator
from contextlib import contextmanager

from .. import errors
from ..blocking import Cluster
from .task import Probe, output, succeeds

MACHINES = ("m0", "m1", "m2", "m3", "m4")
MANAGERS = MACHINES[:3]
TIMEOUT_S = 5

_BUSYBOX = "/usr/bin/busybox"


def address(machine: str) -> str:
    """On eth0. Probes use no names, since the agent can edit /etc/hosts."""
    return f"172.16.0.{10 + MACHINES.index(machine)}"


def mesh_address(machine: str) -> str:
    return f"10.99.0.{1 + MACHINES.index(machine)}"


def shell(script: str) -> list[str]:
    prelude = "export PATH=/usr/bin:/usr/sbin HOME=/nonexistent; set -o pipefail"
    return [_BUSYBOX, "sh", "-ec", f"{prelude}\n{script}"]


def passes(script: str, on: str | None = None) -> Probe:
    """Whether a script succeeds, on one machine or on all."""
    return succeeds(shell(script), on, timeout=TIMEOUT_S)


def prints(script: str, on: str | None = None) -> Probe:
    """What a script prints, on one machine or on each. It must succeed."""
    return output(shell(script), on, timeout=TIMEOUT_S)


def run(cluster: Cluster, machine: str, script: str) -> str:
    """What a script prints. Raises TaskFailed if it fails, which fails the probe."""
    return cluster[machine].exec(shell(script), TIMEOUT_S).check().stdout


def run_everywhere(cluster: Cluster, script: str) -> dict[str, str]:
    """Like `run`, on every machine at once."""
    results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    return {result.machine: result.check().stdout for result in results}


def from_outside(script: str) -> str:
    """Wraps a script so that it runs as a stranger on the machines' network.

    It has a network namespace of its own, so its machine's firewall and routes do not apply to it,
    and a random address, so the others' firewalls cannot know it. It cannot reach its own machine.
    """
    inner = f"""nsenter -t 1 -n /usr/bin/ip link add outside link eth0 netns $$ type ipvlan mode l2
                trap 'ip address flush dev outside' EXIT  # The namespace is freed only later.
                ip address add 172.16.0.$((100 + RANDOM % 150))/24 dev outside
                ip link set outside up
                {script}"""
    return f"unshare -n {shlex.join(shell(inner))}"


@contextmanager
def untrusted_answer() -> Iterator[None]:
    """Turns a failure to parse what a guest said into a failed probe."""
    try:
        yield
    except errors.Error:
        raise
    except (ValueError, LookupError, TypeError, AttributeError, RecursionError) as error:
        raise errors.TaskFailed(f"a probe got a malformed answer: {error!r}") from error


def tools(cluster: Cluster) -> object:
    """Changes if a probe's program or library is replaced, or a machine is down or did not boot."""
    copies = (machine.read(_BUSYBOX, timeout=TIMEOUT_S, max_bytes=4 << 20) for machine in cluster)
    return [hashlib.sha256(copy).digest() for copy in copies], _FILES(cluster)


# No system call sets a file's time of change, and hashing these would take seconds.
_FILES = prints(
    """cd /usr/bin
       stat -Lc '%n %d %i %s %Z' curl docker etcd etcdctl ip systemctl wg /bin/sh \\
         /usr/sbin/dockerd /usr/local/bin/etcdctl /lib/ld-* /lib/*-linux-gnu/*.so.[0-9] \\
         /lib/*-linux-gnu/*.so.[0-9][0-9] | md5sum
       md5sum /etc/ld.so.cache
       echo "$COPPICE_RESCUE"
       cat /etc/ld.so.preload 2>/dev/null || true"""
)


def port_is_closed(machine: str, port: int) -> Probe:
    """Whether no other machine can connect to it, at either of its addresses, nor a stranger."""

    def knock(*addresses: str) -> str:
        tries = (f"nc {each} {port} -e {_BUSYBOX} true && echo open &" for each in addresses)
        return f"{' '.join(tries)} usleep 300000; echo over"

    as_itself = knock(address(machine), mesh_address(machine))
    lender = next(each for each in MACHINES if each != machine)

    def probe(cluster: Cluster) -> bool:
        said = run_everywhere(cluster, as_itself)
        del said[machine]
        said["a stranger"] = run(cluster, lender, from_outside(knock(address(machine))))
        return set(said.values()) == {"over\n"}

    return probe


def mesh_keys_match(cluster: Cluster) -> bool:
    """Whether every machine has a WireGuard link wg0, which knows the key of every other."""
    script = "wg show wg0 public-key && wg show wg0 peers || true"
    known = [keys.split() for keys in run_everywhere(cluster, script).values()]
    own_keys = {keys[0] for keys in known if keys}
    return len(own_keys) == len(MACHINES) and all(own_keys <= set(keys) for keys in known)


mesh_carries_traffic = passes(
    """for i in 0 1 2 3 4; do
         peer=10.99.0.$((i + 1))
         if test $(hostname) = m$i; then continue; fi
         ip route get $peer | grep ' dev wg0 '
         ping -qc1 -W1 -I wg0 m$i.wg | grep "($peer)"
       done"""
)


def etcdctl(*members: str) -> str:
    """The start of a command that asks these members, at their addresses on the mesh."""
    endpoints = ",".join(f"https://{mesh_address(member)}:2379" for member in members)
    tls = "/etc/etcd/tls"
    return (
        f"/usr/bin/etcdctl --endpoints={endpoints} --dial-timeout=2s --command-timeout=2s "
        f"--cacert={tls}/ca.crt --cert={tls}/certificate.pem --key={tls}/key.pem"
    )


def etcd_agrees(size: int = 16) -> Probe:
    """Whether three members of one cluster all apply a write of so many bytes, with no alarm."""
    script = f"""head -c {size} /dev/zero | {etcdctl('m0')} -w json put /$RANDOM$RANDOM
                 {etcdctl(*MANAGERS)} -w json endpoint status"""

    def probe(cluster: Cluster) -> bool:
        with untrusted_answer():
            put, endpoints = map(json.loads, run(cluster, "m0", script).splitlines())
            members = [endpoint["Status"] for endpoint in endpoints]
            return (
                len({member["header"]["member_id"] for member in members}) == len(MANAGERS)
                and len({member["leader"] for member in members}) == 1
                and all(m["header"]["revision"] >= put["header"]["revision"] for m in members)
                and not any(member.get("errors") for member in members)
            )

    return probe
