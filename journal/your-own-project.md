# Running a user's own project

**Decision:** the client builds, pulls and packs, with buildah, skopeo and tar, and sends a folder that needs nothing else. Compose, Helm and kubectl read a project, and run it in the guests.
**All 39 Compose files of `docker/awesome-compose` converted**, with 12 notes, and so did 12 charts, overlays, folders and files from three other public projects. None of those was run, since their images were out of reach.
**A project of three services reached its first fork in 224 s, and in 69 to 106 s after an edit**, where the goal is 30. The machine had a load of 60 to 170 on 32 cores.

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

## Left open

`FROM` cannot name another entry's build. Images in a local Docker daemon must be saved by hand. Each edit to an addition to `kubernetes` caches a whole cut of 1.6 GiB, in a cache of 8.
