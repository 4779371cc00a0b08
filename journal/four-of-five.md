# Four of five

**After a power cut, five members of etcd come back once four are heard, in about 20 s. That bears one old or empty disk, as three members that are all heard do.**
Five that are all heard bear two, so a fleet that has those keeps them: only one that asks, or that lets `init-fleet` choose its members, gets the new rule.
The rule as first stated is not safe. [The model](../model/roll_call.pml) finds lost writes in it, and found one in the old rule for five members too.

## What each rule bears

A disk is *forgetful* from when it is rolled back or emptied until its member has caught up. It may have lost entries, a term and a vote. Crashes, pauses and partitions are not counted: any number is safe.

| members | must be heard | forgetful disks that lose nothing | dead machines that it comes back without |
|---|---|---|---|
| 3 | all | 1 | 0 |
| 5 | all | 2 | 0 |
| **5** | **4** | **1** | **1** |

A write is on three of five. If one of those is silent and one has forgotten it, the third is heard. The dead member's disk does not count while it stays dead, nor if it comes back to a
quorum, since it then rejoins as a learner. With two forgetful disks and the third holder silent, the write is lost where the old rule would have waited. That is a narrower assumption than five
members had, so `init-fleet --etcd` with five addresses does not turn it on, and nor does an upgrade.

## What counting disks leaves out

Nobody can tell a dead machine from one that is cut off or paused. The silent member may be running, and it cannot be [interrupted](one-disk-left.md).

**It may run without the write**, and make a majority with two that resumed while behind. Our first thought was to count it among those behind the longest log. That is safe, but the leader often has the only longest
log after a power cut, and then only two may resume. However, if the silent member lacks a write, three that were heard had it, and two still do. So it counts among those behind the *second* longest. The three longest logs can then always resume.

**It may hold a forgotten vote or acknowledgement.** We looked for a way to shut it out, and built the last.

| way | why not |
|---|---|
| Wait until its election has timed out | A paused process has no timeouts. |
| Remove it from the members | That needs the quorum which we are trying to form. |
| New peer certificates, or a new cluster id | Every log would be rewritten or every member restarted twice, and one that returns must be given the secret. |
| The member that resumes takes a later term | The silent leader's append may still reach a member with the old term, and be confirmed by that and the forgotten one (`raise_own_term_only`). |
| All four take the next term | The silent member may have stood for election again, unheard. |
| **All four take the first term of a new era** | |

An era is 2^32 terms, which is 136 years of failed elections. Each supervisor kills its etcd and appends to its log the one record that etcd would have written on hearing of that term. Whatever the silent member holds is then of a term that all four refuse.
A rolled-back disk could forget that an era had begun, so the four first note the term in a file, and nobody uses it until all have. The length of an era and that file rest on argument: the runs that need them have more elections than the model can explore.

**It may go by older voters.** A member that rejoins is removed for a few seconds, and two at once leave three voters, of which the silent one and one more are a majority. So the rule applies only while four voters are common to the longest log and to each
that would run. This one is argued and unit-tested, but not in the model, whose voters are fixed.

## What the model found

We had not expected it to find anything in the old rule. It found that **a vote outlives its voter**: a member that is behind votes, stops, and so frees its place for another, whose vote completes a majority of three that are all behind.
With three members one vote is a majority, so this needs five. Our supervisor took its place before it interrupted the others, which kills such votes, but it interrupted only once, and could withdraw and come back. Now a member that is behind interrupts each time, and `coppice up`
restarts the rest when it stops one. The model then found the same with a place that was taken on logs which grew before the interruption. So the second roll call must now see the same logs as the first.

Interrupting each time had a cost that the model cannot show. A member that was behind and could not start restarted the others every 5.5 s, so two that needed 7 s to start never made a quorum.
It now waits 10 s before its second attempt, and twice as long before each later one, up to 160 s.

Two other counterexamples were the model's own: an entry that no disk had any longer, and a candidate that went on after it had taken a leader's entry.

| members | heard | forgetful | elections | roll calls | states | |
|---|---|---|---|---|---|---|
| 3 | all | 1 | 3 | 2 | 1.0 million | safe |
| 5 | all | 2 | 2 | 2 | 16 million | safe |
| 5 | 4 | 1 | 2 | 1, and one more stop | 0.8 million | safe |
| 5 | 4 | 1 | 2 | 2 | 7.9 million | safe |
| 5 | 4 | 1 | 3 | 1 | 5.6 million | safe |
| 5 | 4 | 1, rolled back twice | 2 | 2 | 9.9 million | safe, even without the file |
| 4, while one rejoins | 3 | 1 | 2 | 2, and one more stop | 10 million | safe |
| 5 | 4 | **2** | 2 | 1 | | loses a write (`two_old_disks -DSTOPS=0 -DCALLS=1`) |
| 5 | **3** | 1 | 2 | 1 | | loses a write |
| 3 | **2** | 1 | 2 | 1 | | loses a write |

The model sorts the members that are alike, and leaves the last roll call to a forgetful one. Before that, the smallest case had over 6 million states. Roll calls take turns in it, and each reads all logs at one instant.

## On real members

`test_power_cut.py` leaves the last writes on one disk: two members miss them, one forgets them, and one stays dead. `test_fleet_faults.py --long` does the same under five hosts and their clients, with a host dead too.

Its first run never came back, for a reason that three members share. Two members had rejoined at once, and one had tried twice within a second. etcd makes a member's id of its URL and the time in seconds, and refuses an id that was removed. Our reading of the log
did not know that, so it saw a learner that never was, and then ignored every later one. It counted three voters where there were five. It now follows all of etcd's checks. With the same seed the trial then kept all 34 of its promises through both power cuts, with an old disk and with an empty one.

Five members cost a 48-way fork 2 to 3 ms: *ready* was 12.3 to 13.3 ms at the median against 10.0 to 10.9 with three, and 21 to 30 ms at p99 against 18 to 28 (three runs of 150 forks each, alternated).
All members shared four busy cores and one disk there, which a real fleet's do not. For the same reason `coppice up` still starts three: members on one machine lose their power together, and come back together.
