# A login or a remark in a reply was misread

**In a fence, the lines after `ssh m1 -l root` or `ssh -t m1 sudo -i` ran on m0. That is now a format error.
A list such as "1. m0: is the leader" before the action was refused as several actions. It is now prose.**

**Found by.** A model that tested the clients.

**Cause.** The pattern for a login knew only some options, before the host. Any text after a machine's name and a colon counted as a command.

**Fix.** The words after `ssh` are split and parsed as `ssh` would. It is a login if no command is left, or one that only opens a shell. A first version also refused a tunnel, such as `ssh -fN -L`.
Before the action, a line is a remark if it goes on with one of a few words that name no program, such as "is" or "healthy", and has no shell syntax. Other lists are still refused, since they may be commands.

**Cost.** None.

**Test.** `test_replies.py`: `is_found` and `two_ways`.
