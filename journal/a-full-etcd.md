# Keeping etcd from filling

A cluster's inputs may hold 1/32 of the room that is left below three quarters of etcd's quota, and a ballast buys back room
if the quota is reached anyway. With a quota of 32 MiB and one host of three down, 397 large commands used to stop the whole
fleet. Now the 151st is refused, and a bystander's command then takes 0.03 s and a prune 0.01 s.

## The problem

At its quota etcd raises an alarm and refuses every put, until an operator has compacted it, defragmented it and disarmed the
alarm. Every transaction of ours has a put, if only of the fence. So a full etcd refused the prunes and the collection that
would have emptied it, and granted no lease, so no host could start.

Filling it needed no malice. A checkpoint needs three copies, so with one host of three down none is taken, and no input is
collected. [pile_up_inputs.py](experiments/pile_up_inputs.py) shows it on 2e434e9: after 397 commands of 15 kB to five machines,
commands and prunes of every cluster failed with `Unavailable`, and advised `coppice up`.

## Keeping inputs out

| option | |
|---|---|
| Checkpoint on two copies while a host is down | It gives up inputs that etcd has on three disks for pages that are on two. Two more lost disks would then lose confirmed work. Rejected. |
| A fixed cap for each cluster | Whatever the cap, enough clusters fill etcd, and a cap that is safe for 3,000 clusters is 2 MiB. |
| One threshold for everybody | The bystanders are refused together with the cluster that filled it. |
| A share of the room that is left | Chosen. |

The last is the dynamic threshold that network switches use for shared buffers (Choudhury and Hahne, 1998). A lone greedy cluster
may have 186 MiB of 8 GiB. N of them stop at N / (N + 32) of the limit, so a newcomer always has something. Hosts need not
confer, since each reads etcd's size for itself. We reasoned about the first three, and built only this.

A share alone would have barred healthy clusters. One that retains its past keeps up to 4,000 inputs whatever its checkpoints,
which at 16 KiB each is 64 MiB, and a share under etcd's default quota of 2 GiB is 46 MiB. So from a quarter of its share on, a cluster's
inputs go to the store, as large ones always have, and cost etcd about 330 bytes each.

The account leaves out inputs that only a replay of the past still needs. They are freed by the *second* checkpoint after them,
and a stepped cluster that is refused inputs would never reach it. They still count against the room.

## Coming back from the alarm

Another program's keys, or a lowered quota, can still raise the alarm. Compacting and defragmenting cure that only if some of the
file is garbage. For the rest we saw three ways.

- **Prune by deletes alone**, which etcd allows under the alarm. But a prune must mark a node that has descendants, record its request, and move
  the fence. A second commit protocol for the rarest case would have needed a second model.
- **Hide the puts in a nested transaction**, which we believe that etcd 3.4 does not charge. That would rest on a bug.
- **A ballast**, as CockroachDB keeps on its disks: worthless keys, deleted after an alarm. It changes no protocol, so the Spin models stand as they
  were. In `space_test.cc`, an etcd that another program had filled with 32.5 MiB of live keys took writes again after 0.18 s, holding 28.4 MiB. Without the ballast it stayed full.
  Our first test of this passed without the ballast too, because defragmenting alone freed enough. Its filler now defragments and fills again until nothing is gained.

The ballast is laid only as etcd nears half of its quota, so an ordinary fleet never has one.

etcd's gRPC API does not tell its quota. An option for each host could disagree with etcd's own, so hosts read etcd's metrics.

## What is left

- Defragmenting stops a member for as long as it takes to copy its file. We have not timed that at 8 GiB.
- An etcd that 2e434e9 filled with live inputs has no ballast. It may need a larger quota, once.
- etcd checks its size only ten times a second, and a fast writer took it to 35 MiB. One that overshoots by more than the ballast needs an operator, which [now takes many writes at once](bugs/new-a-writer-overshoots-the-ballast.md).
- Forks and claims had no share. [They now do](bugs/s10-claims-fill-etcd.md).

## Batches

Failover had the same shape of defect: it took 512 clusters at a time, the writer takes 1,000 KiB, and with 200 short labels
each the transaction was refused for ever. Adoption and expiry are now divided by bytes. Looking for more of that kind found the
collector, which put all of one cluster's spare ranges in one transaction, and so stopped for good at about 3,000 of them.
