# One host that could not read its disk failed every restore

**Such a host answered that it lacked what it had just been sent. `restore` sent it everything five times, and then blamed collection. It went on to another host only for a full disk.
It now goes on after any failure that may be one host's. This is H12 of fc7e6b33's list.**

**Found by** a tester of the operator's tools (a model).

**Fix.** The change is in the client, since a disk that gives wrong bytes cannot be told from one that has lost them. Before it goes on, the client checks that its own folder is whole and that the fleet answers.
Later batches try a host that has failed last. They also reach hosts that the client's folder does not list.

**Cost.** The first batches that meet such a host are still sent to it five times.

**Test.** `test_large_backups.py`: `cannot_read_its_disk`.
