# An alternative could lead to another program

**A repair earned 1 although /etc/alternatives/awk now led to `true`. That is now damage.
A write to the raw disk, or one with the clock set to the file's own time, still goes unseen.**

**Found by.** A model that tried to break [the fix for deleted libraries](deleted-libraries-earned-the-whole-reward.md).

**Cause.** The list of programs had /usr/bin/awk, which is a link that does not change, and nothing in /etc.

**Fix.** The list has the inode to which each alternative leads. So one may be switched and switched back, and new ones may be added.

**Cost.** One more `find`, of about 25 links, in each look.

**What remains.** The other two leave each inode as `stat` shows it, so only contents can tell. We tried hashing the 418 MB in a guest of Swarm's, once for each program:

| | guest seconds for one machine |
|---|---|
| `md5sum` | 6.8 |
| `cksum`, which can be forged | 4.5 |
| `sum -s`, likewise | 2.4 |

A look takes 0.11 s, and a score makes several, on five machines. Hashing only after a sign, such as a new time on /dev/vda, misses `mknod` or a reboot, and honest repairs reboot and set the clock.
The fix that is left to try is for the host to hash given blocks of a disk, which needs a new call.

**Test.** `test_reward_corners.py`: `broken_program`, and the expected failure `no_change_of_time`.
