# A tight loop lost the shell's state

**After a tight loop, a killed action lost its later changes of folder and variables. After 10,000 commands or a DEBUG trap, so did an `exec` or an EXIT trap.
The state is now saved before each command that has not run in the current second. Very long loops and `set -v` still end that.**

**Found by.** The model that [began to save before each command](aliases-rewrote-an-actions-functions.md).

**Cause.** A save costs 1.6 guest ms, so saving stopped for good once it had taken 0.25 s. The DEBUG trap removed itself after 10,000 commands, or to make way for the action's own.

**Fix.** Past that budget, only a command that has already run in this second is skipped. So whatever follows a loop is saved, and so is any command that blocked the last time. A plain `trap HANDLER DEBUG` now shares the trap with the saving.
A first version shared it for every form of `trap`, through a function. But bash undoes the removal of a DEBUG trap when a function returns, so `trap - DEBUG ERR` did nothing.

**Cost.** An empty loop takes 13 guest µs a round in a plain bash, 59 with the shortest possible DEBUG trap, and 159 with ours, which took 245 while it lasted. So watching ends once bash has computed for a third of the action's timeout: about 120,000 rounds by default. `true` takes 12 guest ms, and took 11.

**What remains.** Watching without an end would make a loop of 5 s outlast the default timeout. Under `set -v` bash prints a trap's text each time it parses it, before any redirection in it applies, so the trap must go. It also goes before `trap -p`, `extdebug`, `ulimit -f` and other forms of `trap` that name DEBUG. A kill can lose what a loop changed in its last second.

**Test.** `test_episodes.py`, `past_a_trap`, whose two expected failures show what remains. `test_reward_corners.py`, `changes_no_command`.
