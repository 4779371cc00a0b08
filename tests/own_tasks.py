"""A user's module of tasks, which tests name as own_tasks:NAME."""

import dataclasses

from lock_task import DIGITS, LOCK, dial

from coppice import rl

lock = LOCK

diagnosis = dataclasses.replace(
    LOCK,
    name="diagnosis",
    inject=lambda cluster: cluster["m2"].write("/fault", ""),
    answer="Name the machine that has /fault.",
    goals={"diagnosis": rl.answer(lambda text: text == "m2")},
)

limited = dataclasses.replace(
    diagnosis,
    name="limited",
    access=rl.Access(machines=["m1", "m2"], user="nobody", power_cycle=False),
)

solved = dataclasses.replace(LOCK, name="solved", fix=[dial(DIGITS)])


def locks(seed: int) -> rl.Task:
    """Each is opened by its seed. It has no version."""
    goals = {"open": rl.succeeds(f"grep -qx {seed} /dial", "m0")}
    return dataclasses.replace(LOCK, name=f"lock-{seed}", version="", goals=goals)


def alike(seed: int) -> rl.Task:
    """Its tasks are one object, but for that of the seed 2, which raises."""
    print("A task's module may print.", end="", flush=True)
    return dataclasses.replace(LOCK, inject=lambda _: 1 / 0) if seed == 2 else diagnosis
