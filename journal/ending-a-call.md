# Ending a call

**Decision.** A stepped clock moves only while a call waits for it. A deadline or a cancellation ends work with a recorded input, and a broken connection does not.
In the 10 s after its client was killed, a stepped `exec` or `advance` used to run 110,000 guest seconds, and now runs 2 at most.
A deadline is raised 6 ms late for one busy cluster and 21 ms for 48 (medians of ten; 112 ms at worst), and 2 s late if the host does not answer.

The figures are from one run of [a script](experiments/ending_calls.py) on each build, with 4 threads, on a shared machine whose load was about 60 on 32 cores.

## A client that has gone

A host cannot tell a dead client from one that is about to retry. Commit 2e434e9 gave an Exec's client 30 s to return,
and ran the cluster meanwhile. An idle stepped cluster runs 11,000 guest seconds a second, all of which a recovery may have to replay.
An Advance was never stopped, and after a recovery an Exec was not either, because only a task that had been awaited *on this host* could be abandoned.

| option | |
|---|---|
| Kill the work when the connection breaks. | Not built. Every failover and every broken relay would turn into a killed command. |
| Shorten the 30 s. | Not built. A client needs 7 s to notice a frozen relay, and those would still be 77,000 guest seconds. |
| **Stop the clock at once, and kill after 30 s.** | Chosen. Where a run is broken off is invisible to guests, so stopping needs no input and harms no retry. A test compares the digest of a cluster whose client and host were both killed with that of its undisturbed twin. |

A client that means to cancel says so, with the Cancel call. That can overtake the request, for instance one that lies in a frozen host's socket, so a
cluster that has not seen the request records a mark that refuses it.

Killing abandoned tasks after a recovery brought a danger that the old rule had hidden: a live client may be unable to reach its task for over 30 s.
We found four such cases by reading the code, and closed each.

- A relay waited for one host's share of a group before it reported that another's had failed. It now asks again for the failed share.
- An Exec waited for its first cluster while a later one was being recovered. It now fails at once, so that the client retries.
- A retry waits until all its clusters are recovered. `WaitingClients` counts it as present meanwhile.
- While etcd is out of reach, every retry fails. That time no longer counts.

## Whose clock?

| option | |
|---|---|
| gRPC's own deadline. | The call ends before the kill is recorded, and can carry neither the output so far nor the other machines' results. It is kept as the backstop, 2 s later. |
| An instant, recorded in the journal. | It would survive a recovery, but hosts would have to agree on the wall clock, which nothing else needs. |
| **A field: how long is allowed, and how much is spent.** | Chosen. Each attempt and each relay updates it. A recovery forgets it until the retry comes, and without a retry the 30 s apply. |

The reason is a new field of the existing Cancel and Mark inputs. The daemon removes it before the engine sees the input, so clusters of machine version 2
have deadlines too, and an old host replays them alike. If no host confirms a cancellation in time, the Python client sends it ahead of its next call
about that cluster. A background thread would not have given that order.

## Patience

Both clients counted `patience` from a call's first failure, though the command line began again after an attempt of 30 s. Any such threshold is wrong one way or the other:
attempts through a relay to a frozen host take seconds to fail, and would renew the patience for ever. So the count now begins again only on evidence that
the request was being served: a connection that had been made broke, or the host says that the call had been waiting for its work (`Error.interrupted`).

## Output in a group

One reply holds 192 MiB, and each machine's limit used to be its share of that. Of 60 machines that wrote 4 MiB each, none finished; now all do.
Output beyond a share stays on the host, and the client pages it out with Receive. In the reply it is marked as OUTPUT_LIMIT, so an old client sees an error and not an empty result.

The old rule also bounded the daemon's memory. Charging the output to its cluster is not enough: none can be fetched until all tasks have ended, so a
group that filled the budget would stall for ever (with this check taken out, its test hangs). A request is therefore ended, with an error that says why, at a quarter of the budget.
Spilling output to disk would remove that limit too, and is not built.

## Transfers

`coppice cp` waited for a transfer's end while it was still sending, and that wait ran a stepped clock flat out whenever the guest had no data. We expected any large
copy to show it, but on a loaded machine the guest seldom runs dry: 107 MiB cost 1.5 and 2.6 guest seconds, and the siblings differed. With 9 MiB
through a pipe that rested for 1.5 s in all, it cost 1,359. Now all input goes before any wait for output, in pieces of a fixed size: 1.38 guest seconds in each sibling, equal digests, and 2.4 and 3.9 wall seconds
against 2.2 and 4.3.

The engine's waits had a rarer fault. They ended at the *next* output, so one that was repeated after 10 s, or after a crash, could run past the point at which a
sibling had stopped. They now end at a count of bytes, and do nothing if that has been reached.

Sending before reading can deadlock, as the Python client already did: `tar` blocks once 512 KiB of its complaints are unread. Its script now holds them until the end.
