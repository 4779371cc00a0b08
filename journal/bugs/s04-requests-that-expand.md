# A request that expands past 1 GiB aborts the daemon

**A task is checked once, in the daemon, before it is copied for each machine, and the copies have a bound.**
A command of 5 MiB for 48 clusters is now the same `InvalidRequest` as for one machine.

## How it showed

`invariant broken: size <= Channel::kMaxMessageBytes`, after `group.exec` of a long command, or an `environment.toml` whose `on` named one machine 130 times.

## Cause

Only the engine knew a command's limit of 256 KiB, and the daemon had by then put a copy for each machine into one message. The limit on the total applied only if
there was standard input. `on` kept repeats, and each got its copy of every chunk of a file.

## Fix

`Exec` and an environment's set-up check the task with the engine's own `RequestFrame`. One `Exec` may reach 65,536 machines, with 768 MiB of command in all, which
is room for the longest command on 512 clusters of five. A name that is repeated in `on` is an error of the environment.

## Test

[test_request_limits.py](../../tests/test_request_limits.py): the long command and the repeated machine fail on 3105860.

## Cost

An environment that named a machine twice, and so ran a step twice there, must now list the step twice.

Found by the review of commit 3105860 that covered security, and the one that covered the API and the clients.
