# One cut link stopped every large input

**While the link between two of three hosts was cut, neither took an input of over 16 KiB, and a group's command ran in only some siblings.
The third host now passes the copy on. A part of W14 of ee228749's list.**

**Found by** a model that checked clients' records against the promises.

**Cause.** Every host with a lease must take a copy, and only the owner asked them.

**Fix.** If copies are short once every host has been tried, the owner has a holder ask each host that was silent. Making do with two copies would have been simpler, and would have weakened the promise of three.

**Cost.** Such an input first waits for the direct call to fail. A `move`, a `drain` or a `diff` across the cut link was still `Unavailable`, and [its fix](one-cut-link-stopped-moves.md) replaced this one.

**Test.** `test_cut_links.py`: `reaches_its_third_disk`.
