# Three faults around a lost host

**`check` now asks hosts that join while it runs. An heir counts a stepped cluster that it has yet to recover at what that keeps at rest.
A recovery saves its progress as a standby every 8 s, and standbys wait for replays for at most 10 s.**

## `check` called a host down that had just rejoined

It listed the living hosts, waited for them (which may take minutes), and then blamed every owner that was not on that list. It now goes round again until no living host is unasked,
and judges the owners in the same reading of the tree that found none. `test_lost_host.py: joins_while`.

## An heir adopted any number of stepped clusters

[B05](b05-failover-overfills-the-heir.md) counted them at the size of a paused one, 0.3 MiB, but a resting one keeps a quarter of its room to run, 10 MiB for `minimal`. So each round of a failover found nearly the same room free.
They now count at that quarter. Counting the whole 40 MiB would end at the same number adopted, since they shrink as soon as they rest, but a host that restarts with hundreds of them would refuse all forks until it had recovered them.
For the second or so between its recovery and its rest, a cluster still has its whole room, as any does that wakes. `test_lost_host.py: counts_the_stepped`.
Offered 120, an heir of 1 GiB now adopted 53 and had 603 MiB reserved. It is then full, and refuses forks until some are pruned.

## Replays began again and again

In an audit, under faults and overload, one command took 551 s, and its cluster's replay began more than ten times. Reading the code gave two causes.

- A replay kept nothing outside its engine. With five times more work than cores, 12 s of CPU time takes a minute, and a fault came every 20 s. Such a replay can never end.
  It now sends the cut that it has reached to an heir, as an ordinary standby. A checkpoint would be wrong here: it lets history be deleted, and that cut has not yet passed the replay's last check.
- A host sent no standby while it had any replay. Under those faults it always had one, so its running clusters' next replays grew without a limit.

`test_standbys.py: interrupted` shows the first. No test shows the second, and we did not show that these were the only causes of the audit's waits.

Progress is not saved in an ancestor's history, which only the ancestor's owner may add to, nor on a host that is alone. Checkpoints bound both.
