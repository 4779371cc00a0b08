# Resuming etcd without a quorum

After a power cut, or a crash while another member is down, some member of etcd must vote on what its
own disk holds, and it cannot know whether that disk was rolled back. Take three members. One missed a
write, one acknowledged it and then forgot it, and the third, which has it, is slow to start. The first
two elect a leader, and the write is gone. `test_etcd.py` stages exactly that.

## What we tried

**Trust the disk unless the operator says otherwise** (513be2b). We chose this first, because the
alternative lets one dead machine and one reboot stop the fleet. That was the wrong way round: it traded
a right answer for time, by default, and asked the operator to report a rollback that they may not know of.

**Longest log first, and the next if no quorum forms in 20 s** (`coppice up`, the same commit). It is safe
only while the longest log is never the one that is slow. A timeout cannot carry a promise.

**Hear from a majority.** Not enough, on paper: the two members above are a majority. A write is on a
majority, and a minority may forget it, so it may be left on one disk, and every disk must be heard.

**Start the longest log alone, with `--force-new-cluster`, and have the rest rejoin.** Not built. That flag
discards the entries past the commit index on disk, which may trail what was acknowledged, and the fleet
would take writes on one disk meanwhile.

**Rank the members, and start a bare majority.** Also dropped on paper. A learner, or a disk from before
its member was replaced, takes a place and brings no vote, so ranks must change, and two members that
read them at different moments can both take the last place.

## What we chose

Each member's supervisor answers a roll call with the end of its log, and whether it takes part. A member
with the longest log may always resume. Any other may resume only while those who are behind stay short
of a majority. It says that it takes part before it asks, so of two that decide at once at least one sees
the other; then it withdraws, and tries again after a random wait. One that is behind, and has no vote
after 20 s, stops to make way. So timeouts decide only how soon the fleet is back.

Our first random wait was added to the time for which a member looks for a quorum. But that search is made
of calls that time out after 2 s each, so it ended at the same millisecond on both members, and they kept each
other out for 90 s. The wait is now a sleep of its own.

The roll call needs a port of its own, since etcd answers nothing after a start until it has a quorum.
`coppice up` applies the same rule to the folders that it can see.

`election_state_test.cc` tries every arrangement of five kinds of log over two to five members. With the rule
taken out, the staged test loses the write.

The fleet now stays down in a case where it used to carry on: no quorum, and one member's machine
unreachable. `--trust-disk` is the operator's way out.

Two holes were left in this, which [the next entry](one-disk-left.md) closes. With five members, [one may now stay dead](four-of-five.md).
