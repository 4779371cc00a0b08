# A `keep` that was refused had protected its winners

**`Group.keep` asks the fleet which of the losers are protected, and no longer trusts its handles.**

**How it showed.** A loser was protected through another handle. `keep` raised `Protected`, and left the winners protected for good. Found by a developer, by reading.

**Cause.** It checked only the losers that its own handles showed as protected.

**Fix.** `_find_protected` in [cluster.py](../../python/coppice/aio/cluster.py). `keep` is still two requests, so a loser that is protected while it runs gives the old outcome, which loses nothing.

At first, an interruption of that question left the winners unprotected, so that the end of a `with` block pruned them. `test_interruptions.py: keep_was_interrupted` showed it. They are now protected then too.

**Test.** `test_forking.py: another_handle`. It fails without the fix.

**Cost.** One listing, and more if losers are gone already.
