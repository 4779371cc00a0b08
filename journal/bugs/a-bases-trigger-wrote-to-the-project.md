# A base's trigger wrote to the project

A base image's `ONBUILD RUN --mount=type=bind,rw` changed the user's own files, and `create` succeeded.
Docker drops such writes.
No build sees the project's own folder now.

- **Found by** a model that tried to break [the fix for a Dockerfile's own mounts](a-build-wrote-to-its-project.md).
- **Cause.** buildah mounts the context itself. We rewrote each mount to name a copy, but a trigger is not in the text that we rewrote.
- **Fix, and its cost.** [BuildKit](../the-real-buildkit.md) builds. Its client only reads the context, and sends it to the daemon.
- **Test.** `tests/test_images.py: a_writable_mount_of_a_trigger`.
