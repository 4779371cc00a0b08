"""Tasks whose faults, names, ports and machines are drawn from a seed.

`swarm`, `kubernetes` and `zones` each describe a `Family`, whose areas make the `Part`s of a
cluster, healthy or with a kind of fault. `holds` adds distractions, and `assembly` puts a task
together.
"""

from .assembly import ENVIRONMENTS, KINDS, LEVELS, draw, find
from .family import SPLITS

__all__ = ["ENVIRONMENTS", "KINDS", "LEVELS", "SPLITS", "draw", "find"]
