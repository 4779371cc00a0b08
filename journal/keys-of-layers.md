# Keys of layers

[The real BuildKit](the-real-buildkit.md) has since replaced all of this.

buildah 1.28 finds a cached layer by its instruction's text and the layers below it, which leaves out arguments and mounts.
We keep its cache, and put the missing inputs into the text: a `LABEL` with their hash precedes each `ARG` and each `RUN` with a bind mount.
The bugs are in [bugs/a-build-took-stale-layers.md](bugs/a-build-took-stale-layers.md).

| option | |
|---|---|
| No `--layers` (*not built*) | Every create runs every `RUN` again, and gets a new image id. So no stage after the first built image is ever found cached, and two creates of one folder differ. |
| Our own cache of whole builds (*not built*) | An edit to one source file installs all dependencies again. It also has to imitate `.dockerignore`. |
| BuildKit (*not built*) | It needs a daemon, which set-up would have to install and start. |
| **Labels** | buildah still does all the building. We only have to split a Dockerfile into instructions, which finding its bases needed already. |

An `ARG`'s hash covers its own line, all of the build's arguments, the platform, and what precedes the first `FROM`. A mount of the context is [a copy](translating-dockerfiles.md), hashed by its names, modes, links and content.
For a mount of a stage or an image, buildah is asked: it builds that much, and the id is the key.

A base's `ONBUILD` steps cannot be given a label. buildah prints each step, so its output shows when such a step was followed by a cached layer, and the build is then run again with `--no-cache`.

It costs one more cached step for each label, one more run of buildah for each mounted stage, and a label `coppice.inputs` in the image.
A change to one argument rebuilds from a stage's first `ARG`, where Docker rebuilds from that argument's first use. A base with `ONBUILD ARG` is rebuilt at every create.
