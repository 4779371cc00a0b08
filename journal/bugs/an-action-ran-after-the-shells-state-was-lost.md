# An action ran after the shell's state was lost

**After `set -v`, an unusual `trap` or a long loop, the shell no longer saves its folder and variables before each command. If it was then killed or called `exec`, the next action ran in an earlier folder, with no notice.
That action now runs nothing, and says where the shell is.**

**The fix.** The DEBUG trap leaves a mark when it ends itself, and any later save clears it. More traps would only have moved the corner.
An action refuses only if it can clear the mark, so a read-only /run cannot refuse every action.

**The price.** After a loop of bash's own that runs to its timeout, the agent spends one step on the notice.

**The test.** `test_episodes.py: loss_of_the_shells_state`.
