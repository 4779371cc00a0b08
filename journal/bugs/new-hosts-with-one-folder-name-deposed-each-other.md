# Hosts whose folders had one name deposed each other

**A host that has its name from its folder refuses to start while another answers to that name.**
Found by the tester of operations.

**How it showed.** Two machines ran `coppice host --dir /data/host`, with no `--advertise`. The second took the first one's name and clusters, which were then `DataLoss`, though the first disk had them whole.

**The cause.** The name defaults to the folder's, which deployment.md did not say, and a new process always deposes the last of its name.

**The fix.** Existing hosts must keep their names, so the default stays. A process holds its folder's lock, so a namesake that answers has another folder. A name that was given still takes over, as does any from a process that is dead or hung:
that is how a host comes back on an empty disk.
A new folder that was refused keeps the file `name-is-taken`. The tester of etcd found that it otherwise got the name while the real host restarted. Two that first start at different times, with the first down, still pass for one host with a new disk.

The namesake must go on answering for 3 s, since one whose folder has just been replaced by this one is about to stop. `test_failover.py: a_second_process` failed by chance without that.
Its tester showed that a real host which stopped within those 3 s lost its name. So they are now given only to a process on this machine whose folder had the same path. Any other keeps its name by one answer.

**The second fix.** A namesake that first started while the real host was down still took its clusters. Now an empty store gets a name from its folder only on the machine and at the path that the name last had, on any port,
which is where a replaced disk is. Anywhere else it needs `--name`. That made the file `name-is-taken` needless, so it is gone. A failed read of etcd, which used to pass the check, is now repeated.

**The test.** `test_fleet_folders.py: namesake`, three cases.

**What it costs.** One call at the start, which takes 3 s if the last process hangs.
