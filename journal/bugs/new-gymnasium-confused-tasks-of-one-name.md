# Gymnasium played the wrong task if two had one name

**An environment keeps a start for each task, and no longer for each name.**

## How it showed
Found by a tester of the clients. After `dataclasses.replace(task, prompt=..., goals=...)`, a reset to the new task gave the old one, and the right repair earned 0.

## The cause and the fix
[gym.py](../../python/coppice/rl/gym.py) looked its starts up by name. It now compares the tasks.

## The test
`test_two_tasks_with_one_name_are_told_apart` in `tests/test_gymnasium.py`.

## What it costs
A program that builds its task anew for each reset, from new functions, now gets a new start each time, and those last until the environment is closed.
