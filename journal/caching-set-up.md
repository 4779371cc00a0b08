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

## Shared layers and small files on Kubernetes

A user's first create of 19 pods took 561 s: 337 for six images, and 112 for 45 manifests. We made a smaller case of the same shape: four pulled images on one base of BusyBox and Python's library, and 45 manifests.
These are the CPU seconds of the host and its engine, in the testing build, on four cores of a crowded machine. Each build ran once.

| | before | after |
|---|---|---|
| Loading the base's cut | 13 | 15 |
| The first image | 91 | 80 |
| Three more images | 95 | 21 |
| 45 manifests | 156 | 6 |
| Removing the example workloads | 72 | 78 |
| Applying, waiting and the last save | 53 | 49 |
| In all | 480 | 249 |

- **Each layer is sent once.** containerd wants every layer of an archive in Docker's format. Given OCI's layout, it looks in its own store for the blobs that are missing. So the host writes that index and manifest, and leaves out the layers that the machines have. This gained 74 s.
- **Small files share a cut.** Each manifest cost 3.4 s, nearly all of it for saving the stage. This gained 150 s. We did not skip saves by how long they take, since what is cached would then depend on the wall clock.

The user's case was not run again, and its goals of 150 s, and 20 s after an edit, are not shown to be met. An edit to an image still repeats every later entry, and those took 133 s here.

Two costs look avoidable, by reading the code. The first stage copies the whole base into the stages' store. And each later stage opens that store anew, so it walks the whole cut to see that nothing is missing.
The removal's commands took 29 s when run by themselves in a new cluster, and a different order of them gained nothing.

### Six images and 45 manifests

We later timed a case with the user's counts, and smaller images: 19 Deployments of BusyBox's `httpd`, 19 Services and 7 ConfigMaps, through `init --from`.
Six pulled images shared a base of 23 MB, and each had a layer of 6 to 10 MiB. The edit changed that layer in the last image, which is the cheapest to change.
It ran once, in the testing build, on four cores of a machine whose load was 70 to 88 on 32. The base's boot was cached.

| wall seconds | the first create | after the edit |
|---|---|---|
| Pulling, and opening the cached cut | 7 | 3 |
| The first image that is loaded | 21 | 11 |
| Five more | 26 | |
| 45 manifests, and what is left of the loading | 3 | |
| Removing the example workloads | 29 | 29 |
| Applying | 13 | 10 |
| Waiting until all are ready | 27 | 26 |
| Saving | 4 | 5 |
| In all | 130, and 217 of CPU | 85, and 128 of CPU |

So the goal of 150 s is met for images of this size, which is not shown for the user's own. The goal of 20 s is missed by far.
Removing the examples is the same for every project, and would be cached if it came before the images. That would leave 55 s.
To reach 20 s, an edit would have to replace one image in a running application. The result would then differ from that of a first create, so the cache could no longer be dropped without changing a byte.

## Images for another architecture

Docker loads an amd64 image on riscv64 without a word, and fails only when a container starts, which in a Swarm is a task that
restarts until the readiness check times out. So the host reads the archive's manifests before anything boots. Having
read them, it can also write the `manifest.json` that the guest's `docker load` needs and an OCI archive
lacks, naming only the riscv64 image. That spared us putting a converter such as skopeo in every guest.
