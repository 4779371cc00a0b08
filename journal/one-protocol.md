# One protocol number, in place of mixed fleets

Hosts serve together only if their builds have one protocol number. That deleted about 1,270 lines and added 410, tests included.
The cost is that an upgrade across protocols stops all hosts at once, and cannot be rolled back.
The old code is in 207145a: `stranded.cc`, `old_hosts.cc`, `expiries.py`, and branches in some thirty files.

## The problem

Until 207145a, a host of 2e434e9 could serve beside any later one. Each new call needed a flag in the host's record, and each
load report carried a second copy of itself in the old units. The clients matched old hosts' errors by their text. A Python lease
kept a ledger of its grants, because an old host let a renewal shorten a life, and even so one race (L21) could not be closed from outside.
The next step for the fleet replaces most of `peer.proto`, and would have had to keep both ways of sending a cut.

## Options

| option | verdict |
|---|---|
| Keep the last release working, as Kubernetes does | Not built. It still freezes the transfer of cuts for a release, and keeps that release's wrong answers in a fleet that is said to be mended. |
| A new host exits if an old one is alive | Not built. Hosts take different times to checkpoint, so a restart of all would need a supervisor to finish. |
| A new host waits | Chosen. The order of restarts then does not matter. It waits before it listens, so clients are refused at once and go to another host. |
| New hosts stop serving when an old one joins | Not built. One machine that was off during the upgrade would stop the fleet when it came back. |
| Write a record that old builds cannot read | Not built. They would report damage, and their advice for damage is to give up data. |
| New hosts evict an old one | Chosen. It is the write that a failover makes, with the lease ended too. |

Builds from protocol 2 on refuse a fleet that has ever had a later one. Earlier builds check nothing, so eviction is needed for them.
It also covers two hosts that check and register at the same moment, and a paused host that takes a new lease. So the check at the start need not share a transaction with registering.

## What remains

An old host lives for the 100 ms or so until it is evicted. In that time other hosts refuse its calls, and the fence protects what it
does not own. Under `Restart=always` it comes back and is evicted again, until someone reads the log and installs the new build.

Nothing stops an old build from opening an upgraded fleet in which no new host runs. That is the rollback that the changelog withdraws.

## A wrong guess about clients

At first, only the manual said to upgrade hosts before clients. An independent check then ran today's `keep` against 207145a. That host
ignored the new field that names the winners, pruned the losers, and reported success, so the winners were left to expire.
Every reply now states its protocol, and clients send no change until they have seen that. It costs no call, since a client
already needs one reply before its first change, to date it. The tests of upgrades turn off that dating, and so send what an old client would.
