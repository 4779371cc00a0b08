# Taking turns at the journal

**Hosts write to etcd optimistically, so a transaction that compares many keys can lose for ever. We kept the comparisons, and added a record by which a loser asks the others to wait.
The oldest request goes first.**

We knew of the problem from [a `protect` that starved](bugs/busy-hosts-starved-a-protect.md). Only the last option below was built. The others were ruled out by reading.

| option | why not |
|---|---|
| Compare each node in place of its owner's stamp, in nested transactions | A nested comparison only chooses its own branch, and cannot fail the outer transaction. A chain of them can, but etcd allows 128 operations along a chain, and an update may name 3,000 nodes. |
| Compare nodes when there are few, and stamps otherwise | Large groups and recursive prunes would still starve. So would the owner, whose every transaction compares its own stamp, once others could move that more freely. |
| Send each owner its own part | A group's update would no longer be atomic. |
| One lock for the fleet | Every write would pay for it, and a frozen holder would stop all. |
| A turn that names the keys | Chosen. It covers every key that a plan compares: stamps, the guard, a user's quota and the clock. |

Three details came from thinking through how turns could go wrong.

- Turns in order of asking would starve an owner that only ever waits, since it never loses and so never asks. So the order is by when each request began, and a request waits only for older ones.
- A host has one turn for all its starving requests. If each kept its own age, the turn of an older one could outlast it, and two hosts would wait for each other.
- No new plan joins a transaction that has a turn, since it would bring comparisons that the turn does not name.

Turns carry no safety, so the Spin model of stamps is unchanged. A host that ignores one only makes the holder plan again.
