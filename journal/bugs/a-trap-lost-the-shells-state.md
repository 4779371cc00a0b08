# A `trap` or an `exec` lost the shell's folder and variables

**The next action ran in the wrong folder.** R06 of ee228749's list.

**Found by.** A model that tested training.

**Cause.** The state was saved in an EXIT trap, which the action's own replaced, and which `exec` skips.

**Fix.** Aliases add a word to both commands that expands to nothing. For `exec` it saves. For `trap` it sends a signal whose handler sets a DEBUG trap for one command, which puts the saving before the action's handler. The signal alone comes too early inside `eval` or a sourced file. A function named `trap` was rejected, since a RETURN trap would fire as it returned, and `trap - ERR` would be undone.

**Cost.** Aliases are expanded in actions.

**What remains.** An action that is killed still loses the state, which has an expected failure in that test. So do `builtin trap`, `builtin exec`, and a subshell that fails under `set -e` straight after a `trap`. `$?` in the arguments of `trap` is 0.

**Test.** `test_episodes.py: past_a_trap`.

[A later fix](aliases-rewrote-an-actions-functions.md) replaced this one.
