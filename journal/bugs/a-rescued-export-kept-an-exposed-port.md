# A rescued export kept an exposed port

**An import from `rescued/` went on listening on a port that had been exposed, and callers hung.
Such an export now has its list of listeners, like any other.**

**Found by** the developer who [added that list](an-import-kept-an-exposed-port.md).

**Cause.** A deposed host writes its export by itself, and the list was made only in the API's handler.

**Fix.** Both make it.

**Cost.** None.

**What remains.** An earlier release's export has no list, and its state does not say which of its open commands are listeners.

**Test.** `test_last_copies.py: though_it_is_deposed`.
