# A `keep` that was refused had protected its winners

**`Group.keep` is one transaction, which protects the winners and prunes the rest or does neither.**

**How it showed.** A loser was protected through another handle. `keep` raised `Protected`, and left the winners protected for good. Found by a developer, by reading.

**Cause.** It checked only the losers that its own handles showed as protected.

**First fix.** `keep` asked the fleet which losers were protected. It was still two writes, so a loser that was protected while it ran gave the old outcome.

At first, an interruption of that question left the winners unprotected, so that the end of a `with` block pruned them. `test_interruptions.py: keep_was_interrupted` showed it. They are now protected then too.

**Second fix.** A Prune may name other clusters to protect. Unprotecting the winners after a refusal was the other choice, but a client can die before that, and it could undo another client's `protect`.

**Tests.** `test_forking.py: another_handle` and `at_the_last_moment`.

**Cost.** One call in place of three. The winners count towards the 3,000 records of one transaction.
