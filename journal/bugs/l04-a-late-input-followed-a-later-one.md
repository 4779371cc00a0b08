# A command or a fault that was given up followed a later one

**An owner now gives a cluster an input only if the request was sent after every other client's input to it. Otherwise the request is void, and a client that is still there sends it again at once.**
That costs a second round trip when clients take turns at one cluster, and nothing when one client has it to itself. It is the rest of [L04](l04-late-requests.md).

## How it showed

- A partition was held up in the network, and its client gave up. Another client healed the cluster. The partition then arrived. Found by a developer.
- A fault waited for one member's recovery. Its client withdrew it and healed the other member, which was then partitioned. Found by the tester of the calls.
- A fault or a move was held up between two hosts, and followed the same client's later one. Found by the same tester.

## The cause

Only a client's own withdrawal ordered inputs. It was looked for before the request's waits, and was not sent after a relaying host's `Unavailable`. An attempt that was passed on counted as fresh.

## The fix

A reply's revision is now etcd's latest, which inputs move too. `InputOrder` has, for each cluster, when its last client and any other last gave it an input. A move or a restart counts as an unknown client's.
`Recorder::Give` compares that with the attempt's revision, and looks for a withdrawal, after its last wait. Hosts pass the revision on. The Python client takes a new id when it gives a request up.

The objection to this was that a group's call could be void in one member while it ran in another. The host that shared it out now interrupts the other shares, as a broken connection would, and answers at once. They go on when the client is back.
At first a share that was asked for again, after its owner's outage, was exempt. The tester of this fix found that (`after_a_failover`). Only an advance is now, which undoes nothing.

No rule can be exact and also serve a cluster that never rests, since any message may be held up. So after eight overtakings in a row a request passes if it is under a second old. That time doubles with each further one.

## The tests

In `test_late_requests.py`: `another_clients_healing`, `the_command_lines`, `waits_for_a_recovery` and `between_two_hosts` fail without the fix. `overtaken_in_one_member` and `commands_at_once` show that live clients get through.

## What it costs

- A command is sent twice if another client has given its cluster one since this client's last reply, or the cluster has moved, or its host has restarted. Under contention it is sent up to nine times, and each may cost a write to etcd.
- Protocol: the headers `coppice-client` and `coppice-order-bin`. Earlier hosts ignore them, and earlier clients' requests are not held to the rule. The bytes of a stream have offsets, and are not subject to it, but for [the end of a file](new-a-late-end-of-a-file-undid-a-later-write.md).
