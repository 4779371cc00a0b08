# A healthy link stayed cut for the judge

**Under `coppice mcp`, `set_link` with "cut" and then "healthy" made a whole repair earn 0 for good.
"slow" and "lossy" stayed on the judge's link too.
A new state now replaces the old one on that link as well.**

**Found by** a model that tested clients and connectors.

**Cause.** A fault went on all of a machine's links, but the heal spared the judge's. That dated from when a partition kept the judge out.

**Fix.** The heal takes in the judge's link. Sparing it from the faults instead would have let the judge reach a machine that the agent had left cut off.

An episode that ee228749 stored needs its partition, so at first the heal still spared that link on every cluster of machine version 4 or older.
It now asks the judge's machine which way it is kept out.

**Cost.** On those versions, one command for each `set_link`.

**Test.** `test_mcp.py`, `healthy_again` and `old_machine_version`.
