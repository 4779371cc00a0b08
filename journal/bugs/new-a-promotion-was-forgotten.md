# A power cut undid a member's promotion

**A member that has rejoined adds one entry to the log, which changes nothing.**

**How it showed.** Found by a tester of the operator's tools. A member had rejoined, nothing was written since, and after a power cut another could not open its database. The two sound members made no quorum.

**Cause.** etcd saves how far it has committed only along with a new entry. The promotion was the last, so after the cut it was not in force.

**Test.** `test_etcd_joining.py: a_promotion_outlasts`.

**Limits.** A power cut in the moment between the two entries does the same, and the members then wait for the third.

**Cost.** One write for each rejoin.
