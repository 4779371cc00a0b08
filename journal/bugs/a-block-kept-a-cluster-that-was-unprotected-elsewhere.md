# A block kept a cluster that was unprotected elsewhere

**A winner that another handle had unprotected outlived its `with` block, with no time to live.
The block now asks the fleet about members that seem protected.**

**Who found it.** A model that tested the clients and connectors.

**The cause.** `prune_unprotected` went by what the handle had last heard.

**The fix.** It lists those members first, and halves the list if one is gone. Trying to prune each would have cost a refused call for each winner.

**What it costs.** One `List` at the end of a block that has protected members.

**What remains.** Nothing known.

**The test.** `test_interruptions.py`, `another_handle_has_unprotected`.
