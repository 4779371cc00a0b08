# One disk left, and a forgotten vote

The [roll call](resuming-without-a-quorum.md) left two holes. We knew of the first from reading our own
recipe for rejoining, and had the second only on paper. Both were real.

## A disk is lost while another member rejoins

A member that rejoins is removed and erased, so for a few seconds two of three vote. If one of the two
loses its disk then, the other has every write and can never win an election. The fleet stayed down,
after what was only one restart and one lost disk.

**`etcd --force-new-cluster`** was our documented last resort. It drops the entries past the commit index
on disk, and etcd does not flush that index until it has something else to write. We confirmed five writes, killed
both voters, and ran it on a copy of the survivor's folder. The fifth write was gone in one run of four.

**Raise the commit index in the survivor's log, then force it.** This was our plan, and we did not build
it. It keeps the writes, but the survivor is then the only voter, and confirms new ones on one disk until
the others have rejoined. We would also be committing entries by hand, which is Raft's job.

**Keep the old disk until the new member votes.** It does nothing for a member that rejoins because its
disk is empty, and the old identity has been removed by then, so the disk has no vote anyway.

**Add the learner before removing the old member.** etcd refuses two members at one address. With that
worked round, there is a moment of four voters of which one is dead, which is no better.

**Copy the survivor's folder to the empty member.** It is up to 8 GiB, over a channel that we would have
to build, to do what etcd's leader does anyway.

**What we chose** came from seeing that a lost disk is a disk rolled back all the way. We already let a
rolled-back member resume, so long as those who are behind are no majority. The empty one lacks only its
identity, and the survivor's log has that. So it writes itself a log of three records and no entries, and
resumes under the usual rule. It cannot stand for election, the survivor is elected with its whole log,
and nothing is confirmed until both have it. No flag of etcd's is involved. In the same
four runs all five writes came back, 6.7 to 8.1 s after the members were started, and 12.9 s in the run
with 45,000 entries and a snapshot. (The machine was heavily loaded. Five of those seconds are spent looking for a quorum.)

This is the one case in which an empty member votes before it has caught up. It does so only when the
members cannot otherwise have a quorum, and at least half of the voters still have their logs, so that
every quorum there ever was included one of them. With three voters and one disk left that is not so,
and the members wait. `--accept-loss` overrides them, and replaces the old recipe.

At first it stood in by itself. But we promise that an empty disk catches up before it votes, and an argument that an exception is safe
does not make it ours to take. So it now waits for an operator's `--stand-in`, at the price of an outage until one comes.

To know who the voters are, the roll call now reads the changes of membership in each log and its
snapshot. A change that is not known to be committed counts both ways. That showed us two more mistakes
in the old rule, both on paper and now in `election_state_test.cc`:

- It counted a majority of all members. But two old disks of five may come from a time of three voters,
  and be a majority by their own count.
- A learner may have an entry that no voter has. It then had the longest log, and kept the voters waiting.

## One term, two leaders

The roll call compares disks. But a promise that a rolled-back member has forgotten can live on elsewhere: in
another member's memory, or unread in its socket. A candidate is paused with a vote on its way. The voter
is rolled back, all three logs are alike, so it resumes, and it and the third elect a leader in the same
term. The candidate wakes and counts its vote.

`experiments/two_leaders.py` does that to real members. Five runs of six ended with two leaders of term 3,
and **with members that held different values for one key**, for good. We had expected etcd's
five-second deadline on its sockets to discard the vote.

**Resume with a term above everybody's.** That stops the second vote, but not a forgotten acknowledgement:
a leader sends an entry before it writes it, so a paused one can confirm a write that the roll call saw on no disk.

**What we chose:** before a member resumes, every other supervisor kills its etcd and starts it again, and
then the roll is called a second time. After that no process has heard from the member's earlier life, and
what is left of it is on disks. If any disk has an entry of some term, the holder of the longest log has
reached that term, and every quorum needs such a holder, so the term cannot be won again. Those that are
restarted need no roll call, since their disks never went out of use. There is no quorum at the time, so it
interrupts no work. A member does this once until it next serves, or one that could not start would keep the rest from
ever electing. An etcd that somebody has paused is waited for.

With that, six runs of six ended with at most one leader of the term, and members that agreed. The experiment needs
several steps to fall within one election timeout, so the suite tests the rule instead: no process that ran
before is left when the member serves.

## What else it turned up

In an early run of the experiment a supervisor aborted inside gRPC, just as its etcd panicked. gRPC's retry filter
reads the status of a call without checking that there is one. Hosts call etcd through the same code. We
retry for ourselves, so those channels now do without the filter.
