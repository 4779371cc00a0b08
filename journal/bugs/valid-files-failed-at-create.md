# Valid files failed at `create`

E07 of ee228749's list. These passed `init` with no note, and failed after the boot: `memswap_limit: -1`, a ulimit of 0, an external secret,
a linked subchart, a repeated variable, `generateName`, a pod's GPU, `pack` of a file into a folder, `COPY --link`, and here-documents.

- **Found by** a model that tested users' own projects, and one that compared Coppice with the tools that it relies on.
- **Cause.** Compose prints what it cannot read back. A server-side `apply` is stricter than a plain one. buildah 1.28 lacks BuildKit's syntax.
- **Fix.** The numbers are restored. A chart is packed through its links. Objects get a plain `apply`, unless they are too large for it or have no name. `--link` is dropped, and a `RUN`'s here-documents are handed to its shell. `init` names resources and kinds that the cluster lacks.
- **Cost.** One more run of `kubectl`.
- **What remains.** `COPY` of a here-document fails: `test_a_build_may_copy_a_here_document` is expected to fail.
- **Tests.** `test_the_cluster_has_what_compose_resolves`, `test_repeated_variables_large_objects_and_new_kinds_are_applied`, `test_init_from_a_chart_runs_it_on_the_cached_cluster`, `test_what_no_node_has_is_named_with_its_line` and `test_a_build_may_use_linked_copies_and_run_here_documents`.
