# A flipped bit in an export's listeners

**With one wrong digit in `cluster.listeners`, an import killed a user's process and left the port open.
The import is now refused.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** `cluster.hashes` covers only the state, and earlier releases refuse any other line in it. So each line of the list has its own checksum.

**The cost.** A checksum in each line of that file.

**The test.** `test_backup_corners.py: listeners`.
