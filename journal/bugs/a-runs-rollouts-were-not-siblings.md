# A run's rollouts of one task were not siblings

**The adapters gave no seed, so the seed lived only in a cached start, which expires and which another process may not share.
Each run now draws one seed, and derives each task's from it.**

A tester of the connectors (a model) found it, as C02. With 40 tasks, Inspect's two epochs of each began with different faults. So did the halves of a TRL group in two processes.

| adapter | where the run's seed is |
|---|---|
| Inspect, OpenEnv | In the process. `inspect eval-retry` is a new process, and so draws a new one. |
| TRL | The first process's is sent to the others. They compare their starts' digests in each batch, and refuse a task whose starts differ. |
| verifiers | In the environment's settings, which reach its workers. A seed in each task's data would change the task's hash, by which a run resumes. |

Only TRL refuses a task whose starts differ. The others cannot know which rollouts will be compared, and a server may outlive an edit to an environment.

## The tests

`tests/test_connector_rewards.py`: `test_inspect[epochs]`, and the three tests with `siblings` in their names. Each prunes the cached start between two rollouts, or has two processes.

## What it costs

Two runs no longer share a start, though they share its base.
