# Translating Dockerfiles for buildah

[The real BuildKit](the-real-buildkit.md) has since replaced all of this.

buildah 1.28 builds ordinary Dockerfiles otherwise than Docker's BuildKit does, and says nothing.
We keep it, and give it a text from which it builds what Docker would. Wherever a value is needed, buildah is asked for it.
The bugs are [an image that differed](bugs/a-built-image-differed-from-dockers.md) and [a build that wrote to its project](bugs/a-build-wrote-to-its-project.md).

| option | |
|---|---|
| buildah 1.43 | Tried on one Dockerfile with six of the differences. It mended two: writes below a `VOLUME`, and inherited `ARG`s. Debian 12 lacks it. |
| BuildKit (*not built*) | It is the only way to end the whole kind. Debian 12 has just the 0.8 inside Docker's daemon, which needs root and knows no here-documents, and conda-forge has none. Building it takes a newer Go than Debian's, so set-up would no longer be one command. |
| BuildKit in a guest (*not built*) | A guest has no network, which most `RUN`s need. |
| **Translation** | It mends only the differences that are known. |

| Docker | the translation |
|---|---|
| `COPY <<EOF` | The text becomes a file in an extra build context. Its variables are expanded by building a `LABEL` and reading it back. |
| A mount lacks ignored files, and writes to it are dropped | buildah copies its source to a new folder, with `--output`, which is then mounted. |
| A mounted stage is whole | It is built first, and mounted by its id. buildah mounts a cached stage as it was before its steps. |
| A `RUN` can write below a `VOLUME` | All volumes are declared last. A base that has some is replaced by a copy that has none, named `coppice-without-volumes`. |
| A stage inherits `ARG`s | They are repeated. |
| `CMD` and `ENTRYPOINT` use the `SHELL` | They become lists that name it. |
| An `ARG` hides an earlier `ENV` | An `ENV` sets it, and another puts the old value back at the stage's end. |
| `WORKDIR` belongs to the `USER` | An empty folder is copied there, with `--chown`. |
| `!**/*.py` reaches into ignored folders | Each folder in which it may apply gets an exception of its own, for a file that is absent. |
| `EXPOSE 90-92`, a relative target of a mount, a stage's name in another case | Each is spelt out. |
| An instruction may exceed 64 KiB | It is continued on further lines. |
| `RUN --network=none` | That step is built first, by a run with no network. |
| `HEALTHCHECK --start-interval` | It is dropped, so a first check comes only after the usual interval. |

It costs a cached build and an inspection for each stage's base, and another for each here-document with a variable. A mounted source is copied twice at each create. No fork or command is touched.
