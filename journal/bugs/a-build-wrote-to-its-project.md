# A build wrote to its project

A `RUN --mount=type=bind,rw` of the context changed and deleted the user's own files, and `create` succeeded. Docker drops such writes.
Any mount of the context also showed the files that `.dockerignore` names.

- **Found by** a model that tested users' own projects.
- **Cause.** buildah 1.28 mounts the context's own folder.
- **Fix, and its cost.** It is given a copy: [translating-dockerfiles.md](../translating-dockerfiles.md).
- **What remained.** [A base's `ONBUILD` steps](a-bases-trigger-wrote-to-the-project.md) were not translated.
- **Test.** `tests/test_images.py: lacks_ignored_files_and_writes_to_no_project`.
