# A kept set made every replay differ

**If a `keep` probe gave a set of texts, another process got another digest.** R06 of ee228749's list.

**Found by.** A model that tested ee228749.

**Cause.** The baseline's `repr` is written to the judge's machine, and a set's order follows the process's hash seed.

**Fix.** Sets and mappings are written sorted, and any other object as its type's name, since a `repr` may hold an address.

**Cost.** Two kept objects of any other type count as equal.

**Test.** `test_episodes.py: kept_set`.
