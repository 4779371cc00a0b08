# Aliases rewrote an action's functions

**A script that a policy made with `declare -f` died of "Bad substitution", so a sound repair earned 0. A killed action lost the shell's folder and variables.
The state is now saved before each command, with no aliases.** It came from [the fix of R06](a-trap-lost-the-shells-state.md).

**Who found it.** A model that tried to break the fixes of rewards. A model that tested the clients found the loss at a kill.

**The cause.** Bash expands an alias when a function is defined. The alias for `trap` also ran a command before the trap's own words, which changed `$?`. No trap runs at SIGKILL.

**The fix.** A DEBUG trap saves before each command of the action's own shell, and starts no process. That covers `exec`, a replaced EXIT trap and a kill alike. Saves go to two files in turn, since a kill can come during one. An unset `HOME` stays unset.
We compared 33 awkward actions with a plain bash. The four that still differ show the EXIT trap, which ee228749 had too: `trap -p`, `set -v` twice, and `ulimit -f 0`.
Our first version saved every variable and filtered them when loading, which took 14.8 guest ms for `true`. A signal just before the timeout was rejected, since the limit on output gives no warning.

A model that tried to break this found two faults. We dropped the DEBUG trap after a short loop, so an `exit` past the action's own EXIT trap saved nothing. It now goes on watching for `trap` and `exec`, and puts the saving in front of the action's EXIT trap.
And a save inside a function kept its locals for good. There a subshell now unsets them first.

**What it costs.** `true` takes 10.8 guest ms, and took 8.6. Each further command takes about 1.6 ms more, or 7 in a function. Once that makes 0.25 s and 5% of the action's time, each takes 0.1 ms more, up to the 10,000th. `$-` has `T`.

**What remains.** An action that is killed loses what it changed after that 0.25 s was used up, as by a tight loop. After 10,000 commands, a DEBUG trap of its own or `set -v`, an `exec` or a new EXIT trap can lose later changes too.

**The test.** `test_reward_corners.py`, `changes_no_command`. `test_episodes.py`, `past_a_trap` and `own_variables`.
