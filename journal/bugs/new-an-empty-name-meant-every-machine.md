# An empty name meant every machine

**Both clients refuse a command or a read for a machine whose name is empty. Found by a tester of the clients.**

## How it showed
`coppice exec C "$unset" -- touch /ran` ran on every machine. So did Python's `exec(cmd, "")`.

## The cause
To the API an empty name means all. This is the trap that [was closed for faults](new-padded-numbers-and-empty-lists.md).

## The test
`test_an_empty_name_does_not_stand_for_every_machine` in `tests/test_cli.py`.

## What it costs
Write `all`, or `None`, to mean every machine.
