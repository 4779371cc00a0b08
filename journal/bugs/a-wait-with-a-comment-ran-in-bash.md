# A wait with a comment ran in bash

**A bash fence of `wait 10 # why` or `power-cycle m4 # why` ran as a command on m0. It is now a format error.**

**Found by.** A model that tested the clients.

**Cause.** The comment kept the line from being seen as an action.

**Fix.** A line is compared with the actions without its comment.

**Cost.** None.

**Test.** `test_replies.py`, `two_ways`.
