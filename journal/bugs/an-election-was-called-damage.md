# An election was called damage

**An untouched `wrong-key` could be said to have damaged "the settings in etcd".
Its reward was rightly 0.
The judge now looks twice before it names any damage.**

**Found by** a model that ran the properties of every kind of task. The start's seed was 2771713665.

**Cause.** Just after the fault, etcd refused the judge's read after 6.6 s, as it does when its leader changes, and answered the next at once. With no reward at stake the judge looked only once.

**Fix.** It looks again, as it does at what a task trusts.

**Cost.** One more look at each thing that is damaged.

**Test.** `test_reward_corners.py`, `one_failed_look`.
