# `history` showed short secrets

**Files and standard input of up to 48 bytes were quoted in full, which is the size of a token.
Only their size is shown now.** S03 of ee228749's list.

**Who found it.** A model that reviewed the known issues.

**The cause.** Short data was quoted for the reader's convenience.

**The fix.** `DescribeInput` never quotes data, so `diff` and the web page do not either.

**What it costs.** Keys that were typed in a shell can no longer be read in the history.

**What remains.** A command's own words are shown, as they must be.

**The test.** `test_client_corners.py`, `no_contents`.
