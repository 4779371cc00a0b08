# `diff --files` took the guest's clock for unset

**After `date -s` in a guest, `diff --files` did not note a file that changed before its writer was stopped, or noted files that had not changed.
It now asks the guest's clock.
A change within the cut's own tick of that clock is still taken for an earlier one.**

**Found by** a model that tried to break [the fix for late writes](diff-compared-a-later-moment.md).

**Cause.** Files' times were compared with what the clock would show at the cut if nobody had set it.

**Fix.** The listing ends with a reading of the clock, and the host knows the instant at which the script ended. The reading was 0.7 ms older than that, on both architectures and after a reboot. A difference of under 20 ms backwards counts as none.

**What remains.** Linux stamps files by a clock that ticks every 4 ms. Of eight ordinary writers that woke within 1 ms after a cut, one wrote before it was stopped, and was not noted. A real-time writer does so reliably.
Nothing on the disk tells that write from one just before the cut. To stop processes before any runs would need a new agent, and saved clusters keep theirs.

**Cost.** A tenth of a guest second, in which the copies are idle.

**Test.** `test_file_diffs.py`: `clock_has_been_set` and `puts_no_file_in_doubt`. `within_a_millisecond` is expected to fail.
