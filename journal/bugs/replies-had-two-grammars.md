# Replies had two grammars, and both were tested only with m0 to m4

**A command for `db-replica` ran on `db`. A remedy that followed an answer was run, and an answer that followed "m1:" was refused.
There is now one grammar, in which `done: ANSWER` is an action like the others.**

Two testers of tasks (models) found these, as T10 and T11.

| how it showed | cause | fix |
|---|---|---|
| "On db-replica:" above a `bash` fence ran the fence on `db`. | Names were tried in their own order, and one could end at a hyphen. | The longest name is tried first. A name with anything joined to it, such as `db2`, `old-db` or `db-standby`, is another machine's. So is "db replica". |
| "done: stale", and then "To mend it: `m1: rm x`", ran the remedy. | A reply that did not end with an answer went to a grammar that knew no answers. | `Grammar` looks for an answer in the lead, and in each line of a command. |
| "The fault is on m1: its hosts file lacks m0.", and then `done: m1`, was refused for a false reason. | An answer was tested by putting a bare `done` in its place, which may end a loop. That error was swallowed. | An answer has its own check, and every refusal gives its own reason. |

## The tests

`tests/test_replies.py` runs each of its replies with eight pairs of names, and with and without answers.
It also has `test_a_name_that_is_like_the_first_machines_does_not_mean_it`, `test_an_answer_is_taken_after_an_explanation` and
`test_an_answer_beside_another_action_is_refused_for_that_reason`. Without the fix, 60 of its cases fail.

## What it costs

A few more replies are format errors, and so cost a step. One is a `bash` fence with no machine, after prose that says "web-server" where the first machine is `web`.
Another, in a task with an answer, is an action below a line that begins "Done:".
