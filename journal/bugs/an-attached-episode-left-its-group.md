# An attached episode left its group

**An episode's group lived only in its Python object. So `rl.attach` and a second score moved it out of its group on the Rewards page, whose means were then wrong.
Two single forks from one step were not paired either. The group is now the label `episode-group` of the cluster.**

It is not in the episode's record, since the digest covers that, and equal episodes of two groups share a score.

**The tests.** `test_episodes.py: stays_in_its_group, single_forks`.
