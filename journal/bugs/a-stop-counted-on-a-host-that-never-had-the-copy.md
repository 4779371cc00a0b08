# A stopping host counted on one that had never had the copy

**With its own copy of an input damaged, a host stopped because a host that was down might have one. That host had been down since before the input.
Such a cluster now gets a new checkpoint first, with one copy if no more can be made. L04 of ee228749's list.**

**Found by** a model that tested storage.

**How it showed.** Of two hosts, h1 was down. A file was written into a cluster on h0, and its pack was cut short. `check` named no cluster, `down` succeeded, and the cluster was `DataLoss`.

**Causes.** "Unknown" was taken for "safe elsewhere". And a repair needed all three copies, so with a host down it failed before it had written anything.

**Fix.** An object is *damaged* if this host's copy is spoilt and no other is found. Its replacement needs one copy (`Need::kAnyCopy`), is read back, and is copied when hosts return.

An object that this host never had, and whose holders do not answer, is only *out of reach*. It still gives way only to three copies.
Otherwise a mere cut link would trade three sound copies for one.

**Cost.** After damage beside a host that is down, a cluster has one copy until that host is back.

**Test.** `test_last_copies.py`: `does_not_count_on_one_that_was_down`.
