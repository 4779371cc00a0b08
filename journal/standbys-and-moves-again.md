# Standbys keep their path and their interval, and moves waste less

**Decision:** standbys and moves stay off `Prepare`, and a standby is still sent for each 12 s of CPU time. Moves send their pages once and outlast a burst, and recorded frames are compressed.

## Moves

Of about 50 rebalancing moves on seven busy hosts, 3 to 12 were given up. We read the logs of two runs on three hosts.

| what they showed | the change |
|---|---|
| Both moves that were given up had nearly caught up: their replays took 2,498, 413 and 571 ms, and 2,971, 1,495 and 1,349. One round that was not a fifth shorter than the last ended the move, and one command is enough for that. | Three such rounds are allowed. One that is longer than the first still ends it at once. |
| One move sent its pages three times, 13 to 16 MB each, because each round took over 4 s. But a diff repeats the last one, so no round could be shorter. | Pages go again only after a round of 64 MiB or more. |
| An ordinary standby of the same cluster went to the same host meanwhile. | None becomes due while a move's is under way. |

`MoveRounds` now makes these decisions, and its test has those rounds.
