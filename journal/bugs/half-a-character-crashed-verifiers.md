# Half a character crashed verifiers

**One reply with half of a surrogate pair ended a whole `vf-run`, with none of its episodes recorded. It is now a format error.**

**Found by.** A model that tested the clients.

**Cause.** verifiers could not serialise the reply, so it failed the turn. The adapter then failed in the same way as it kept the dropped trace.

**Fix.** The adapter escapes such a half before verifiers assembles the reply, and marks the reply as malformed, so that nothing runs. A pair that two pieces of a stream split is joined.

**Cost.** It wraps a method of verifiers' parser.

**Test.** `test_endings.py`, the row `half-a-character-once`.
