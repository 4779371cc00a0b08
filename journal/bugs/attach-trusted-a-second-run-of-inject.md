# `attach` trusted a second run of `inject`

**An `inject` drew a key by chance, and noted it in Python. After `rl.attach` in another process, the goal went by the key of a second run, and a winner earned 0.**

A tester of rewards (a model) found it (ar-5). The change that has `attach` run `set_up` and `inject` had caused it, and before that the goal raised `KeyError`. Nothing showed that the second run had made the episode's start.

The record of a start now has the cluster's digests from before `set_up` and after `inject`. If the second run begins from the same digest and ends at another, `score` raises `InvalidRequest`.
That costs two digests for each start of a user's task. It also refuses a task that depends on chance and notes nothing, which `coppice check-task` fails already.

If the first digests differ, as after an edit to the environment or with a `prepare` that depends on chance, the second ones say nothing. To refuse then would leave every kept winner without a score after a rebuild, so it is judged unchecked. So is an episode of an earlier release.

`test_attaching.py::test_an_episode_is_not_judged_by_the_notes_of_another_start` shows it.
