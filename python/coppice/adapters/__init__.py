"""Coppice's tasks for other frameworks. Each module needs the extra of its name.

    openenv       a server: `python -m coppice.adapters.openenv`
    verifiers     a taskset: `vf-run coppice-verifiers`
    inspect_ai    a task and a sandbox: `inspect eval coppice/repair`
    trl           a `rollout_func` for GRPOTrainer
    harbor        an environment for its tasks: `harbor run -e coppice.adapters.harbor:Environment`

In none of them is a failure of the fleet ever a reward or an observation.
"""
