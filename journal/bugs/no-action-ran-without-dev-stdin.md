# No action ran without /dev/stdin

**After `rm /dev/stdin` or `umount -l /proc`, each action on that machine showed `[exit 127]`, and kept no folder or variables.
Actions now need neither.**

**Found by.** A model that tested the clients.

**Cause.** Bash read the code that keeps its state through `BASH_ENV=/dev/stdin`, a link into /proc.

**Fix.** Bash reads that code from its stdin with `read`, and evaluates it. Passing it in the environment took 13.5 guest ms, and left it in `/proc/$$/environ`.

**Cost.** `true` takes 13.2 guest ms, and took 12.7 (the mean of 20 on `minimal`).

**Test.** `test_episodes.py`, `neither_dev_nor_proc`.
