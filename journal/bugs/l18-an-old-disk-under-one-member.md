# An old disk under a one-member etcd lost confirmed writes in silence

**Each write that matters puts a key that only its host writes, and the host notes that key's revision on its own disk before it answers. It refuses an etcd that lacks it, and has the other hosts refuse too.**
On 3105860 confirmed commands vanished with no error, and a host that had refused an old etcd accepted it at its next start.
With one member of etcd, each such write costs one more `fdatasync`, and after that member restarts no host serves until every host has checked it.

## How it showed

- After nine commands, etcd came back on a disk from before them. The host, running or restarted, answered without them, and its guest's clock went back.
- With two hosts, the one that knew nothing registered, which carried etcd's revision past the one that the other remembered. A protected fork was then unknown.

## The cause

The host remembered only its mirror's revision, which commands do not move, once a second, and compared it as a number. The writer took any
strange fence for a successor's, and restarted the host on the old history.

## The fix

[witness.h](../../src/tree/rollback_detector.h). A host remembers its own latest signed write, and the latest of any host that its mirror has shown. It checks
both before it registers, whenever its watch breaks, and before it believes that it was deposed, and each transaction compares the second.
Since a host that misses a write signs nothing more, neither restarts nor other hosts' writes can make the old etcd look right.

A host that saw none of the lost writes cannot tell, and would adopt the other's clusters in their old state. So a host that misses its own
leaves a notice in that etcd, and no host serves an etcd that has one. The right disk has none. Removing the host's `etcd-revision` withdraws it.

That host may be down. Nothing on an old disk shows its age, so the others can only wait. A lone member begins a new Raft term at each start, later than any on its disk.
The tester of etcd found that `etcdctl snapshot restore` begins the terms again, so such a member now starts at the number of seconds since 1970 (`etcdctl_has_restored`).
Each host that misses nothing puts that term under `checked/NAME`, and none reads or writes the tree until all have. Every transaction compares its own host's check.
Hosts do not wait for one that was removed, whose clusters were adopted, or that runs an earlier build, nor for one that [has gone and owns nothing](new-hosts-waited-for-one-that-had-gone.md).

## The tests

`test_old_etcd.py::test_a_host_refuses_an_etcd_without_its_commands_until_the_right_one_is_back` fails on 3105860, in both cases.
`witness_test.cc` has covered revisions, other hosts' writes, the notice and its withdrawal, and a host that runs on.
`saw_none_of_the_lost_writes` and `wait_for_one_that_is_down`, in `test_old_etcd.py`, show the wait.

## What it costs

- One or two more puts and one more comparison in a transaction, and a write of 512 bytes to the host's disk, which is synced first if etcd has one member. Not measured.
- One host that misses its writes stops the whole fleet, until the right disk is back or an operator gives them up.
- With one member and several hosts, a restart of etcd that a host does not come back from stops the fleet, until that host starts or an operator gives `--trust-disk`. Three members have no such wait.
- A transaction has room for one comparison fewer of its own.
- Format: the keys `signature/NAME`, `checked/NAME`, `tree/signer` and `tree/rollback/NAME`, and more lines in `etcd-revision`. Earlier builds ignore them.

No host can tell if its own folder went back along with etcd's, or cannot be written and the host restarts. Nor can any wait for a host that the old disk has never heard of, or has given up for lost.
That matters only if no other host saw it join, since those are waited for.

## What was left

So a host that joins, or comes back, while all the others are down can confirm writes that nobody misses on an older disk, if it is then down itself. The tester of etcd showed that.
The disks of those that are up are then exactly those of a fleet that never made the writes, so no code can tell. To forbid such a join would forbid replacing a fleet's dead hosts.
It has since been forbidden: such a fleet first [gets three members](../three-members.md).
