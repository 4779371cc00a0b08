# Inspect's adapter scored what was not the model's, and missed what was

**It graded the wrong text as the answer, scored broken replies and outages, voided a full context, and saved trajectories that did not replay.
The tests had used only the bundled solver, the chat API and the sample's own limit.**

A tester of the connectors (a model) found these, as C03, C04, C05, C06 and C11.

| how it showed | cause | fix |
|---|---|---|
| A right answer that `basic_agent` submitted earned 0. | `judge` read the last message, which was the tool's. | It takes the completion, if an agent has set that. A second attempt's answer replaces the first. |
| "Maximum context length is 4096" was graded, and earned 1. | Inspect makes a reply of that refusal. | A refusal is no answer. |
| A reply with the status "cancelled" was the model's last word. | Inspect says "stop" for it, and the provider's word was read only for "unknown". | The provider's word is always read, in the Responses API's form too. |
| An outage used up an agent's own `time_limit`, and earned 0. | Only the sample's limits were looked at. | Every limit in the transcript counts. So does any call that is cancelled during an outage, whatever cancelled it. |
| A scorer caught an outage's error, and gave 0. | Nothing looked again after the solvers. | The scorer is cancelled, and the sample's clean-up raises the failure. |
| A full context near the time limit had no reward. | The adapter's 63 s of checks were timed as a request that hung. | Limits are suspended for the checks. Each of their requests has a limit of its own, since Inspect retries for ever. |
| No trajectory replayed. | Inspect runs a command on each sandbox, to learn whether it has root. | An episode's sandbox says so beforehand, from the task's `access`. |

Raising from the clean-up alone would not do for the scorer: Inspect keeps the scores of a sample that fails after its scorers.

verifiers had C06 too. Its `timeout.episode` cancelled the episode, which was then dropped, so a model gained by never saying `done`.
The adapter now keeps that limit itself, and asks whose time it was, as Inspect's does.

## The tests

`tests/test_connector_rewards.py`: the five cases of `test_inspect`, and `test_verifiers_scores_an_episode_whose_policy_used_up_its_time`.

## What it costs

The adapter uses two more of Inspect's private names, `_root_access` and a time limit's `parent`. A sample may last over a minute beyond its time limit.
