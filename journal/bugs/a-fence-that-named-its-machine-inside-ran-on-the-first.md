# A fence that named its machine inside ran on the first

**A `bash` fence that began with `On m3:` or `$ m3: ...` ran on m0.
It is now a format error.** A variant of R01 of ee228749's list.

**Found by.** A model that tested files and replies.

**Cause.** Within a fence, the parser looked for a machine's name only in each line's first word and its comment.

**Fix.** It also looks past leading punctuation, at a label anywhere outside quotes, and at the whole of a line that reads as prose.
To refuse every mention was rejected, since `ping m3` plainly runs on the first machine.
The seeded fuzzer then met a rare relative: a reply that opens with `m4:` on a line of its own, and ends with an action for another. That is refused too.

**Cost.** `echo m3: up`, in a fence that names no machine, is a format error too.

**Test.** `test_replies.py: two_ways`.
