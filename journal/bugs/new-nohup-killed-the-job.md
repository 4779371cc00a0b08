# `nohup coppice exec` killed its job

**A stdin that is open only for writing counts as none, and a hang-up that was being ignored is not passed on.**

## How it showed
Found by a tester of the clients. Typed at a terminal, the job was killed at once. Otherwise it died at the hang-up. ssh survives both.

## The cause
nohup puts a stdin that cannot be read in place of a terminal, and a failed read kills the task. The relay of signals also took over SIGHUP, whatever it had been.

## The test
`test_a_command_outlives_a_hang_up_under_nohup` in `tests/test_terminal.py`.

## What it costs
Nothing.
