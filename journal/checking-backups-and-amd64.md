# Checking backups, diffs, amd64 and the tasks

**Reading branches before they landed found one wrong answer, three ways to lose data and one wrong reward. The audit's runs found none, but one met a known stall.**
The method is [that of the last check](checking-new-mechanisms.md), and [four earlier audits](four-audits.md) came before that. The checker was a model that wrote no product code.

## Findings

| finding | found by | outcome |
|---|---|---|
| A crashed cluster of 3fa088c was replayed by the released rules first, and no error was taken for a match. But an input in flight clears the horizon's fingerprint, and that release kept no digests. So a state that no client had seen was served. | reading, then staged by removing the fingerprints from the stored folder | **A wrong answer.** A cut with no monitor's state and no digest is now replayed as the draft first. |
| A backup that raced a trainer, which protects each winner and then prunes the last, gave up after four listings. It exited with 0 and deleted the last backup's clusters, in 20 runs of 40. | reading, then staged | **Lost data**, before release. It is now partial, exits with 1 and deletes nothing. That trainer, which takes milliseconds for a generation, still outruns it in 14 of 40. |
| A restore into the same fleet was cut short at 2 clusters of 70. The next backup deleted the other 68. | reading, then staged | **Lost data**, before release. Only `--prune` deletes a cluster. |
| A standby's diff had files named `diff/…`, and every load applied them. A machine named `diff` has such files too, so no checkpoint of its cluster would have loaded. | reading | Mended before it landed. |
| A hard task paid 0.5 for one repair after the other part's only data had been deleted. | a known suspicion, staged | **A wrong reward.** The judge now applies the other part's fix in its own fork, and pays nothing unless that still works. |

The first three take silence for assent: no check that failed, no cluster that was listed.

We found nothing wrong by reading relays of a fork's stream, `StartGroup`, accusations, the hand-over's loop, the parallel replay's tracks, the x86 string instructions, a forwarded `create`, patient fetches, the recipes of dead flags, or the MMU's shortcuts for empty tables.
Three hard tasks with one part mended and the other honestly half mended each still earned 0.5.

## Second readings

| change | verdict |
|---|---|
| `ppoll` among the engine's system calls | Sound. It waits on a descriptor that the engine has already, and gains it nothing. |
| `test_moves.py` requires a move's own reply to name its host | As strict as before the test allowed an heir. |
| The three weak checks | Mended. `refusals_in_order` has a paused cluster and a mutant, `swarms_run_docker` has a mutant, and `of_an_earlier_build` requires the record's name. We read them, and did not run the mutants again. |
| A fork's first command asks for no page: `sh -c /bin/echo` became `/bin/echo` | Less strict, since siblings no longer wait for a shell's pages. The old case still passed three times of three. |
| The simulation of relays counts hosts that are given their siblings before they hear of their relay | As strict: it is still an equality, with the same seeds and timings. |
| Switches that are off by default | Only `spare` lacked its comment. |

## What the audit gained

It has roots of both architectures in one fleet, backups, cached stages, `up` and `down`, Gymnasium, curl, the logs, and the Swarm tasks.

A power cut needs no privilege to simulate. Every sync in the hosts' stores is held up, the files' sizes are noted, and the load goes on for some seconds.
Then all hosts are killed, and each file is cut back to a size between the noted one and its last, or zeroed from there. Each such cut dropped 2 to 7 MB.

Our own mistakes:

- The first story of cached stages passed and showed nothing. A host with any planted bug caches nothing, and the audit's hosts all have one, for the quarantine.
  The story now requires the line that says that a stage was cached. Giving each host an empty cache for it had also made creates take six minutes, since each fault began a boot again.
- The scripted model put a fix that names no machine in a plain code fence. That is a format error, so two episodes rightly earned 0 where the rule expected 1.
- The first rule for backups required a restored cluster's tokens to be a prefix of all that the original showed later. But a command that runs at the cut goes on in both copies, in its own order and with its own nonce.
  The rule broke five times in one restored cluster, whose tokens parted at commands that were answered only after the backup. It now requires all that had been shown before, and that each later token was sent to that lineage, once. Backup's author read that change.
- The rule for logs first excused every fork during a fault, and in one run that was all of them. Spoiling the record showed it.
- Checked while a run went on, the rule on deadlines cut the last call short, and called it early.

Speeds (P12, P100, P149), the language (P14) and upgrades (P102) do not suit this audit, and P143 needs a fleet with one sound disk. They have tests or benchmarks only.

## The runs

All ran on seven cores of a machine of 32, which others were using too.

| system | stories | seed | calls | faults | load average | rules broken |
|---|---|---|---|---|---|---|
| ea3be8e, both architectures | 13, with eight power cuts | 9101 | 6,613 | 22 | 20 to 37 | 1 of 28: a story could not import Gymnasium |
| 6c7329c, both | all but backups and tasks | 9277 | 10,954 | 33 | 50 to 78 | 0 of 28 |
| 34b0dbc, three hosts of 3 GiB | tasks: 14 scores, of which 2 were replays, and 6 runs of `eval` | 9343 | 2,081 | 23 | 40 to 78 | 1 of 29: the code fence |
| f1499c3, both, hosts of 2 GiB | 14, with eight backups | 9467 | 4,438 | 38 | 50 to 85 | 0 of 29 |
| ee73e15, both, with relays and diffs | all but tasks | 9533 | 8,839 | 36 | 55 to 111 | 1 of 29: the first rule for backups. Its record keeps the mended one. |
| 4d71679, tasks on amd64 | tasks and nine backups; stopped before its final reading | 9689 | 1,119 | 19 | 60 to 170 | 1 of 29: a stalled `check` |

In the run of ee73e15, a command that waited for a machine to reboot took 571 s. Hosts had one thread each, a replay got 0.9 s of CPU time in 42 s, and each fault lost the boot's unsaved progress.
In the last run, `check` waited over 300 s for one Swarm's recovery, which got 18 s of CPU time in 349 s. The starved hosts also kept finding each other silent,
and an heir loaded that Swarm for an early replay five times meanwhile. So false warnings add work where there is least room for it. We did not measure how much.

## The last run

The code of 2136ba4 was audited for ten minutes on both architectures, at a load of 40 to 85: 19,403 calls under 31 faults. None of the 29 rules was broken, though two had no case to check (P96 and P111).
One command waited 161 s, and two starts of tasks 155 and 173 s. We did not trace those.
