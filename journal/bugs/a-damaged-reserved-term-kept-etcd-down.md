# A damaged `reserved-term` kept etcd down

**One flipped bit in that file kept its member from answering the roll call, so after the next power cut all three waited.
The member now counts as having forgotten the term.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** A file that did not parse was an error. But every member reserves each term, just so that one disk may forget it. The next reservation rewrites the file.

**The cost.** Not timed. It is on the path of neither a fork nor a command.

**The test.** `test_etcd_histories.py: reserved_term`.
