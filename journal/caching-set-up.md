# Caching a set-up, entry by entry

An environment's ready cut was cached under one hash of its whole file. So a typing mistake in the last command
cost the whole boot again, and a command that failed left nothing cached at all. Writing an environment is
mostly that.

Docker caches a layer of files for each step. That would not do: our entries leave servers running, Raft groups
formed and packets in flight, and the next entry depends on them. But a cut holds all that, and a stepped cluster is a
function of its cut and its inputs. So we save the cut after each entry, under the key that the environment would
have if it ended there. Carrying on from it is not just as good as a run from the start, it is the same: the test
compares their digests.

Since a stage's key is an environment's key, a whole cached environment also serves as a stage of any that
extends it.

## Where the cuts go

Each cached environment is a store of its own, so that it can be copied to another machine, or deleted, as one
folder. A store for each stage would have been no new code. But a copy of `swarm` has eleven stages before its
last, each of some hundreds of MiB, in a cache of 8 GiB. So all stages that follow the same boot share one store,
in which a page that they have in common is kept once. Those eleven take 489 MiB. That store is dropped as a
whole, by the same rule as the others.

Bundled environments are not edited, so their stages are not saved.

## What it costs and saves

On a busy machine, the environment that `coppice init` writes took 12.4 s the first time (its disk image was built
already), 3.2 s after an edit to its set-up entry, and 0.07 s with no edit. A mistake in that entry was reported
after a tenth of a second. We have not measured what saving the stages adds to a first boot.

What is left after an edit is mostly not the entry. Of those 3.2 s, 2.8 went on the final cut, which is
written whole to a store of its own.

## Images for another architecture

Docker loads an amd64 image on riscv64 without a word, and fails only when a container starts, which in a Swarm is a task that
restarts until the readiness check times out. So the host reads the archive's manifests before anything boots. Having
read them, it can also write the `manifest.json` that the guest's `docker load` needs and an OCI archive
lacks, naming only the riscv64 image. That spared us putting a converter such as skopeo in every guest.
