# The real BuildKit

Every tester found more ways in which [our translation for buildah](translating-dockerfiles.md) built otherwise than Docker, and one of them wrote to the user's project.
BuildKit 0.35.1 now builds, and the translation, our parser and [the keys of layers](keys-of-layers.md) are deleted. Nothing of ours parses a Dockerfile.
The first `make` costs 6 more minutes of one core, and 82 MB of programs. `make demo` does not build them.

| option | |
|---|---|
| Mend the nine known differences (*not built*) | A base's `ONBUILD` steps cannot be translated, and the next tester would find a tenth. |
| BuildKit's front end as a library (*not built*) | It gives a graph that only BuildKit runs. |
| Let BuildKit pull (*not built*) | We would have to imitate `registries.conf`, which users have and `pull` obeys. |
| A daemon for each build (*not built*) | A store takes only one daemon, so builds would either wait for each other or share no layers. |
| **One daemon for each cache, while it is used, and skopeo pulls** | Chosen. |

We had thought that Debian 12's Go ruled it out. But Debian 13's can be unpacked without root, and it fetches the Go that the module wants. That path was run once, with no `go` on PATH, as root. CI takes the other one, with its own Go.

## Which images a build needs

A source policy sends every image to a folder of ours. BuildKit prints each image that it looks up, and fails before any step if one is missing. We pull that one, or build the entry of that name, and run it again.
A named context looked simpler, but it also replaces a stage of that name, as in `FROM node AS node`.
We first asked for an outline, which runs nothing. An outline ignores the target's platform, so a build for riscv64 got only amd64's base.

## Where BuildKit alone would be wrong

- It takes a file for one that it has if their sizes and times agree, even across projects. We have it copy the whole context each time.
- It labels an image riscv64 though its base is for amd64. We compare the image's lowest layers with its bases'.
- After `*` and `!**/*.py`, it copies `secrets/key.py` despite a later rule `secrets`. We repeat such a rule for what is below it.
- Its collector first runs after a minute, which few of our daemons last. Each client prunes. No test fills the 16 GB.

## What our tests had guessed wrongly

Five cases that claimed to be Docker's behaviour were not. BuildKit refuses `$((5 << 0))`, `--mount=from=$STAGE`, `FROM First` and a line of 72,000 bytes. And an `ARG` hides a base's `ENV` only in its own stage.

## Cost

`coppice build` of two steps on a base of 200 MB, in turns, on a machine with a load above 100. buildah used its vfs driver, which is its slowest. No fork or command is touched.

| seconds | first (n = 1) | unchanged | after an edit |
|---|---|---|---|
| buildah | 7.6 | 1.5, 2.3 | 7.0, 7.5 |
| BuildKit | 8.8 | 1.1, 1.6 | 4.6, 5.2 |

A base is kept twice, by us and by BuildKit. A client with another home, network or proxy than the running daemon waits for that to exit.
