# Checking a replay's memory and disks

**Decision:** hash a held cut in the background, after each fork and when a cluster falls quiet, and record the digest later.
The cluster stops for 0.06 to 0.6 ms. Hashing before each answer would have added 24 ms to a command and 1,040 ms to the fork of a
busy parent, and 8 and 230 ms with a faster hash. The price is that the last seconds before a crash are checked by registers alone.

Since then, the results of commands and advances [do wait for a digest](bugs/new-replays-that-are-not-checked.md). Forks still do not.

## The problem

A replay was compared with the first run by a fingerprint of registers and counters. A wrong byte in memory shows there only
once the guest has loaded it, and a wrong byte in a file may never. With one byte changed in every replay
(`replay.wrong_memory_byte`, `replay.wrong_disk_byte`), clusters came back and answered as if nothing had happened.

Whatever is compared must depend on the bytes alone. A replay runs with another TLB, other sharing, other threads and other cuts, and
a check that fails for such a reason destroys a sound cluster.

## Options

All three that we built hash only what was written since the last check, since each node of a page tree remembers its hash.

- **SHA-256 in place.** Before each answer and each fork, take write access out of the TLB and hash the trees. Every fingerprint
  then covers everything.
- **XXH3 in place.** The same with a checksum that is three to four times as fast.
- **A held cut.** Take a cut, let the cluster run on, and hash the cut with SHA-256 on another thread. The cluster has to copy each
  page that it writes meanwhile.

Milliseconds of thread CPU time for the five-machine Swarm, with a check after every command (`experiments/replay_checks.cc`; one run,
on a shared machine at a load of about 25):

| before the check | pages written | the work itself | waited for: SHA-256 | XXH3 | held cut | in the background |
|---|---|---|---|---|---|---|
| `echo`, straight after another | 340 | 1.3 | 1.0 | 0.2 | 0.01 | 1.1 |
| a new fork's first `echo` on each machine | 1,500 | 11 to 18 | 5.1 | 2.0 | 0.06 | 5.1 |
| 1 s idle, and `docker node ls` | 7,700 | 130 | 24 | 8.4 | 0.2 | 25 |
| 10 s idle, and `echo` | 15,700 | 550 | 45 | 15 | 0.3 | 45 |
| each machine writes 256 MiB | 351,000 | 4,300 | 1,040 | 230 | 0.6 | 1,050 |

We had guessed that a quiet Swarm writes a few hundred pages between commands. It writes thousands, and a fork that is ready in 5 ms
cannot wait for them with either hash. Checking at every command would also cost a fifth more CPU with SHA-256, on any thread.

XXH3 has a second fault, which the experiment hides. A page that is on disk or on another host is known only by its SHA-256. A second
checksum would have to be stored beside it, which changes every format, or else pages would be fetched only to be summed.

We did not build these:

- **A running checksum of stores**, in translated code. It taxes every store, and misses a byte that changes by any other way.
- **A chain over the pages written in each stretch of guest time.** The set of those pages would be new state, so existing clusters
  could not have it. And the TLB opens pages for writing that are never written.
- **Checkpoints alone.** A checkpoint's name is a digest already, but a replay starts at a checkpoint and never ends at one.

## What we chose

The held cut, and seldom. A difference that matters stays in the state, so one late check finds what many early ones would.

- **Half a second after a fork**, once for the whole group. It is what the user was told is saved.
- **Once a cluster has been left alone for 5 s.** An agent's pause between commands is seldom so long (2% of those in
  `bench/training.py`), and the end of a rollout is always caught.
- **Once a minute** for a cluster that is never left alone.

By the table, a Swarm pays 3 µs for each page that it has written and keeps, and about 45 ms for each further digest. For a rollout that
writes 376 MiB and gets three digests, that comes to 0.4 of its 29 core-seconds. Checkpoints, standbys and merging need the same hashes, and find them made.

## Where the digest is kept

In the cluster's horizon record, which each command rewrites anyway. It needs no new key and no collection. An older host ignores the field,
but keeps it while it moves the horizon on, until the next input. So the digest names its own position, and stays true wherever the horizon goes.
A record without one is checked by its fingerprint, as before.
A sibling on another host has its fork's digest in [a record of its own](bugs/new-replays-that-are-not-checked.md).

## What it does not do

- A crash within 5 s of an answer that is no such result, or within a minute in a cluster that is always in use, leaves that last stretch to the fingerprint.
- A live cluster's digest is of a later instant than its last answer, so its replay is up to 5 s of guest time longer.
- The journal keeps only the latest digest, so a fork of an earlier moment is checked [by running on](bugs/new-replays-that-are-not-checked.md).
