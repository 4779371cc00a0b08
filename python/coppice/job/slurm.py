"""What Slurm says about this task. Outside `srun`, it is the only task of its step."""

import os
import re
import subprocess
import uuid
from dataclasses import dataclass

from .options import JobError

MIB = 1 << 20
ANSWER_SECONDS = 30


@dataclass(frozen=True)
class Step:
    name: str
    rank: int = 0
    tasks: int = 1
    nodes: int = 1
    node: str = "local"

    @staticmethod
    def current() -> "Step":
        env = os.environ
        # A batch script has SLURM_NTASKS too, though only one copy of it runs.
        if "SLURM_STEP_NUM_TASKS" not in env:
            return Step(uuid.uuid4().hex[:12])
        return Step(
            f"{env['SLURM_JOB_ID']}.{env['SLURM_STEP_ID']}.{env.get('SLURM_RESTART_COUNT', 0)}",
            rank=int(env["SLURM_PROCID"]),
            tasks=int(env["SLURM_STEP_NUM_TASKS"]),
            nodes=int(env["SLURM_STEP_NUM_NODES"]),
            node=env["SLURMD_NODENAME"],
        )


def _ask(*command: str) -> str:
    # A user's defaults for squeue, such as one partition, could hide the job.
    env = {name: value for name, value in os.environ.items() if not name.startswith("SQUEUE_")}
    try:
        return subprocess.check_output(command, env=env, text=True, timeout=ANSWER_SECONDS)
    except (OSError, subprocess.SubprocessError) as error:
        raise JobError(f"cannot ask Slurm about this job: {error}") from None


def granted_memory_bytes() -> int | None:
    """On this node. A site may grant memory without enforcing it by a control group."""
    if not (job := os.environ.get("SLURM_JOB_ID")):
        return None
    listing = _ask("scontrol", "--details", "show", "job", job)
    own = "".join(record for record in listing.split("\n\n") if record.startswith(f"JobId={job} "))
    for nodes, mebibytes in re.findall(r" Nodes=(\S+) CPU_IDs=\S+ Mem=(\d+)", own):
        if (
            os.environ.get("SLURMD_NODENAME")
            in _ask("scontrol", "show", "hostnames", nodes).split()
        ):
            return int(mebibytes) * MIB or None
    return None


def parse_time_left(text: str) -> float:
    """Slurm writes [[DAYS-]HOURS:]MINUTES:SECONDS."""
    if text in ("UNLIMITED", "NOT_SET"):
        return float("inf")
    if text == "INVALID":  # The limit has passed.
        return 0
    if not (match := re.fullmatch(r"(?:(?:(\d+)-)?(\d+):)?(\d+):(\d+)", text)):
        raise JobError(f"squeue gave {text!r} as the job's time left")
    days, hours, minutes, seconds = (int(part or 0) for part in match.groups())
    return ((days * 24 + hours) * 60 + minutes) * 60 + seconds


def seconds_left() -> float:
    if "SLURM_JOB_ID" not in os.environ:
        return float("inf")
    job = os.environ["SLURM_JOB_ID"]
    # The last element of an array has the array's own id, for which squeue lists every element.
    for line in _ask("squeue", "--noheader", f"--jobs={job}", "--format=%A %L").splitlines():
        if line.split()[0] == job:
            return parse_time_left(line.split()[1])
    raise JobError(f"squeue does not list job {job}")
