# Another image ran than was built

E02 of ee228749's list. The registry's image took a build's place after a byte order mark, a default in `FROM`, or `build.tags`.
A Containerfile was built in place of the Dockerfile, and a saved image with no name got none.

- **Found by** a model that tested users' own projects.
- **Cause.** We searched a Dockerfile's words, dropped `tags`, and left the choice of file to buildah.
- **Fix.** One parser reads the Dockerfile, and buildah builds what that parser read. Each tag is an entry. An archive's only image takes the file's name if it has none.
- **Cost.** Each tag is one more cached build, and one more load.
- **Tests.** `test_a_base_that_is_built_is_not_taken_from_the_registry`, `test_the_cluster_has_what_compose_resolves` and `ASavedImageWithNoNameGetsThatOfItsFile`.
