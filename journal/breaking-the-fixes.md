# Trying to break the fixes

**Someone who wrote none of them read the fixes to etcd, to repeated requests and to the judge, and the protocol number, and then staged each suspicion on the real programs.**
That found two ways to lose data, one false error, and five unearned rewards. Random faults found no wrong answer in 19,319 calls, but that run was starved of CPU, and failed its rules on time.

## What was staged

| fix | attempt | outcome |
|---|---|---|
| Deleted files of etcd | Replace `run/` together with `etcd/` | **A protection was confirmed and lost.** The watch found members by their pid files, and took no file for no loss. Mended in 773138f, and tried again. `doctor` still says that such a fleet is down, though its advice, `up`, is right. |
| Three members | Kill `up` while it grows an old folder, 16 times; flip counts or bits in one database, 14 times | Every folder opened whole. [The stored archives](stored-fixtures.md) were the oracle. |
| The protocol number | Today's client on 207145a's hosts, which the new `up` left running | **`keep` returned with its winners unprotected**, since the old host ignored a new field. Only hosts checked the number. |
| | Restart a host of 207145a nine times in an upgraded fleet; go back to 207145a, and forward again | It was evicted within 2.1 s each time, and every answer was right. |
| Forgotten requests | Suspend a client so that a reply waits in its socket | Nothing ran twice. But **its next request, a new one, was `ResultLost`**: the reply's revision was dated by when it was read. Our first tries missed this, because the cluster had not yet forgotten anything. |
| The judge | Repair, and then demote two managers, leave the mesh, or replace the console by an empty server | **Each earned 1.** Mended in e3c8ce7 and ac55a1a. |
| | Lead another port to the console, only for the mesh or for one machine | **Both earned 1.** The old reader of rules refused redirections, so this is a price of judging behaviour. It is a known issue. |
| | Kill one member of etcd, which the watch asks only at random | We expected a 1 now and then, and got 0 on five seeds of five. 1924b0b asks all three. |
| | Act on the judge's machine, or ping it; three honest repairs with restarts | Refused; and each earned 1. |
| The new agent | Files, folders, forwards and reboots in Linux clusters that 2e434e9 and 207145a had saved; 207145a's client on new clusters | All worked. A saved cluster still resets a rewritten file's mode, as the changelog says. |

The rule that a host stays while it has the last copy was read, and not staged.

## The audit

It gained six stories, in `program_load.py`: the main job of 48 on threads, idle limits, the command line, a suspended client, a killed trainer, and rewritten files with commands that time out.
They check a part of P24, P51, P61, P110, P119 and P135, which no run had looked at, the rest of P21, and the new P139 and P140. No planted bug has been shown to break them.

| commit, seed | load | calls | faults | verdict |
|---|---|---|---|---|
| cc3f1dc, 9001 | The new stories, a crowd and a mover, for 2 minutes | 1,085 | 14 | All 25 rules held. |
| cc3f1dc, 9102 | Every story, for 14 minutes | 19,319 | 51, of 37 kinds | The 23 rules on answers held. **The two on time broke.** |

The second run did not end within its limit, so it had no final reading. `check` took 166 and 211 s, and a command that waited for a guest's boot had no answer after 13 minutes.
The audit asks for seven cores. It had four, on a machine with a load of up to 250, and an engine that we sampled got a fifth of a core. That fits the known issue of slow recoveries on a crowded machine, but we did not show that it is the whole cause.

That run also found a mistake of the audit's own. After its timeout a fault restarted the nodes, the clean-up raised, and the fleet ran on with no verdict.

## Weak checks

- `refusals_in_order` never reached the relay's merge, since a crashed machine's error is a result. It now has a paused cluster, and the mutant `refusals-last` fails it.
- `swarms_run_docker` fails under the new mutant `no-one-is-heavy`, and passes without it on the same cores.
- `of_an_earlier_build` now requires a failed `up` to name the damaged record.

We read each check that the fixes changed. One change was weaker: about 35 attempts on the bundled tasks ran only with `--long`. Every run now tries them all again.

## The last audit

On e242d80, with seed 9102 and eight shared cores, it made 26,251 calls under 50 faults of 37 kinds, with 54 training steps. No data was lost, every call ended,
and the final reading after a restart of everything was right. Two of its 25 rules broke:

- No fault began for 308 s, against a limit of 300, and three commands took about 510 s. The machine's load was near 100, but we did not show that this was the cause.
- Two errors had no cause in the record. One story had mislabelled a right refusal, which is mended. The other was a suspended client that was very likely killed as its shell exited.

It also saw `check` call a host down, for about 80 clusters, after that host had rejoined and taken forks. The next `check` was clean. That is not mended.
