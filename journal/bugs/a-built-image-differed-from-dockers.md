# A built image differed from Docker's

Ordinary Dockerfiles gave another image than Docker builds, with no message: writes below a `VOLUME` vanished, a `.dockerignore` of `*` and `!**/*.py` dropped subfolders,
a stage lost its parent's `ARG`s, an `ARG` after an `ENV` was ignored, and a `WORKDIR` after `USER` was root's. `COPY <<EOF` failed, as did five other current forms.

`FROM ${NAME}` took the registry's image in place of the stage that the default named. An instruction of over 64 KiB was dropped, with all that followed it.

- **Found by** a model that tested users' own projects, and compared each with BuildKit in a guest. The model that fixed them found two more: a mounted stage lacked its files if they were cached, and a build with a `target` could mount no stage.
- **Cause.** buildah 1.28 follows Docker's older builder.
- **Fix, and its cost:** [translating-dockerfiles.md](../translating-dockerfiles.md).
- **What remains.** A `COPY` from the context clears set-id bits. `${NAME#pattern}` and its kin fail outside a `RUN`. An exception such as `!**/*.py` does not reach into an ignored folder named like `c++`.
  A base that has both a `VOLUME` and an `ONBUILD ARG` still loses writes below that volume. The top folder of a stage's writable mount has the mode 777.
  In a chroot, buildah itself dropped a failing step's last words in 2 of 240 runs on a busy machine, so the test of quoting waits a second before its step exits.
- **The fix's own bugs.** A model that tried to break it found ten, such as a `WORKDIR` that failed before its user existed, and a global `ARG` that lost its quotes. Where the translation had worked out a value, it now asks buildah.
- **Tests.** In `tests/test_images.py`: `sees_what_it_would_in_docker`, `settings_that_docker_would_give_it`, `copy_here_documents`, `no_step_is_lost` and `mounts_another_as_that_was_built`.
