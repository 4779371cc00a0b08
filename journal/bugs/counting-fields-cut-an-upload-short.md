# Counting a request's fields cut an upload short

An environment with a file name that is not UTF-8 was created without that file and those after it.
It is [an old bug](new-upload-cut-short.md), which came back with the limit on a request's fields, and was never released.

- **Found by** CI.
- **Cause and fix.** The new reader dropped a message that failed to parse, and so the failure looked like the stream's end. It passes it on again, at no cost.
- **Test.** `tests/test_transfer_limits.py: not_cut_short`.
