# A host that was started in another fleet erased its store

**etcd now has an id, which each host keeps in its folder's `fleet-id`. A host whose id differs refuses to start, before it opens its store or writes to etcd.**
Found by the tester of operations. It is [L14](l14-a-disk-of-an-earlier-fleet.md) for hosts.

**How it showed.** A host was started once with the wrong `COPPICE_DIR`. It joined, and collected every pack. Back in its own fleet, its protected cluster was `DataLoss`.

**The cause.** Only revisions told one etcd from another, and those of a busier fleet with a host of the same name passed.

**The fix.** The id has a file of its own, since an operator may be told to remove `etcd-revision`. An etcd with no id takes that of the first host that its revisions let in.
If that has none either, a lone member's own id serves. With a random one, the tester of etcd found, an empty host that had met a backup from before the upgrade was refused once the right disk was back.

**The tests.** `test_fleet_folders.py: another_fleet` and `comes_to_the_same`.

**What it costs.** A key, a file, and two reads at each start. A folder that has yet to be opened by this build has nothing that names its fleet, and is judged by its revisions as before.

**A second id.** A tester of this fix found that two fleets of one member, which an earlier release founded at the same address, got the same id. So there is also a random one, in `fleet-random-id`, which is compared if both sides have it.
A host with an empty store takes the fleet's instead, so the one that had met a backup still joins. The tests are `test_upgrade.py: founded_at_one_address` and `test_fleet_folders.py: met_such_a_backup`.

A tester of that fix put etcd on such a backup, and started an empty host beside a used one. The empty one drew the id first, and the other was refused at its next start. So a host that was let in while etcd had no id takes whichever it then gets. The test is `fleet_id_test.cc`, which fails without that.

That costs a key, a file, and two reads more. A host that has packs, and first ran this build while etcd was on a backup from before the upgrade, is refused by the right disk until that file is removed. Its error says so.
