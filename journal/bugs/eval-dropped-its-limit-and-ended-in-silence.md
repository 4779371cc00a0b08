# `eval` dropped its limit on tokens, and ended in silence, and a vector rounded grades

**One passing 400 made `eval` rename `max_tokens` for good. A task's `sys.exit(0)` became the command's own exit.
A Gymnasium vector reported a grade of 0.25 as True.**

A tester of the connectors and one of tasks (models) found these, as C09, C10 and C12.

| cause | fix |
|---|---|
| Any refusal of a first turn was taken to be about that field, if the next request was served. | After the new name is served, the old one must be refused three more times. Once the old one has been served, it stays. |
| `SystemExit` is no `Exception`, so it left the episode's thread. | It costs that episode. At an import or in a replay, the command says so and exits with 1. |
| Gymnasium gives an array the type of its first value, and a goal may be a bool or a float. | Goals in `info` are floats. |

`eval` also reported an edited task's old rewards, which is a part of T05. It compared only the text of `version`.
Each trajectory now has the hashes of the user's modules. A run that resumes compares those, and creates each environment once to compare its digest.

## The tests

`tests/test_connector_rewards.py` has four with `eval` in their names. `tests/test_gymnasium.py` has `test_a_vector_reports_each_members_own_grade`.

## What it costs

A server that takes only the new name refuses three more requests, for each episode that begins before the name is known.
