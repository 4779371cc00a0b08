# A new client's deadlines crashed a host of 2e434e9

**Before a client first calls a method that 2e434e9 lacks, it asks the host what it is.
An old host is sent no `Cancel`.
The other four such methods are refused, with advice to upgrade.**

## How it showed

Forty-eight calls reached their deadlines at once on an old host, which died within a few rounds.

## The cause

Each sent `Cancel`, and the old host's gRPC has a race on unknown methods. Hosts had stopped sending each other those, but clients had not.

## The fix

An old host lists no `machine_versions`. Both clients look at that. Python remembers a newer host until a call to it fails.

## The tests

`tests/test_old_hosts.py`. The crash is a race, so a stand-in lists the unknown methods that it is sent.

## What it costs

One more call before a connection's first `Cancel`, `Move`, `RemoveHost`, `Environments` or `RemoveEnvironment`.

Found by the review of commit 3105860 that covered what the documents already admitted.
