# A divided call was refused after it had begun

**While a link between hosts was cut, a group's advance or fault raised one owner's `DiskFull`, `DataLoss` or `Quarantined`, though the other owners' clusters had had it.
Python now raises `Unavailable` and says to repeat the request, as a host does for a whole call.**

**Found by** a model that checked requests against the promises, by reading. It was not shown on a real fleet.

**The cause.** `give` raised the first error among its shares' answers.

**What it costs.** Nothing.

**The test.** `test_cut_links.py: not_called_refused`, with a stand-in for the hosts.
