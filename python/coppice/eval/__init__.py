"""`coppice eval`: runs a model over tasks, and keeps trajectories that replay exactly."""
