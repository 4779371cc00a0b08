# A rehearsal misjudged stdin

**On a stepped cluster, `coppice exec` could drop piped input and exit with 0, take input needlessly, or never start its command.**

**Cause.** It ran the command on a copy to see whether it reads stdin. There the command had another parent and other random numbers, and was watched only for a while.

**Fix.** The rehearsal and its call are deleted. [A rule](../stdin-by-a-rule.md) that looks only at stdin takes their place.

**Tests.** `test_piped_input.py`: `only_in_some_surroundings`, `a_daemon_that_reads_it_late` and `a_silent_stdin_is_refused`.
