# A cluster was ready without its workloads

E05 of ee228749's list. A cluster made from manifests or a chart was saved as ready although its Job had failed,
or its ReplicaSet had no pods.
Every rollout then began from, say, a database that was never migrated.

- **Found by** a model that tested users' own projects.
- **Cause.** The check listed the Jobs that still existed, and `ttlSecondsAfterFinished` deletes a failed one. It listed no ReplicaSet or ReplicationController.
- **Fix.** A watch records every change to a Job from before the workloads are applied, and ends when the cluster is ready. Polling would miss a time to live of 0, and Kubernetes may drop events.
  The check covers every built-in kind that keeps pods, and waits until its controller has seen the newest generation.
- **Cost.** One more set-up entry.
- **What remains.** A failed Job is reported only when the entry's timeout has passed. An `environment.toml` keeps the check that `init` wrote into it, until `init --force`.
- **Test.** `test_neither_a_deleted_failed_job_nor_a_set_without_pods_is_ready`, in `tests/test_kubernetes.py`.
