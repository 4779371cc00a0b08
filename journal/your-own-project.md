# Running a user's own project

**Decision:** the client builds, pulls and packs, with buildah, skopeo and tar, and sends a folder that needs nothing else. Compose, Helm and kubectl read a project, and run it in the guests.
**All 39 Compose files of `docker/awesome-compose` converted**, with 12 notes, and so did 12 charts, overlays, folders and files from three other public projects. None of those was run, since their images were out of reach.
**A project of three services reaches its first fork in 168 s, and in 27 to 31 s after an edit**, where the goal is 30. An edit first measured 69 to 106 s, at a load of 60 to 170 on 32 cores.

## The problem

Compose files and image names were refused. To run PostgreSQL, Redis and an application, a user had to make images inside a guest, from its files.

## Who builds

A host must never run a Dockerfile, or hold a registry's password. There are two clients, and the logic is written once, in C++: Python runs `coppice build`.

| option | |
|---|---|
| Write archives into the environment's folder (*not built*) | The whole folder is sent, so contexts and `.env` would be too. A client without the program would send stale images and say nothing. |
| Rewrite `environment.toml` to name archives (*not built*) | The host's errors would name the wrong lines. |
| **A built folder: the same file, what it names, and archives named by a hash of their entries** | Chosen. An entry that is edited afterwards finds no archive. |

buildah's `--registries-conf-dir` looked like the way to give short names Docker's meaning, and had no such effect. We pass a copy of the user's settings with one more line.

## Who reads the project

We parse no Compose file. `compose config` merges and interpolates it, and we change its JSON. It runs twice, since only the unresolved paths tell `../data`, which is the project's, from `~/.aws`, which is not.
yaml-cpp only finds the lines for notes. Translating services into `docker run`, or into pods, would have lost `depends_on`, and left an agent without `docker compose` (*not built*).

The environment names the project in place, through `pack`. A copy would go stale at the first edit, and `from` keeps neither links nor owners.

## What an edit costs

Each step's cut is cached, so an edit costs the steps after it. Three changes shorten those. We did not time each alone.

- **`base`.** Images load before `setup`, so a copy of `kubernetes` with one more image would run `kubeadm` again, for minutes. An addition keeps the base's keys, and starts from its cut.
- **Images before files.** An edited template or mounted file used to reload every image.
- **A built image loads in two parts.** Its top 16 MiB of layers come after the bases of all images. Docker never opens a layer that it has, so the host leaves those bytes out of the archive as it copies it.
  That also copies a shared base only once. containerd wants every layer in the archive, so it gets whole ones.

In the quickest edit, building, sending and restoring took 11 s, the image's top 2 s, `compose up` 20 s and the health checks 11 s. From saving the cut to the fork took 23 s, which includes a second, whole copy of it
in the cache: look there first. The built image's base, which an edit no longer loads, had taken 27 s.

## Found by reading

`kubectl get | jq` prints nothing if kubectl fails, and nothing meant ready. The same went for `docker inspect`.
Copying what `from` names followed a link in the middle of the path, which a host refuses in a plain folder.

## Making an edit cheaper

These ran on 4 shared cores, at a load of 28 to 63 on 32, so they cannot be set against the figures above. [performance.md](../docs/performance.md#a-compose-project) has a quiet machine's.

- **The last cut goes into the stages' store**, like the others. It had a folder of its own only so that it could be copied elsewhere, and `coppice cached` now makes that folder when asked.
  From saving the cut to the fork then took 2.2 to 3.7 s. That copy was also what pushed `kubernetes` out of the cache. Eviction is now by cut, and an edit counts as a use of every stage before it.
- **The health check asks Docker's socket.** Each try had started `docker compose ps`, `docker inspect` twice and `docker logs`, and those Go programs cost more than the service that they waited for.
  That step fell from 6.5 and 7.1 s to 3.2 and 3.6, under twice the load.

An edit then took 34 to 36 s: 10 to 12 to build, archive, send and hash 840 MiB, 13 to 15 for `compose up`, and 3 for each of loading, the health check and saving.
On 8 quiet cores, three edits took 38 to 42 s before these two changes, and 27 to 31 after (one build after the other, not in turns). The health check gave 4 s of that, and the copy about 6.
So most of the first figure, 69 to 106 s, had been the machine's load.

Two more steps were *not built*. A client could send only the layers that the host lacks. And unchanged services could start before the edited image is loaded, but that changes the order in which a project starts,
and a proxy that has no `depends_on` would then never find its upstream.

## One build from another

Tagging each build in buildah's storage would let two projects with one name take each other's images. So an earlier build goes in by its id, as a `--build-context`.
We first gave every spelling of its name, and `FROM lib:${TAG}` still went to the registry: buildah 1.28 looks a context up before it expands the variable. We now read the Dockerfile's own words, which also gives the order.

## Is a layer held once?

Four machines with Docker loaded one layer of 100 MiB of random bytes. A new host then created the cluster, and each machine that had the layer read all of it (n = 1).

| machines that load it | none | one | four |
|---|---|---|---|
| the host's memory, MiB | 580 | 896 | 932 |
| its store, MiB | 326 | 635 | 656 |

Saving a cut merges equal pages, so a further machine costs 12 MiB. But the first costs three times the layer. Our guess, untested, is the deleted archive and Docker's unpacked copy of it, in pages that the guest had not yet reported free.
