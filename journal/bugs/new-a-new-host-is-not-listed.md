# A host that had just joined was not listed, and could not be forked to

**A host never concludes from a mirror that may be behind that it is alone, or that another host does not exist.
It catches up as a host with company does. 3105860 has the bug too.**

- **How it showed.** Just after `coppice up --hosts 3`, `fleet.hosts()` left out a host, which failed `test_failover.py` by chance.
  Nearby, `fork(hosts=["new"])` raised `NotFound` for a host that was already serving.
- **The cause.** Eight places saved a read of etcd when the mirror showed no other host, though only a mirror that has caught up can show that.
  `Hosts` also went on when etcd had answered and the mirror was known to be behind. Placement refused by the hosts that it knew before it caught up.
- **The fix.** That shortcut is gone everywhere. `Hosts` is `Unavailable`, which clients retry, while the mirror is known to be behind. It still answers
  from the mirror when etcd is out of reach. A refused placement catches up, and searches again if a host has joined, restarted, died, or been drained or taken back.
- **The tests.** `test_a_host_that_has_just_joined_is_listed` and `..._takes_a_fork` in [test_hangs.py](../../tests/test_hangs.py) stop the mirror's thread. Both fail without the fix.
- **The cost.** A lone host now makes the read of etcd that other hosts always made: for a group's call, a pause, a claim of a request id, a fork with a time to live, and `hosts`.
  Every refused placement makes one more. While a lone host's etcd hangs, its `hosts` waits for that read to fail.

Found by the project's own tests.
