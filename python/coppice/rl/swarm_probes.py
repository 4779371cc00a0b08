"""Probes that run inside the `swarm` environment's machines, for what no visitor can see.

The agent is root there, so a task pays only if probes from the judge's machine pass as well. Still,
these are not easily fooled. The client reads one static busybox through the API and hashes it. That
busybox is the shell of every probe, has the text tools built in, and vouches for other programs.
"""

import hashlib

from .. import errors
from ..blocking import Cluster
from .task import Probe, output, succeeds

MACHINES = ("m0", "m1", "m2", "m3", "m4")
MANAGERS = MACHINES[:3]
TIMEOUT_S = 5

_BUSYBOX = "/usr/bin/busybox"
_RESCUE_SHELL = "/run/coppice/sh"
_RESCUE_BOOT_TIMEOUT_S = 15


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


def examine_disk(cluster: Cluster, machine: str, script: str) -> str:
    """Cuts a machine's power, and runs a script on its disk, which takes it out of service.

    This one probe trusts nothing that the agent could change. The kernel, the guest agent and the
    shell come from boot files that no guest can write. Use only BusyBox's built-in programs.
    """
    cluster[machine].reboot(rescue=True)
    return (
        cluster[machine].exec([_RESCUE_SHELL, "-ec", script], _RESCUE_BOOT_TIMEOUT_S).check().stdout
    )


def tools(cluster: Cluster) -> object:
    """Changes if a program that probes use is replaced, or a machine is down or did not boot."""
    copies = [
        result.check().stdout_bytes
        for path in (_BUSYBOX, "/proc/self/exe")  # The guest agent does the reading.
        for result in cluster.read(path, timeout=TIMEOUT_S, max_bytes=4 << 20)
    ]
    return [hashlib.sha256(copy).digest() for copy in copies], _FILES(cluster)


# No system call sets a file's time of change, and hashing these would take seconds.
_FILES = prints(
    """cd /usr/bin
       stat -Lc '%n %d %i %s %Z' curl docker etcd etcdctl ip systemctl wg /bin/sh \\
         /usr/sbin/dockerd /usr/local/bin/etcdctl /lib*/ld-* /lib/*-linux-gnu/*.so.[0-9] \\
         /lib/*-linux-gnu/*.so.[0-9][0-9] | md5sum
       md5sum /etc/ld.so.cache
       echo "$COPPICE_RESCUE"
       cat /etc/ld.so.preload 2>/dev/null || true"""
)


def none_is_booting(cluster: Cluster) -> bool:
    """Nor shutting down. A machine that is off is doing neither."""
    # Late in a shutdown it prints nothing.
    script = "case $(systemctl is-system-running) in running | degraded) ;; *) exit 1; esac"
    results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    if any(isinstance(each.error, errors.MachineDown) for each in results):  # It may have reset.
        results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    return all(each.ok or isinstance(each.error, errors.MachineDown) for each in results)


def docker_runs_on(machine: str) -> Probe:
    """Waits for a boot to end. It leaves Docker's socket alone, as a connection could start it."""
    script = "systemctl is-system-running --wait || true; pidof dockerd"
    return succeeds(shell(script), machine)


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
