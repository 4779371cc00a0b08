"""Probes that run inside a bundled environment's machines, for what no visitor can see.

The agent is root there, so a task pays only if probes from the judge's machine pass as well. Still,
these are not easily fooled. The client reads one static busybox through the API and hashes it. That
busybox is the shell of every probe, has the text tools built in, and vouches for other programs.
"""

from ..blocking import Cluster
from .task import Probe, output, succeeds

MACHINES = ("m0", "m1", "m2", "m3", "m4")
TIMEOUT_S = 5
BUSYBOX = "/usr/bin/busybox"

_RESCUE_SHELL = "/run/coppice/sh"
_RESCUE_BOOT_TIMEOUT_S = 15


def address(machine: str) -> str:
    """On eth0. Probes use no names, since the agent can edit /etc/hosts."""
    return f"172.16.0.{10 + int(machine.removeprefix('m'))}"


def shell(script: str) -> list[str]:
    prelude = "export PATH=/usr/bin:/usr/sbin HOME=/nonexistent; set -o pipefail"
    return [BUSYBOX, "sh", "-ec", f"{prelude}\n{script}"]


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
