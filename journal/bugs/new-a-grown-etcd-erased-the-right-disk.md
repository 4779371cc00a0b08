# `up` grew etcd from an old disk, and then erased the right one

**`up` gives an etcd of one member no more until it has every write that the hosts' folders know of.
And the log of a lone voter is never erased for others that have outgrown it, but set aside.**

**How it showed.** Found by the tester of operations. A lone member was put on a backup, and `up --hosts 3` failed, since h0 missed its writes. The right disk was put back, as the error said.
The next `up` erased it, and with it a confirmed command.

**The cause.** The failed `up` had already copied the old disk to two new members, which then had a quorum. And `MayHoldLostWrite` took two logs with the same terms for the same history,
though a lone member comes to the same term again from an old disk.

**The fix.** `LocalFleet::StartEtcd` runs each host's `Witness::Check` before any member is added. Under `coppice etcd` the hosts' folders are on other machines, so there only the second rule helps:
the writes stay in `set-aside-N`, and the hosts go on refusing. Add members only to a fleet that serves.

A tester of this fix found that a host which had joined from another folder was not asked. `up` now also refuses on such a host's notice, and waits 10 s for its check, unless it is given `--trust-disk`.
The same tester found that a refusal left three addresses in `etcd-endpoints`, so that hosts which then started waited for nobody. The former list is now put back.

**The tests.** `test_old_etcd.py: adds_no_member`, three cases, and `election_state_test.cc: TheLogOfALoneVoter`.

**What it costs.** One read for each host when etcd grows. A member that is put on a backup from before it had peers keeps that as a set-aside folder, of which `doctor` warns.
