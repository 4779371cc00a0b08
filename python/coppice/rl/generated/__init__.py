"""Tasks on the `swarm` environment whose faults, names, ports and machines are drawn from a seed.

`daemon`, `service`, `network` and `store` each make one `Part` of a cluster, healthy or with a kind
of fault. `holds` adds distractions, and `assembly` puts a task together.
"""

from .assembly import KINDS, LEVELS, draw, find

__all__ = ["KINDS", "LEVELS", "draw", "find"]
