# Rewards and observations depended on more than the agent's actions

The rule: a reward depends only on what the agent did to the cluster, and an observation is what the command printed. Five faults of 207145a broke it.

| fault | fix | rejected | test |
|---|---|---|---|
| The judge paid for a dead site and for a repair that lapsed, and refused sound firewalls. | [A new judge](../a-judge-out-of-reach.md). | Teaching the reader of iptables two more modules. It had been mended three times. | `test_tasks.py: its_repair_alone` |
| On a slow host, an MCP action met its wall deadline, and what was left scored 0. | `Episode` itself becomes void when an action raises, so no adapter can forget to. MCP's `exec`, `advance` and transfers on a task's cluster do the same. | Counting the connection's failed attempts, as before: a slow host fails none. That counter is deleted. | `test_fleet_failures_in_training.py: merely_slow` |
| Gymnasium's `TimeLimit` truncated a repaired episode unscored. | The environment finds such wrappers among its callers, and scores the last step. | `env.spec`, where `make` stores no limit for the inner environment, and a wrapper added by hand never could. Scoring every step, at 20 times the cost. | `test_gymnasium.py: own_step_limit` |
| Over 1 MiB, a model saw no output, and stderr was glued to stdout. | A command that is killed, or whose machine stops, shows what it printed. Each stream begins a line. | `2>&1`, which keeps the order but still joins `200` and `1 warning` into `2001 warning`. | `test_episodes.py: what_the_command_printed` |
| A model's bash ran in dash. | Actions run in bash. | Naming dash in the prompt. Models write bash anyway. | `test_episodes.py: bash_that_remembers` |

Bash, its saved state and the step's record together take `ls /` from 20 to 34 ms of the host's CPU (the mean of 20, three times, on a loaded machine).

An agent can void its own try, by making a command take over 600 wall seconds. That earns it nothing, but a trainer that drops void episodes should count them.
