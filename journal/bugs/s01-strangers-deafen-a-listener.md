# A stranger with no certificate deafens a listener, or takes the memory budget

**We accept connections ourselves and hand them to gRPC. At most 512 that have made no call are kept, and the listener outlives a shortage of descriptors.**
8,000 half-finished handshakes took the daemon from 51 to 1,664 MiB before, and from 49 to 210 now.

## How it showed

A few seconds of silent TCP connections left a host running but unable to accept a client, for good. The same on a roll call port kept etcd from
resuming after its next loss of quorum. Unfinished TLS handshakes filled a host's budget, so forks were refused and guests stalled.

## Cause

gRPC 1.51 never arms its listener again after `accept4` fails with `EMFILE`, and it sets no bound on handshakes under way.

## Fix

[`TlsListener`](../../src/tls/listener.h) serves both ports. It rests and tries again after any error of `accept4`. A connection counts as unauthenticated until its
first call. When there are 512 of those, or a quarter of the descriptor limit, the oldest is closed, but not before it has had half a second. A handshake
may take 30 s, not 120.

Half a second alone was too short for a crowd of real clients. When 1,000 of them, in one process on a busy machine, met a host that had been paused, they kept
evicting one another, and 4 were served in a minute. 3105860 served all in 6 s. So now nobody is closed in the first 10 s of a rush, and each client that
makes its first call prolongs that by 0.1 s. The same crowd was then served in 5 to 7 s, three times.

Nearby, `Daemon::pid()` took "cannot open `/proc`" for "not running", so a supervisor that was short of descriptors could have reported that it had ended an etcd
which still ran. It now waits the shortage out. The etcd unit has the same `LimitNOFILE` as the host's.

## Test

[test_strangers.py](../../tests/test_strangers.py). Its four cases for this bug fail on 3105860. `test_a_crowd_is_given_as_long_to_connect_as_clients_allow` fails without the 10 s.

## Cost

One thread for each listener, and a lock for each call. More than 512 clients that connect and then make no call lose the oldest connections, which gRPC opens again when needed.
A flood keeps new clients out for its first 10 s, and again if it pauses for a minute. After that one waits up to two seconds in the kernel's backlog. etcd's own two ports are etcd's to defend, and were not changed.

Found by the review of commit 3105860 that covered security.
