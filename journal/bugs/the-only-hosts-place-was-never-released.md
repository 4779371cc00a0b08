# The only host's place was never released

**A host that asked to join an etcd of one member, and then never started, kept every other name out.
The next to ask now takes the place, until one has registered.**

**Who found it.** The model that [added the place](two-hosts-joined-an-etcd-of-one-member.md).

**The cause and the fix.** The place was checked only before a host registered, so it could not safely be taken back. The transaction that registers a new host now compares it, and one that takes the place requires its holder not to have registered.
A lease would have let a paused host register after it had lapsed.

**What it costs.** One more read when a host first joins.

**The test.** `rollback_detector_test.cc: OfTwoHostsThatAsk`.
