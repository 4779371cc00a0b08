"""Probes that run inside a bundled environment's machines, for what no visitor can see.

The agent is root there, so a task pays only if probes from the judge's machine pass as well. Still,
these are not easily fooled. The client reads one static busybox through the API and hashes it. That
busybox is the shell of every probe, has the text tools built in, and vouches for other programs.
"""

import hashlib

from .. import errors
from ..blocking import Cluster
from ..values import Result
from .judge_machine import JUDGE
from .task import Probe, output, succeeds

MACHINES = ("m0", "m1", "m2", "m3", "m4")
TIMEOUT_S = 5

_BUSYBOX = "/usr/bin/busybox"
_RESCUE_SHELL = "/run/coppice/sh"
_RESCUE_BOOT_TIMEOUT_S = 15
# A file's name can hold a newline but no slash, so it cannot forge another file's line.
_LIST_PROGRAMS = """stat -c '%Z %A %d %i %s %n' /usr/*bin/* /usr/local/*bin/* \
                      /usr/lib/cni/* /usr/lib/systemd/* /usr/lib/postgresql/*/bin/* /usr/libexec/* \
                      /usr/libexec/*/* /usr/lib/*-linux-gnu/systemd/* 2>/dev/null || true"""
_MOST_LISTED_BYTES = 1 << 20


def address(machine: str) -> str:
    """On eth0. Probes use no names, since the agent can edit /etc/hosts."""
    return f"172.16.0.{10 + MACHINES.index(machine)}"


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


def programs(*paths: str) -> Probe:
    """Changes if a machine is down or did not boot, or if a program is changed, removed or hidden.

    It also follows the links of those that probes use, and of these, relative to /usr/bin.
    """
    # No system call sets a file's time of change, and hashing these would take seconds.
    files = prints(
        f"""cd /usr/bin
            stat -Lc '%n %d %i %s %Z' curl ip systemctl /bin/sh {" ".join(paths)} /lib*/ld-* \\
              /lib/*-linux-gnu/*.so.[0-9] /lib/*-linux-gnu/*.so.[0-9][0-9] | md5sum
            md5sum /etc/ld.so.cache
            echo "$COPPICE_RESCUE"
            cat /etc/ld.so.preload 2>/dev/null || true"""
    )

    def probe(cluster: Cluster) -> object:
        copies = [
            result.check().stdout_bytes
            for path in (_BUSYBOX, "/proc/self/exe")  # The guest agent does the reading.
            for result in cluster.read(path, timeout=TIMEOUT_S, max_bytes=4 << 20)
        ]
        hashes = [hashlib.sha256(copy).digest() for copy in copies]
        return hashes, files(cluster), *_changed_programs(cluster)

    return probe


def _changed_programs(cluster: Cluster) -> list[tuple[str, str]]:
    """The machine and name of each that differs from the judge's, or is new and has an old name."""
    booted = cluster[JUDGE].exec(shell("awk '/^btime/ { printf $2 }' /proc/stat")).check().stdout

    def listed(result: Result) -> set[tuple[bool, str]]:
        """An environment's set-up may have linked to a program, before the judge's boot."""
        lines = (line.partition(" ") for line in result.check().stdout.split("\n"))
        return {(changed > booted, rest) for changed, _, rest in lines if rest[:1] not in ("", "d")}

    def names(found: set[tuple[bool, str]]) -> set[str]:
        return {rest.rpartition("/")[2] for _, rest in found}

    command = shell(_LIST_PROGRAMS)
    installed = listed(cluster[JUDGE].exec(command))
    return [
        (result.machine, name)
        for result in cluster.exec(command, timeout=TIMEOUT_S, max_output=_MOST_LISTED_BYTES)
        for name in sorted(names(listed(result) ^ installed) & names(installed))
    ]


def nothing_is_under_way(cluster: Cluster) -> bool:
    """Whether no machine has anything in hand that could yet bring a repair into effect.

    That is a boot or a shutdown, a job or a timer of systemd's, a script, or a process that an
    action left behind. A machine that is off has nothing in hand.
    """
    # Late in a shutdown systemctl prints nothing.
    script = """case $(systemctl is-system-running) in running | degraded) ;; *) exit 1; esac
                test $(systemctl show --value -p NJobs) = 0
                test -z "$(systemctl list-units --no-legend --type timer --state waiting)"
                cd /sys/fs/cgroup/system.slice
                for command in coppice-agent.service/coppice-command-*; do
                  grep -q "/$command$" /proc/self/cgroup || test -z "$(cat $command/cgroup.procs)"
                done
                programs=$(ls -l $(sed 's|.*|/proc/&/exe|' */cgroup.procs) || true)
                ! echo "$programs" | grep -E '/(bash|dash|perl|python3[.0-9]*)$'"""
    results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    if any(isinstance(each.error, errors.MachineDown) for each in results):  # It may have reset.
        results = cluster.exec(shell(script), timeout=TIMEOUT_S)
    return all(each.ok or isinstance(each.error, errors.MachineDown) for each in results)
