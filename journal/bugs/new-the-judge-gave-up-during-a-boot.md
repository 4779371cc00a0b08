# The judge gave up while a machine was booting

**No bundled task counts as stuck while a machine is starting or stopping. Found by a tester of the clients.**

## How it showed
In `wrong-key`, putting the old key back and cycling m2's power scored 0. The same cluster scored 1 after ten idle guest seconds, though `settle` allows 30.

## The cause
The guest agent answers before WireGuard is up. At the first look m2 had no `wg0`, so the task's `stuck` probe ended the looking.

## The fix
Each bundled task's `stuck` first asks systemd on every machine whether it has finished starting.
A tester of the fix found that systemd gives no answer late in a shutdown, which at first counted as not stopping. The repair "enable, and be late in a shutdown" tests that.
Another found that a machine which reset just as its programs were checked counted as damaged, in a window of 40 ms. A trusted probe that seems changed is now asked once more, before the goals (`test_tasks.py: resets`).

## The test
The repair "put the key back, and reboot" in `tests/task_attempts.py`, which `test_tasks.py` runs. It scored 0 without the fix.

## What it costs
One more command for each look that misses a goal. A failed attempt that leaves a machine booting is watched for all of `settle`.
