# `pkill -f` killed its own action

**`pkill -f NAME; START` never reached its second half, so a right repair earned 0.** It was in ee228749, and not on its list.

**Found by.** A model that tested the clients and connectors.

**Cause.** The action's text was among bash's arguments.

**Fix.** `env` passes it in a variable, which bash evaluates. The history still shows it. A script in /run or on a descriptor was rejected, since an agent that fills /run or unmounts /proc could then run nothing.

**Cost.** One more small program starts for each action.

**Test.** `test_episodes.py: its_own_text`.
