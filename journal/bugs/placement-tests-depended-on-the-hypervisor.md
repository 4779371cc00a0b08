# Tests of placement depended on the hypervisor

**Two cases of `test_fleet.py` failed while the machine lost a quarter or more of its CPU time to its hypervisor. A small group left its parent's host.**

**Cause, by reading.** A host does not count cores that are stolen from it, and so had room for fewer clusters than those tests count on. That is right in a real fleet.

**Fix.** Under `placement.lenient`, which those tests already plant so that a busy machine does not sway them, a host counts stolen cores too. No assertion changed, and the release is as it was.
