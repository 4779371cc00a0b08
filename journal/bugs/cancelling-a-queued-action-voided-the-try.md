# Cancelling an action that had not begun voided its episode

**In `coppice mcp --task`, a call that was cancelled while it waited for its turn cost the only try.** It was in ee228749, and not on its list.

**Found by.** A model that tested the clients and connectors.

**Cause.** The cancellation was first noticed inside the block that voids an episode.

**Fix.** It is checked before that block.

**Test.** `test_episodes.py: before_it_begins`.
