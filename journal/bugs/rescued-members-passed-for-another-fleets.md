# Rescued members passed for another fleet's

**If the folders of two running members of three were deleted, their files were put back, but etcd never started again.
The rescue now also gives the folder its fleet's mark.**

**Found by** a model that tested the operator's tools.

**Cause.** The rescue put back only what etcd had open, and not `fleet-mark`. Two logs with no mark beside one with a mark look like two fleets, and the error advised emptying the two.
The tests deleted one folder or all three.

**Fix.** The rescued database has the fleet's token, and the mark is written from that.

**Cost.** A rescue reads the database through once more.

**Test.** `test_etcd_files.py: two_members_of_three`, under `up` and under `coppice etcd`.
