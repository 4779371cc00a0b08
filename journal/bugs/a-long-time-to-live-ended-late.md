# A long time to live ended seconds late

**The clock of times to live ran about 0.12% slow, so a `ttl` of 20 minutes ended over a second late.
It now loses nothing to rounding.**

**Found by** a model that tested the core against its promises.

**Cause.** Each tick of 400 ms was rounded down to whole milliseconds.

**Fix.** The next tick adds what the last one left. A tick still adds 500 ms at most, since a longer gap may be an outage, and a time to live must never end early.

**Cost.** None.

**Test.** `journal_test.cc`: `AnHourOfTicks`.
