# The judges' sweep

**Every kind of task, on Swarm and on Kubernetes, was tried untouched, with its fix and with its fix twice. No reward was wrong.
The other honest routes and the breaches were tried on only some kinds, for lack of processor time.**

## The judges' properties

The tasks are those of `tasks_of_every_kind` in [task_properties.py](../tests/task_properties.py): the 7 fixed ones, a healthy one, and generated ones that cover Swarm's 37 kinds or Kubernetes's 38, two to a task where that can be.
"Seed" drew the tasks and their secret seeds. Each ran once, on one host of 3ed39298's release build, with the judges of the commit given. All guests were riscv64.

| judges of | environment | seed | tries | tasks | right | wrong | not run |
|---|---|---|---|---|---|---|---|
| 3ed39298 | Swarm | 1 | untouched, the fix, the fix twice | all 31 | 91 | 0 | 0 |
| 3ed39298 | Kubernetes | 1 | the same | all 27 | 79 | 0 | 0 |
| 03289ba7 | Kubernetes | 2 | the fix | all 28 | 28 | 0 | 0 |
| 03289ba7 | Swarm | 3 | a look around, the last step in the background, a new service, partial repairs | 10 begun of 30 | 27 | 0 | 156 |
| 03289ba7 | Kubernetes | 3 | the same | 3 begun of 26 | 12 | 0 | 141 |
| 03289ba7 | Swarm | 4 | each breach, once | 7 begun of 9 | 36 | 0 | 23 |
| 03289ba7 | Kubernetes | 4 | each breach, once | 1 begun of 5 | 25 | 0 | 28 |

The third row is the check that [the new probes of storage and DNS](bugs/new-add-ons-were-judged-by-their-settings.md) pay every right repair.
Seeds 3 and 4 reached the fixed and the healthy tasks. Of the generated kinds, seed 3 began `access-denied`, `cannot-write`, `link-down`, `port-taken`, `too-many-rights`, `unmet-node-selector`, `broken-ingress` and `huge-request`, and seed 4 none.

`power-cut`'s fix was also judged with other seeds and delays: 76 times on 3ed39298, by its goal's probe alone, and 11 times in whole on [the first form of its new judge](bugs/new-a-right-repair-met-dockers-timers.md). All earned 1.
That judge gained a wait before its cut after all of this, which only its tests have run.

A tester found one wrong reward that no row covers, in `power-cut`. It is fixed.
