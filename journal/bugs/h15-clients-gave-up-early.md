# Clients gave up while the fleet was restarting

**The command takes a call that its host cancelled for an outage, and retries.
A new Python client waits for its whole patience.
Only by default, and on a fleet that `coppice down` has stopped, does it give up after 5 s.**

## How it showed

`coppice exec` died of SIGINT when its host was stopped with SIGTERM, though it outlasted a `kill -9`. A client that connected during an outage raised `Unavailable` after 5 s of 120.

## The cause

A host that is stopping cancels its calls, and the command took `CANCELLED` for its user's Ctrl-C. Python guessed that a fleet which had never answered was stopped.

## The fix

`CANCELLED` with no answer from the host is unavailable, unless this process was interrupted. The commands that cancel their own calls no longer return that code to the retry loop.
Python looks for the mark that `coppice down` leaves.

## The tests

`tests/test_client_patience.py`.

## What it costs

A new client of a fleet that has crashed for good waits 120 s to say so, and not 5.

Found by the review of commit 3105860 that covered the API and the clients, and the one that covered the promises, under faults.
