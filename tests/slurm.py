"""A real Slurm of three nodes on this machine, in a network of its own that has only loopback."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from waiting import eventually

NODES = ["n0", "n1", "n2"]
CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost
SlurmUser=root
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
MessageTimeout=100
KillWait=600
StateSaveLocation={folder}/state
SlurmctldPidFile={folder}/slurmctld.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdSpoolDir={spool}/%n
SlurmdPidFile={folder}/%n.pid
SlurmdLogFile={folder}/%n.log
NodeName=n[0-2] NodeHostname=localhost Port=[6820-6822] CPUs=4 RealMemory=16384
PartitionName=all Nodes=ALL Default=YES State=UP
"""
# Slurm resolves no name on a machine whose only address is 127.0.0.1.
ISOLATE = "hostname localhost; ip link set lo up; ip address add 127.0.0.2/8 dev lo; echo; exec cat"


class Slurm:
    def __init__(self, folder: Path, namespaces_of_pid: int) -> None:
        self._enter = ["nsenter", f"--target={namespaces_of_pid}", "--net", "--uts"]
        self._env = {**os.environ, "SLURM_CONF": str(folder / "slurm.conf")}

    def start(self, *command: object, **options) -> subprocess.Popen:
        words = [*self._enter, *map(str, command)]
        return subprocess.Popen(words, env=self._env, stdin=subprocess.DEVNULL, **options)

    def run(self, *command: object) -> str:
        return self.start(*command, stdout=subprocess.PIPE, text=True).communicate()[0]


@contextmanager
def running_slurm(folder: Path) -> Iterator[Slurm]:
    (folder / "state").mkdir()
    with ExitStack() as stack:
        # It has sockets, whose paths may have only 108 bytes, and $TMPDIR may be longer.
        spool = stack.enter_context(tempfile.TemporaryDirectory(prefix="slurm-", dir="/tmp"))
        (folder / "slurm.conf").write_text(CONFIGURATION.format(folder=folder, spool=spool))
        isolate = ["unshare", "--net", "--uts", "sh", "-ec", ISOLATE]
        pipe, quiet = subprocess.PIPE, subprocess.DEVNULL
        holder = stack.enter_context(subprocess.Popen(isolate, stdin=pipe, stdout=pipe))
        assert holder.stdout and holder.stdout.readline()
        slurm = Slurm(folder, holder.pid)
        for daemon in ["slurmctld"], *(["slurmd", "-N", node] for node in NODES):
            process = slurm.start(f"/usr/sbin/{daemon[0]}", "-D", *daemon[1:], stderr=quiet)
            stack.enter_context(process)
            stack.callback(process.kill)
        eventually(lambda: slurm.run("sinfo", "-h", "-o%D %t") == "3 idle\n", "the nodes are up")
        yield slurm
