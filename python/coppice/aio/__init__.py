"""The client's handles: a fleet, its clusters, and their machines."""

from .best import Best
from .cluster import Cluster, Group
from .expose import Exposure
from .fleet import Fleet, connect
from .forward import Forward
from .machine import Machine
from .process import Process

__all__ = [
    "Best",
    "Cluster",
    "Exposure",
    "Fleet",
    "Forward",
    "Group",
    "Machine",
    "Process",
    "connect",
]
