# `exec` with a terminal parted stepped siblings

**`coppice exec -n -t C m0 true` left sixteen stepped siblings with different digests.
With `-n` or piped input, a command with a terminal is now one input too.**

**Found by** a model that tested files and builds.

**The cause.** Every command with a terminal was streamed at wall pace, though nobody could type to it.

**What it costs.** Its output comes at the end, and its terminal has the default size.

**The test.** `test_piped_input.py: nobody_types_to`.
