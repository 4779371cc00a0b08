# A Job of the manifests ran twice

A Job with a short `ttlSecondsAfterFinished` ran twice at `create`, so a seed or a migration was applied twice.
It took an object whose file sorts before that of its namespace, as deployment.yaml does before namespace.yaml.

- **Found by** a model that tested users' own projects.
- **Cause.** If anything failed, all was applied again after 5 s. By then the Job had been deleted, and so it was made anew.
- **Fix.** Jobs are sent once, after all else. It costs one more listing of the manifests. A folder that `init` wrote earlier keeps its old step until `init --force`.
- **Test.** `tests/test_kubernetes.py: a_job_runs_once`.
