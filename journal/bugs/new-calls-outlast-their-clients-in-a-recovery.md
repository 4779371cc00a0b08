# Calls that waited for a recovery stayed open after their clients had gone

**A call stops waiting for a cluster's recovery within a quarter of a second of its client's going.
The recovery goes on.
Only cancellations wait on, up to 1,024 of them, since their work is still wanted.**

## How it showed
By reading. A host takes 16,384 open calls. Clients that polled a cluster with short deadlines during a long replay added to that count with each try, until the host refused every call.

## The cause
`Residents::Get` waited for the cluster, and knew nothing of the caller.

## The fix
It takes a `still_wanted`, which the calls about a cluster pass. A pause passes its client's going on to the owners.
An operator's `Move`, `Drain` and `Check` still wait to the end, as does a pause that is already recorded.

## The test
`test_calls_that_wait_for_a_recovery_end_when_their_clients_go` in `tests/test_waiting_calls.py`, with a recovery that the testing build stalls.

## What it costs
A recovery whose callers have all gone loses its place ahead of the others.

Found by a developer, by reading.
