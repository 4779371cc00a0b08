# Accepting a loss ignored a retired log

**If two disks were lost while the third member was rejoining, the only log left was in its folder `retired`, and `--accept-loss` made no quorum.
That member now takes the log back.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** Nothing read `retired`. A member now returns to it once it has heard every other, and none has an entry. It then counts as an old disk, so the others still need `--accept-loss`.

**The cost.** Not timed. It is on the path of neither a fork nor a command.

**The test.** `test_accepted_loss.py: begun_to_rejoin`.
