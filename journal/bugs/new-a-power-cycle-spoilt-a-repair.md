# A restart of a member spoilt a sound repair of `etcd-full`

**The task syncs the file that it changes, and its judge writes to etcd only once every member answers. Found by a tester of the fixes.**

## How it showed
After `power-cycle m1`, that member never came back, so the task's own fix scored 0.
And the fix followed by a `reboot` of m1 scored 0 at once, but 1 after 30 guest seconds.

## The cause
The fault appended to `/etc/default/etcd` and did not sync it. After a power cut etcd started without its settings, and rejected its peers' certificates.
While a member was rebooting, each look that came too soon wrote 300 kB, which helped to fill the quota of 1 MB again. And the judge looked for only 13 s.

## The fix
The sync, a question to every member before the write, and one more look, after 16 s.

## The tests
The repairs "cycle a member's power, and repair" and "repair, and reboot a member" in `tests/task_attempts.py`. Both scored 0 without the fix.

## What it costs
One more command in each look at etcd. A power cut just after a `defrag` can still undo that on the member, and then 0 is the right score.
