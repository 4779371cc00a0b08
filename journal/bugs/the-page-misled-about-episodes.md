# The page misled about episodes

**An action that was cut short was not shown, so its error stood above the innocent step before it.** Five smaller things were misleading too.

| what was shown | now |
|---|---|
| "The command was killed", above the previous command. | A trajectory has the action in `cut_short`, and the page shows it as a step with the error. |
| `10%50%100%`, for text with carriage returns. | Each starts a line, and other control characters are shown as symbols. |
| "payment", for both `payments-staging` and `payments-prod`. | The box grows to 25 letters. A longer name loses its middle, with a mark. |
| "Has not been scored", for the 7 letters that the tree prints. | The start of an id opens its episode, or says that several fit. |
| No sign of a dead host while an episode's panel pushed the list out of view. | The header names it. |
| Each action inside the shell that wraps it, between writes to the judge's machine. | The action as it was typed. |

**Test.** In a real browser: `test_rewards_page.py`, `cut_short` and `as_typed`, and `test_web.py`, `long_names` and `outlives_the_host`.
