"""Forks running clusters of virtual machines into exact siblings.

    with coppice.connect() as fleet:
        base = fleet.create("swarm")
        group = base.fork(48)
        results = group.exec("docker service ls", machine="m0")
        group.keep(group[:2])

Any thread may use any of these objects. coppice.aio has the same ones for asyncio.
"""

from . import aio
from .blocking import Best, Cluster, Fleet, Forward, Group, Machine, Process, connect
from .errors import (
    AgentDown,
    BadEnvironment,
    BudgetExceeded,
    Cancelled,
    ClusterNotFound,
    DataLoss,
    DeadlineExceeded,
    DiskFull,
    Error,
    FileNotFound,
    InvalidRequest,
    MachineDown,
    MachineNotFound,
    NotFound,
    OutputLimit,
    Overloaded,
    Paused,
    ProcessNotFound,
    Protected,
    Quarantined,
    ResultLost,
    TaskFailed,
    Unavailable,
)
from .lease import Lease
from .values import (
    Account,
    Activity,
    Check,
    Cut,
    Diff,
    Difference,
    Environment,
    Event,
    History,
    Host,
    Input,
    Link,
    Moment,
    Output,
    Result,
    Status,
)

__all__ = [
    "Account",
    "Activity",
    "AgentDown",
    "BadEnvironment",
    "Best",
    "BudgetExceeded",
    "Cancelled",
    "Check",
    "Cluster",
    "ClusterNotFound",
    "Cut",
    "DataLoss",
    "DeadlineExceeded",
    "Diff",
    "Difference",
    "DiskFull",
    "Environment",
    "Error",
    "Event",
    "FileNotFound",
    "Fleet",
    "Forward",
    "Group",
    "History",
    "Host",
    "Input",
    "InvalidRequest",
    "Lease",
    "Link",
    "Machine",
    "MachineDown",
    "MachineNotFound",
    "Moment",
    "NotFound",
    "Output",
    "OutputLimit",
    "Overloaded",
    "Paused",
    "Process",
    "ProcessNotFound",
    "Protected",
    "Quarantined",
    "Result",
    "ResultLost",
    "Status",
    "TaskFailed",
    "Unavailable",
    "aio",
    "connect",
]
