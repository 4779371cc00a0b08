# Nothing held etcd's files while no host ran

**Under `coppice up`, etcd's data was lost if its folders were deleted while no host ran, or within 0.1 s of its end. An `up` that came before etcd had ended saved no `.snap` file. The rest of K7.
One process now holds the files for as long as any member runs.**

**Found by** the model that [had hosts hold them](etcd-ended-with-its-deleted-files.md).

**Cause.** Hosts held the files, and looked ten times a second. If the deletion and the end fell between two looks, it passed for a member that was stopped and then emptied on purpose.

**Fix.** `up` starts [a keeper](../../src/etcd_supervisor/file_keeper.h), in place of each host's thread. inotify queues the loss of a file's last link and its writer's close in order, so the keeper knows which came first, however late it looks.
`up` and `down` take the `.snap` files from its descriptors. It ends when the members have.
It also puts back files that an old copy had replaced. A model that tested the operator's tools saw hosts let go of those.

Hard links in another folder would need no process. But they would bring back a folder that was emptied on purpose, and double every copy of the fleet.

**Cost.** One more process and one instance of inotify for each fleet on one machine, and up to 0.1 s in `down`. If the keeper is killed too, the deletion is the loss of every disk.

**Test.** `test_etcd_files.py: are_put_back`, four cases, and `just_after_its_member_has_ended`.
