# The web page misreported grades, answers and groups

**The page was written before graded goals, answers and attached copies, and showed each of them wrongly.
It also rounded rewards to 0 and 1, miscounted searches, and let text reverse itself.**

A tester of the page (a model) saw these in Chromium, as V1 to V8.

| how it showed | fix |
|---|---|
| A goal at 0.25 was "Met". | It is "25% met". |
| `done: m2` "did not finish". | Only a step with an observation can have failed to finish. |
| Each copy from `rl.attach` was one more member of its group. | The copy has a label with the first episode's id, and the page counts one of them. |
| A start that was scored was a sibling of its own forks. | A start with no steps is a group of its own. |
| An action that was cut short erased the reward that its episode had earned. | A saved score stays. A rollout that raises still replaces it. |
| 0.996 was "1", and 0.004 was "0". | A share gets digits until it differs from both. |
| Searches counted pruned ancestors, could not match a label exactly, and knew only roots' environments. | `web/search.js`. |
| A carriage return joined a prompt's text, and U+202E reversed a command. | Every string that enters the page has its control characters made visible. |
| "The fleet does not answer" gave way to "slow to answer" at each new question. | A failure stays until an answer comes. |
| A reload showed another episode. | The address names the episode that is shown unasked. |

## The tests

The last three of `tests/test_rewards_page.py`. In `tests/test_web.py`, `test_a_search_counts_what_a_list_would` and `test_a_failure_is_not_called_slowness_at_the_next_question`.
