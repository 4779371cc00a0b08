# A lost mark passed for another fleet's

**If a voter's `fleet-mark` was emptied or deleted while another member rejoined, etcd refused the two disks that were left as two fleets'.
A member now takes the mark from its database.**

**Found by** a model that tested the fixes to etcd.

**Cause.** A disk with no mark counts as an old one, or another fleet's, once every member has had [the mark](l14-a-disk-of-an-earlier-fleet.md).

**Fix.** The database has the fleet's token too, and a disk from before the marks has it in neither place. So `coppice etcd` and `coppice up` begin by writing a missing mark from there (`MendFleetMark`).

**Cost.** A member with no mark reads its database once more as it starts.

**Test.** `test_etcd_files.py: lost_its_marks`. Both cases failed without the fix.
