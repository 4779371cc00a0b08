# Harbor's adapter followed an agent's link, and an agent could void its trial before the tests

**An artifact that was a link was read in the machine, outside the agent's container. It is now left out.
A failure in preparing the tests left a trial with no reward. It is now scored as a failure of the tests is.**

A tester of the connectors (a model) found these, as C07 and C08.

| how it showed | cause | fix |
|---|---|---|
| `ln -s /var/lib/docker/volumes/.../flag answer` gave a separate verifier a sidecar's secret, and earned 1. | `docker compose cp` puts the link itself in the machine's /tmp. Both the guard and `download` followed it. | The guard requires a file or a folder that is no link. It used to list what to refuse. Every download goes through it. |
| Deep folders in /logs/artifacts voided a trial with a separate verifier. | Harbor uploads artifacts before the method that the adapter wrapped, so no control was asked. | That failure is kept, and raised in place of the tests. |
| An agent that crashed its machine voided a task with steps. | Harbor empties /tests before that method too. | The same. A failure to put a step's files away also goes to the controls. |

A failure to empty /tests for the next *agent* is still raised at once, since that agent must not see the tests.
Of the trainer's own errors, only those that a path's name or shape causes can be the agent's. A full disk cannot.

## The tests

`tests/test_harbor.py`: `test_a_separate_verifier_gets_only_what_the_agent_made_and_scores_it` and `test_an_agent_that_stops_its_machine_earns_0_for_each_step`.
No test stages the failure to put a step's files away.

## What it costs

An honest agent's artifact that is a link is left out, as it is with Harbor's Docker.
