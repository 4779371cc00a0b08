# A host claimed last copies that others had

**A deposed host that had met any damage exported all of its clusters, until its disk was full. One whose store could not be listed neither stopped nor handed over.
Both now ask whether another host has what each cluster needs. These came with the fix of L04 of ee228749's list.**

**Found by** a model that checked clients' records against the promises.

| what showed | cause | fix |
|---|---|---|
| Needless exports in `rescued/` | Only an owner may ask the journal for a cluster's horizon, and `Rescue` took that refusal for damage. | It reads another host's horizon from etcd. An export that fails is deleted. |
| A stop that never ended | A scrub that failed counted as a possible last copy. | Each cluster's objects are then [read back](memory-went-before-its-stored-copies-were-read.md), here or by their other holders. A lone host still stays. |

A model that tested the operator's tools found that other users could read such an export. Its folder and `rescued/` are now private (`though_it_is_deposed`).

**Cost.** None on a sound disk.

**Tests.** `test_last_copies.py`: `exports_no_cluster` and `cannot_be_listed`.
