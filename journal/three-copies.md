# Three copies: where they go, who counts them, and what the links can carry

## Checkpointing every rollout did not fit

On one host, a cluster got a checkpoint once its replay would cost 10 s of CPU time. In a fleet each
checkpoint also goes to two other hosts, so we measured what that would send. A fork of `swarm` ran one
Docker command every 15 guest seconds, on three hosts on one busy machine.

| checkpoint taken | replay cost by then | sent for two copies, compressed |
|---|---|---|
| every 60 guest seconds (four of them) | 7.9 to 12.1 s | 56, 57, 57, 59 MB |
| at 30 s of cost, which took about 200 guest seconds (two) | 32 s | 85, 83 MB |

The target is 60 live clusters a host, and 20,000 rollouts an hour over 1,800 clusters, so a rollout
lasts 324 s. At 10 s of cost a host would write one checkpoint a second, and send 57 MB/s and receive as
much: half of a 112 MB/s link, on which a far sibling's page faults would queue. Nearly all of it would
be pruned within minutes. Waiting three times as long sends only one and a half times as much, since a
guest mostly rewrites the same pages.

So the limit is 10 s for each copy, which is 30 s in a fleet. Such a rollout then gets one checkpoint, and
one that ends within three minutes gets none. A host finishes 0.185 rollouts a second, so that is
16 MB/s; if its 60 clusters ran for ever it would be 25 MB/s. Guests that write more are held to
28 MB/s by a rest after each checkpoint. The price is that a lost host's clusters may each need 30 s of
CPU time to replay, shared among their machines' threads, and more when that rest is in force.

The other waste was one that [replay-or-write.md](replay-or-write.md) had found: siblings inherit their
parent's cost, so all 48 passed the limit together. Now a fork's cut that costs over 5 s is checkpointed
once, a second after the fork, and the siblings start again from nothing. Its copies go to hosts that
run those siblings, which are fetching it anyway.

Those rates are arithmetic on the table above. On real hosts the limit of 30 s did not hold, and
[standbys](standbys.md) have taken its place.

## Where copies go

Hashing each object to three hosts is the usual way, and we rejected it on paper. A checkpoint is cheap
only on a host that has the one before it, and each would have gone to three new hosts, as a whole
cluster instead of 28 MB. Hashing by family keeps that, but all of a training run is one family. So a
host's copies go to the next two hosts by name: each receives from two, and has their last checkpoints.
Names often run through one rack and then the next, so hosts that name their racks are ordered by their place in a rack first. Skipping to the next
rack by name would have sent a whole rack's copies to one host.

## Nothing records where they are

Our first design listed holders in etcd. But a list is wrong exactly when it matters, after a disk is
wiped or rolled back, so hosts would have had to be asked anyway, and every large input would have cost
more writes. Now they are only asked. That left two races to close without a transaction.

**Dropping a surplus copy.** Two hosts may both believe that an object is in their care, and each could
drop the copy that the other is counting on. So a copy may go only if three hosts that rank above it for
that object have just said that they hold it. The ranking is a hash of the two names, and never depends
on who is alive, so the three best-ranked copies cannot be dropped by anyone. With racks, a copy also stays if no copy above it shares its rack and those span
fewer than three. That can keep five copies. Keeping just the best of each rack would let a host that knows no racks drop one of them at the same moment.

**Collecting a copy that is not yet named.** A grace period would do until a host is paused for longer.
Instead the sender keeps a claim in memory, and the holder asks for it before it collects, and reads the
journal afterwards. Our first test of this passed with claims switched off: it delayed the record by
three seconds, and no collection happened to run in them. It now stops the engine for as long as it takes.

## Too few hosts

Refusing everything that lacks three copies would stop uploads in a fleet of three whenever one host was
down, while etcd carried on with two. Accepting everything would let a checkpoint with two copies replace
history that had three. We split them by whether anything is discarded: inputs and new roots replace
nothing, and go on with a majority; checkpoints wait.
