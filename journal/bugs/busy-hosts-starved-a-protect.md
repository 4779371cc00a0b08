# Busy hosts starved a `protect`, and its winners expired

**An update of clusters on several hosts committed only if none of those hosts had written any node meanwhile. In a busy fleet with a slow etcd, a `protect` lost for 12 s, and its group expired.
A request that loses twice now takes a turn, which the other hosts honour. This is L07 of fc7e6b33's list.**

**Found by** a tester of durability (a model), on twelve hosts with etcd's flushes slowed to 40 ms.

**Cause.** A plan compares the stamp of each owner, and an owner moves its stamp with every write of any of its nodes. The writer planned again up to 200 times, and nothing let it win.
Whatever shared the transaction lost with it, so that host's commands waited too.

**Fix.** [Turns](../taking-turns-at-the-journal.md) has the design and the options. Three other places had the same mistake.

- The digests that follow a fork over several hosts compared every member's stamp. They need only that no node was deleted, so they now compare the guard.
- With over 55 owners, a plan compared a key that every change to the tree moves. It now compares the range of all stamps.
- The collector could starve behind forks of the past, or starve them. While the guard is contended it now goes through the writer.

**Cost.** Nothing until a transaction has lost twice in a row. Then there is one more write, and later requests that would change the same keys wait for two or three commits.
A host that freezes in its turn holds those up for a second, or for four commits' time if etcd is slow.

**Tests.** `turns_test.cc`. In `ContentionTest`, another host writes between every plan and its commit.
