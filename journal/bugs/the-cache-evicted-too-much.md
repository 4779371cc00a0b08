# The cache evicted too much

One unreadable record deleted every stage that shared its store.
And when the oldest folder was busy, or another fleet had just removed it, newer cuts went in its place.
It has no id in ee228749's list.

- **Found by** a model that reviewed the design. One that ran CI saw a booted `kubernetes` vanish a second after its boot. The second fault would explain that, but it was not reproduced.
- **Cause.** Any error in thinning a store was taken for "no cut is left". The total fell only by what this process had itself deleted.
- **Fix.** A store goes only when a whole listing shows no cut. Each folder leaves the total when its turn comes, whether or not it can be deleted.
- **Cost.** The cache can exceed 8 GiB by its busy folders, until the next cut is saved.
- **Tests.** `test_a_record_that_cannot_be_read_costs_no_other_cut` and `test_a_newer_cut_is_not_evicted_in_place_of_a_busy_one`, in `tests/test_environment_cache.py`.
