"""A task that takes milliseconds, for testing what is built on tasks."""

from coppice import rl

DIGITS = "312"

# A combination lock, with a third of the reward for each digit that is right so far.
LOCK = rl.Task(
    name="lock",
    version="1",
    prompt="Open the lock.",
    environment="minimal",
    set_up=lambda cluster: cluster["m1"].write("/precious", "do not lose me"),
    inject=lambda cluster: cluster["m0"].write("/dial", ""),
    goals={DIGITS[:n]: rl.succeeds(f"grep -q ^{DIGITS[:n]} /dial", "m0") for n in (1, 2, 3)},
    keep={"the precious file": rl.output("cat /precious", "m1")},
    settle=[0.01],
)


def dial(digit: object) -> str:
    return f"printf {digit} >>/dial"
