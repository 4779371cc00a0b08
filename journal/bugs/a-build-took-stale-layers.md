# A build took stale layers

E01 of ee228749's list. With `ARG X` and `ENV X=$X`, a build got the value of an earlier one, even of another project.
An edit to a file that `RUN --mount` reads changed nothing.
Both times `create` succeeded, with other software than the files said.

- **Found by** a model that tested users' own projects. Two services of one Dockerfile both ran with the first one's role.
- **Cause.** buildah 1.28 keys a layer by its instruction before variables are filled in, and leaves out what a `RUN` mounts.
- **Fix, and its cost:** [keys-of-layers.md](../keys-of-layers.md). Layers that were cached wrongly before lack the label, so none is used again.
- **A second find.** A model that tried to break this edited an `ARG`'s default after `FROM`, and got the old value. The key lacked that line.
- **Tests.** `test_a_build_has_its_own_arguments` and `test_a_build_follows_what_it_mounts_and_is_otherwise_reused`, in `tests/test_images.py`.
