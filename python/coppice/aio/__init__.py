"""The client's handles: a fleet, its clusters, and their machines."""

from .best import Best
from .cluster import Cluster, Group
from .disk import Disk
from .expose import Exposure
from .fleet import Fleet, connect
from .forward import Forward
from .machine import Machine
from .process import Process
from .serving import Serving

__all__ = [
    "Best",
    "Cluster",
    "Disk",
    "Exposure",
    "Fleet",
    "Forward",
    "Group",
    "Machine",
    "Process",
    "Serving",
    "connect",
]
