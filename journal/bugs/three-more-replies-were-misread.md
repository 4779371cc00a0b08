# Three more replies were misread

**A loop that began on its fence's line ended the episode by its `done`. The lines after a bare `ssh m3` ran on m0.
Of two commands in a list with `1)`, or in "run A, then B", only the last ran. Each is now a format error.**

**Found by.** A model that tested the clients.

**Cause.** Any first line of a fence was taken for its language. A bare `ssh` did not count as naming a machine, and only `1.` and bullets began an item.

**Fix.** A first line with shell syntax is code. The other three forms are recognised. An action that the prose only recalls, as in "I ran `m0: ls`", is still allowed.

**Cost.** None.

**Test.** `test_replies.py`, `two_ways`.
