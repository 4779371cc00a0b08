# An hour of faults

Two audits had found their bugs in runs of under 20 minutes. We wanted an hour on real machines, and began by
listing the promises afresh, from the README and the documents, before we looked at the old checker.
[The report](../docs/audit.md) has the figures. This is what we learned about auditing.

## A second list finds what the first left out

The old 28 checks were sound, and the system kept every one of them on what they had been given. All three wrong answers were in
things that the old load never recorded: the stream of events, and one field of a fork's reply. Recording that field took one line, and
the old check for "a retry gets the same answer" then failed within three minutes. A recorder should keep the whole answer,
not the part that its author has a check for.

The fix for one finding uncovered the next. The Python client used to ask again for the whole of its last transaction, and dropped
the events that it had seen. It compared their times too, which differ between hosts, so it repeated some. The fix resumed from the last number
given, which is right only if all hosts number alike. They do not quite: a 2 ms timer closes an event, and can do so in the middle of a transaction.

## Faults with no conductor

A process that orders faults from outside needs a way into each machine, and must itself outlive the power cuts. Instead each machine draws the
same timetable from a seed, does its own part, and logs when it really did. The checker merges those logs, so it can now ask of real machines
whether a host that was cut off answered anything. Power losses come from outside, at times of their own, so they land in the middle
of other faults: a rejoining member, a full disk, a drain.

Our own mistakes cost more than the system's:

- A story of the load took a refusal by a drained host for a failure, began again, and left a busy cluster behind each time. We restarted the run.
- The timetable died twice on one machine, and once left it mute for two minutes. The fleet went on.
- We ran 17 minutes on the wrong programs, because an old copy had stayed on the machines. We had printed their checksum, and not compared it.

## What an hour did not find

While we ran, reading found that a fork's cut could be recorded as another cluster's checkpoint. That loses data, and 38 minutes
of faults had not met it: it needs a group to be pruned while its checkpoint is being written, with another parent's waiting. Faults at random
test recovery well, and rare orders of ordinary events badly.

## Planting by editing

Many promises had a test that nobody had seen fail. A `BugPlanted` for each would have put thirty more switches in the product, so
[tests/mutants.py](../tests/mutants.py) edits the source instead, builds, and runs the one test. Of 33 edits, 30 were caught at once. One
survived, because the test of faults in digests tried only losses, and now tries partitions and delays. Two made their tests hang rather
than fail, and we dropped them. The price is that an edit goes stale when its line changes; the script says so.
