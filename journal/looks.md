# Looks, and what siblings share

**With `looks=True`, an agent can read in a throwaway fork. Siblings that have only looked stay identical, so the looks, waits, commands and scores that they have in common are shared.
The agent says what is a look. What it gains depends on how long siblings stay together.**

## The problem

Any command changes a cluster's digest, so two siblings that read the same things in another order never meet again. By a count of the old benchmark's actions, an exact cache would have answered 2% of them in a group of 48.
A first trial ran commands from a list of harmless ones in a fork. But a harmful command that is taken for a look goes unpunished, and no list can be right. So a look is an action of its own.

## The design

**A state is known by its digest.** We could have named it by the actions that led to it, which costs no request. But a trainer can write to an episode's cluster, and two processes' starts may or may not be equal. The digest is a fact.

**An episode moves to another cluster to share a change.** A cluster cannot take on another's state, so the episode becomes a fork of a snapshot that its sibling left.
Policies use `episode.id` as a key, so that stays, and a label lets `attach` find the new cluster. The handles follow, since they share one record.

**A snapshot is kept only if it is likely to be used:** for a wait of an episode that has only waited, or for an action that a second episode has asked for. So a shared change is computed at most twice, while its snapshot lasts, and a unique one never pays for a fork.
We considered keeping one whenever another sibling could still reach that state. In a group of 48 one nearly always can, so that would keep nearly all.

**A look has no record.** An episode's record is on the judge's machine, and is part of its state. A second cluster for each episode could hold the looks, but would need the episode's lifetime, protection and backups too. So `attach` gives no looks.

## What an attack found

- A served episode moved to a fork that nobody served, and was scored on "nobody serves". An episode now shares changes only while nothing but its own actions has entered its cluster.
- A look after `done: ANSWER` withdrew the answer and left the digest, so its 0 was given to a sibling. A score's key now has the answer.
- Snapshots could take the room that a judge was waiting for. They now give way.

## What it gains

On the scripts of `bench/scored_step.py`, almost nothing. These are one run each of a group of 12 on `swarm`, with seed 2, on a crowded machine. Every reward was right.

| | billions of instructions an episode | CPU seconds | shared |
|---|---|---|---|
| No looks | 18.83 | 44.4 | |
| Looks | 18.52 | 45.3 | 27 of 337 looks, 1 of 91 changes, and none of 12 scores |
| Looks, and no repair repeats another | 18.72 | 41.4 | The same. |

One turn in eight of those scripts is a command that sleeps, polls or writes, and the waits have six lengths. So siblings part after a few turns, and long before their repairs.
The first trial gained 1.7 to 4.4 times, since its siblings only looked, and made the same three waits. Looks pay for a policy that is like that. `group.shared` tells a trainer which kind it has.

A look that is not shared costs more than the same command in the episode. Its fork and prune take 22 ms in etcd and the daemon, though they replace three journaled inputs.
The fork also copies every page that it writes, and the episode's page cache never learns the program. A repeated `docker node ls` took 231 ms of the engine as a look, and 149 ms as a command.
