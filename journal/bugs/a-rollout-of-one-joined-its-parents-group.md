# A rollout with `n=1` joined its parent's group

**The page showed one group with a mean of 0.20, for four zeros and a later 1.** W12 of ee228749's list.

**Found by.** A model that tested the web page.

**Cause.** Every fork of one kept its parent's group, which is meant for frameworks that fork a start's siblings one at a time.

**Fix.** Only a single fork of a start with no steps does. A rollout is always a group of its own.

**Cost.** None. Only a group's name changes.

**Test.** `test_episodes.py: rollout_of_one`.
