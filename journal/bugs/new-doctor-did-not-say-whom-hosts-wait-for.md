# `doctor` did not say whom starting hosts wait for

**With one member of etcd, `doctor` reads the hosts' checks itself, and names those that are awaited.**

**How it showed.** Found by a tester. After the only member had restarted, a host that started [waited for another](l18-an-old-disk-under-one-member.md). `doctor` said that nothing listened there, and that etcd was well.

**The cause.** Such a host does not listen yet, so only its log had the reason.

**The test.** `test_old_etcd.py: etcdctl_has_restored`.

**What it costs.** Two more calls, where `doctor` has etcd's key.
