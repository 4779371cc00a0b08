# Two hosts joined an etcd of one member

**Both read that it had no host, and both registered. An old disk then lost a write unseen.
The first to ask now takes the place in a transaction. L10 of ee228749's list.**

**Who found it.** A model that examined the known issues.

**How it showed.** With the list of members edited to one, a host on a slow link joined beside another.

**The cause and the fix.** `CheckHostMayJoin` only read. It now puts `coppice/fleet/only-host` if that is absent, and lets in the host that the key names.

**What it costs.** If that host never started, one with another name was refused. That was [mended later](the-only-hosts-place-was-never-released.md).

**The test.** `rollback_detector_test.cc: OfTwoHostsThatAsk`.
