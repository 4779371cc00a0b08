# Aliases rewrote an action's functions

**A script that a policy made with `declare -f` died of "Bad substitution", so a sound repair earned 0. A killed action lost the shell's folder and variables.
The state is now saved before each command, with no aliases.** It came from [the fix of R06](a-trap-lost-the-shells-state.md).

**Who found it.** A model that tried to break the fixes of rewards. A model that tested the clients found the loss at a kill.

**The cause.** Bash expands an alias when a function is defined. The alias for `trap` also ran a command before the trap's own words, which changed `$?`. No trap runs at SIGKILL.

**The fix.** A DEBUG trap saves before each command of the action's own shell, and starts no process. That covers `exec`, a replaced EXIT trap and a kill alike. Saves go to two files in turn, since a kill can come during one. An unset `HOME` stays unset.
We compared 33 awkward actions with a plain bash. The four that still differ show the EXIT trap, which ee228749 had too: `trap -p`, `set -v` twice, and `ulimit -f 0`.
Our first version saved every variable and filtered them when loading, which took 14.8 guest ms for `true`. A signal just before the timeout was rejected, since the limit on output gives no warning.

**What it costs.** `true` takes 9.8 guest ms, and took 8.6. Each further command takes about 1.4 ms more. `$-` has `T`.

**What remains.** Saving before each command stops once it has taken 0.25 s and 5% of the action's time, as in a tight loop of some hundreds of commands. It also stops at a DEBUG or RETURN trap of the action's. What such an action changes afterwards is kept if it ends by itself, but not if it is killed or calls `exec`.

**The test.** `test_reward_corners.py`, `changes_no_command`, and `test_episodes.py`, `past_a_trap`.
