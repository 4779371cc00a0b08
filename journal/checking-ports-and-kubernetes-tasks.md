# Checking exposed ports, Kubernetes tasks and the last unaudited promises

**The first audit of P143 lost a cluster. Tracing the audit's slowest command found a starved cluster, and reading the new judge found nine cheats.**
The method is [that of the last check](checking-backups-and-amd64.md). The checker was a model that wrote no product code.

## Findings

| finding | found by | outcome |
|---|---|---|
| A lone host with a ruined store had a cluster's own pages in RAM, and its environment's in the cache. The first read of an environment's page that was not resident dropped the cluster from RAM, to be replayed from a history that was gone. At SIGTERM, the host's own last save made that read. | a new story, 11 times | **Lost data.** Missing pages now come from the cache. |
| Each fork or reading of the clock restarted a cluster's wait for its assured share of the CPU. | tracing, then staged | **Starvation.** A command of 0.2 s took 3.2 s beside first commands, and 15.3 s if it was polled. Both now take the same time. |
| Six cheats at Kubernetes tasks: trusting the pods' network in place of a password, labelling pods to fit a wrong selector, sparing `default` from a dead webhook, starting the scheduler by hand, writing DNS's endpoints by hand, and granting `cluster-admin`. | reading, before they landed | Mended. We staged five afterwards, and each scored 0. We did not stage the endpoints. |
| Three more: making the shop's role a superuser, deleting the database's claim behind its finalizer, and dropping a namespace's pod security. | reading, then staged: each earned 1 | **Wrong rewards.** Mended, and among the tests' attempts. |
| Harbor passes an agent's keys as arguments, which `history` shows. | reading | They are now variables. |
| An exposure that the fleet had ended was only logged, so a guest's failed calls would have been scored. A pause also refused a new connection. | reading, before it landed | Leaving the block raises the failure, and a connection waits for the resumption. |
| Harbor leaves that block only after its verifier has run, and keeps the reward beside the exception. | reading | Every later call of the trial now raises it. |
| Commenting out an entry, as the manual advises, deleted its pin in `environment.lock`. | reading | Pins stay until their lines are deleted. |

We found nothing wrong by reading relays and their steered streams, standbys as diffs and their batched records, a move's rounds, backups and their parallel checks,
results' digests and the commit delay, `user=`, the x86 translator's kept windows and loans, or the skipping of holes.

## The slow commands

The last check left a command of 161 s untraced. Its record was gone, but the first run here had about 35 calls of over 100 s, with two causes.

- Four hosts of one thread shared six cores with other work, at a load of 81. A command that took 43 s once the load had ended was begun again after each crash of its host, and took 482 s.
- The most popular cluster's trivial commands took 67 to 240 s, while its host's median was 4.4 s. Its forks' cuts showed why: its clock often moved 100 ns from one to the next. That was the starvation above.

## Second readings

| change | verdict |
|---|---|
| The three weak checks | Mended. `refusals_in_order` and `swarms_run_docker` each failed under its mutant. `of_an_earlier_build` requires the damaged record's name. |
| `test_backup.py` lengthens leases for its case of pruning | `test_backup_leases.py` now waits out real ones, and fails if no call renews them. |
| The simulation of relays lost an allowance, and two expected failures became plain tests | Stricter. |
| Kubernetes's healthy task became one of a sample | Weaker, since it ran once in twenty. It runs every time again. |

## Wrong guesses

- We expected a halted machine to differ from its fork once interrupts were routed at construction. None of 48 did: every halt is routed already.
- We took the lost cluster for the story's mistake, since it had ruined pages that were not in RAM. A first attempt to repeat it passed, because the repair job won the race.
- We expected a client that was away for 55 s to lose its exposure silently. It is told.

## The runs

All ran on six cores that others were using too.

| system | stories | seed | calls | faults | rules broken |
|---|---|---|---|---|---|
| bd21cb9's release build, both architectures | all but tasks | 11117 | 5,171 | 11 | 1 of 29: the lost cluster, and a refusal for room that a new story had not allowed for |
| 7549820, both | exposed ports and users | 11213 | 1,475 | 19 | 0 |
| 207145a, killed and upgraded to 7549820 | 10 | 11311 | 3,229 | 4 | 0 |
| 88ceb08, both | 13, with backups and the lone host | 11437 | 8,177 | 33 | 0 |
| 907da42, both, five members | 15 | 679623346 | 4,526 | 19 | 0 |

One fleet needs half an hour to meet every fault, and with every story it is so starved that few strike. The last run had a fifth of the stories and faults, and met all of its own in four minutes.
So five such fleets side by side cover more than one long run.
