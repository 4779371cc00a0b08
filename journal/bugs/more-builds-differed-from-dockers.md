# More builds differed from Docker's

`${NAME#pattern}` failed, `COPY` cleared set-id bits, `!**/*.py` missed a folder named `c++`, `VOLUME '/$D'` was expanded, and `target` was case-sensitive.
A mount of a stage was stale or lost its owner, and writes below a `VOLUME` were lost if the base had an `ONBUILD ARG`.
Two first builds at once gave two images.

- **Found by** models that tested users' own projects.
- **Cause.** We translated Dockerfiles for buildah, which mended only the differences that we knew.
- **Fix, and its cost:** [the-real-buildkit.md](../the-real-buildkit.md).
- **Tests.** `tests/test_builder.py`, and in `tests/test_images.py`: `set_user_id_bit`, `lose_a_prefix` and `ignored_folder_of_any_name`.
