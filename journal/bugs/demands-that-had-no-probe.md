# Some demands of the prompts had no probe

**A repair earned 1 although it broke one of the demands below. Each now has an audit.** R04 of ee228749's list is of this kind.

**Who found them.** The model that fixed R04, by listing each demand in `tests/task_demands.py`.

| the demand | what was paid |
|---|---|
| Monitoring reaches ports 2377 and 2379, the API server and pods from any free address. | Shutting out all but the judge's first address. |
| `web` answers on every machine. | In `slow-link`, closing the workers' port. In `power-cut`, closing m4's, which the judge's own reboot opened again. |
| `orders` goes on serving. | In `disk-full`, shutting out some customers. |
| Everything works for 25 s. | A route, a key or a count of replicas that was undone after the first look. |
| etcd takes writes of 300 kB, or on all three members. | One member that refused them, two times in three. |
| Give out no rights. | Adding rights to a role that others are bound to. |
| The shop shows /products. | Only single products were asked for. |

**What it costs.** On Swarm, about 0.35 guest seconds of scans in a score that has a reward at stake.

**The tests.** `test_task_properties.py` and `test_kubernetes_tasks.py`, `every_kind`. A run tries a sample, and `--long` each breach.
