# `init` misread a project

E03 of ee228749's list. Chosen profiles never started, `COMPOSE_FILE` was ignored, and a mode of 0755 became 1363.
`-f` was dropped beside an `environment.toml`, a `Kustomization` was passed over, and a chart saw no kinds in `.Capabilities`.

- **Found by** a model that tested users' own projects.
- **Cause.** We chose Compose's files for it, and took what one Compose prints for what another reads. `helm template` was told nothing of the cluster.
- **Fix.** Compose runs in the project's folder and finds its files. Profiles are dropped once chosen, and modes are numbers. Helm gets the cluster's list of kinds, which a test compares with a real cluster's.
- **Cost.** `init` runs Compose up to two more times.
- **What remains.** `helm template` also claims some old versions, such as `policy/v1beta1`, and has no flag against that.
- **Tests.** `test_the_cluster_has_what_compose_resolves` and the two after it in `tests/test_compose.py`, `test_a_project_is_not_mistaken_by_its_files_name`, and `test_a_chart_sees_the_same_kinds_at_init_as_in_the_cluster`.
