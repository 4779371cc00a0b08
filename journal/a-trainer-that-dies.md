# A trainer that dies

Trainers are killed by schedulers, by the kernel and by people. One that leaves 48 clusters behind each time soon
fills a fleet. We considered three ways to clean up, and built the last.

- **A fixed time to live**, as hosted sandboxes have. It must outlast the longest rollout, and a search's best
  state may be needed for hours, so it is either too short or of no use.
- **Tie clusters to a connection.** Connections break whenever a host restarts, which must cost no work. It would
  also be a new kind of state in the tree journal.
- **A short time to live that the client renews.** Hosts already had all that this needs. Times to live stand still
  while the fleet is down, so an outage does not end them.

A `Lease` keeps no list of its clusters. It labels them, and asks the fleet for that label at each renewal. A list
would miss a fork that was interrupted after it was sent, and would need telling of every prune.

An update is all or none, and is refused if any cluster in it has just been pruned. A trainer prunes a judge's fork
many times a second, so asking again with a fresh list could be refused until everything had expired. On a refusal
the lease halves the list instead, which always ends.

Ctrl-C needed thought of its own. Our first rollout ran its siblings in a thread pool, whose exit waits for every
thread, so an interrupt would have taken effect only when all 48 had finished. Now the first failure prunes the group,
and each thread stops because its cluster is gone. That also replaced a flag that every loop had to remember to check.
