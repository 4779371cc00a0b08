# A failed `up` takes the quorum

**Once `coppice up` may have changed etcd's members, a failure keeps them in fleet.json.
It stops no member of an etcd that was running.
New hosts stay in fleet.json if they have registered.**

**How it showed.** `up --hosts 2` on a running fleet of one host failed to start the new host. The fleet had no quorum from then on, and no `up` brought it back.

**The cause.** `up` had grown etcd to three voters. It then killed the new two, and put back a fleet.json that did not know their ports.

**The fix.** `LocalFleet::KeepFrom` takes over from a failed attempt what cannot be taken back. A host that never registered is dropped, so that a plain `up` works while that host's obstacle remains.

**The test.** `test_etcd_joining.py: an_up_that_fails_to_add_hosts`.

**What it costs.** After such a failure the fleet has three members of etcd, though it may have one host.

Found by the review of commit 3105860 that covered the journal and etcd.
