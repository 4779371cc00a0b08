# A cluster in a file

`coppice save` writes one cluster as a backup's blobs in a single file, and `load` starts a new root from it.
Before, a winner could reach a colleague only as an export, which is 1.7 GiB of sparse files for `minimal` and has no labels, or as a backup, which needs an empty fleet.

| option | why not, or why |
|---|---|
| A compressed tar of an export | Five machines repeat most of their pages, far beyond any compressor's window. An import also hashes and sends every page, though the fleet may have nearly all. |
| A tar of a backup's folder | Loading would need room to unpack it, and would open a stranger's packs as a store. |
| Let `restore` run in a fleet that is in use | It keeps the cluster's id, so the file could not be loaded twice, or beside its original. A stranger would also choose the settings and the record. |
| Blobs end to end, and a new source for `Create` | Kept. `Create` already has request ids, placement, settings and the undoing of an interrupted call. `Restore`'s checks of a saved record serve for both. |

The file has no table. `load` hashes every frame anyway, to refuse a damaged file before it sends anything, and notes each one's place as it goes.

We first sent the whole `SavedCluster` in the request. A repeat under one request id was then refused as a different request, because protobuf writes a map's entries in any order. The request now has only the records.

An episode's labels include its trainer's lease and the keys of cached starts. A loaded cluster with those would be taken for the trainer's own, or for a cached start, so they are dropped.

A five-machine Swarm made a file of 372 MiB. On a testing build, at a load of about 90 on 32 cores, it took 5.4 s to save, 16 s to load into an empty fleet, and 4.5 s to load again (one run each).
Each page is a frame of its own, as in the store. One stream would be smaller, but a load could then not skip to the pages that a host lacks.
