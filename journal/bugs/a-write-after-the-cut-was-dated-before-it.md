# `diff --files` dated a write to before the cut

**Linux stamps files by a clock that moves every 4 ms. A write just after the cut could get a stamp from before it, and was then reported as a difference with no caveat. The throwaway copy now stands still for 5 ms at the cut.**

The copy's processes run until the listing script stops them, and a file is in doubt if its stamp is later than the cut.

We could have doubted every file that is stamped within a tick of the cut. But most diffs are taken just after a command, whose last write would then always have a caveat.
After the stall, the kernel's first act is to take its timer's interrupt and move the coarse clock past the cut. So a stamp says truly on which side a write lies.

The price is that a timer which is due within those 5 ms now fires before the script stops its process. What it writes gets a true caveat.

The test is `test_a_write_within_a_millisecond_after_the_cut_is_left_out_or_noted`, which was marked to fail.
