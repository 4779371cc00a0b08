# Proving that a disk may go

**A host that exits with 0 tells its operator that its disk may be deleted. That [was false in four ways](bugs/hosts-exited-with-0-and-took-the-only-copies.md).
Leaving is now a record in the journal, and 0 needs a count that is made after the store has closed. Every other clean stop exits with 3.**

## Where the fact lives

| option | why, or why not |
|---|---|
| In each reply to `Keep` and `FindCopies`, as before for the second | A host that has exited answers nothing, so it cannot be told from one that is paused. Each host also had to remember the leavers that had asked it, and forgot them at a restart. |
| In the host's own record | Writing that record is how a process is deposed. |
| As a drain | A drain outlasts a restart, and the last hosts of a fleet cannot be drained. |
| A key of its own, which the next registration deletes | Chosen. It changes `holders::StateOfHosts`, so counts that are under way, and verdicts that a copy is surplus, lapse by the rule that they already had. Three fields of the peers' messages and a map of leavers went. |

The record does not *matter* to the rollback detector. If etcd loses it, the host only seems to stay and to be down, which keeps other hosts' disks needed.

SIGINT writes no record. That host's disk stays, its copies go on counting, and `coppice down` costs what it did.

## When the store closes

Closing it at the signal would be simplest, but then hosts that stop together could not make their last checkpoints. So it stays open until the other stopping hosts have made theirs.
A leaver is the last choice for a copy meanwhile. It also copies once before that wait, in case its machine is taken away.

A copy that is confirmed may be named only later. Waiting for such claims to end was the first idea, but a claimant that has died never says that they have. So the leaver hands the copy on under its claimant's name.

Is the second look at the journal needed, once stores close? It seemed not, since of two leavers the later to record sees the earlier. But a copy that is refused at its end is on the disk all the same, after that host's count, and a third host can find it there.
The model's `no_second_look` is that case.

## The model

`model/leaving.pml` has four hosts, of which three may leave: 380,000 states, in a second. With all four it has 11 million, takes 40 s, and finds nothing more (`-DLEAVERS=4`).

## What it costs

- A host that is down and not drained counts as staying. If it is needed, a leaver waits 10 s for it to take clusters, and 20 s to take copies, and then exits with 3.
- Repairs begin at the SIGTERM, and no longer when the lease lapses. So a restart that is quicker than a lease now causes copying too.
- A leaver's own new checkpoints go to three other hosts, where they went to two.
- In a fleet of two, the host that stays reads its whole store first, as for a drain.
- A stop counts twice, and writes to etcd once more.

## What it leaves out

A host that has just restarted does not know of claims on what its last process was given. Such an object also has a copy on its maker, unless that is ephemeral, and the maker counts again because a host has restarted.
