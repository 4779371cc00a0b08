"""verifiers finds a taskset only as a top-level module."""

from coppice.adapters.verifiers import RepairEnv, RepairTaskset

__all__ = ["RepairEnv", "RepairTaskset"]
