# After etcd had grown, a running host still depended on its first member

**`up` restarts each running host that knows fewer members than there now are.**

**How it showed.** Found by the tester of operations. After `up --etcd-members 3` on a running fleet, the loss of the first member made the fleet `Unavailable`, though the other two had a quorum.

**The cause.** A host learns the members from its command line, and `up` started only what was not running.

**The test.** `test_fleet_folders.py: while_etcd_grew`.

**What it costs.** Such an `up` pauses each running host for a clean restart, under the build and the environment of that `up`. Hosts on other machines must be restarted by their operator.
