"""What src/cli/job_command.cc passes on."""

from dataclasses import dataclass


class JobError(Exception):
    """Ends the task with this message."""


@dataclass(frozen=True)
class Options:
    shared: str
    scratch: str
    memory_bytes: int  # 0 for the default.
    machine_memory_bytes: int
    save_every_seconds: float
    reserve_seconds: float  # 0 for the default.
    address: str
    first_port: int
    last_port: int
    salvage: bool
    python_path: str
    cache: str
