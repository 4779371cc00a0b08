# Times to live waited for one host

**Each time that the first host lost touch with etcd, every time to live stood still for 5 s, though other hosts could serve renewals. One ended 15 s late in a run with many faults, which we did not trace.
The next host now moves the clock after 0.8 s.**

**Found by** a model that tested the fleet under faults.

**Cause.** One host moves the clock. The others stepped in when its lease had lapsed, or after 6 s.

**Fix.** The second living host steps in once it has seen the clock stand for two of its turns. The rest wait as before, so that a slow etcd is not sent a tick by every host.

**What remains.** The clock stands still while no host can write, as it must, since no renewal could be served. It also loses whatever a tick's commit takes over 0.1 s.
A new time to live is given 0.5 s of slack for the tick that is on its way. To count more would end it early, and so prune a cluster whose lease was renewed in time.
A tick could announce a larger slack for the next one. We have not built that.

**Cost.** None.

**Test.** `journal_test.cc: TheNextHostSoonMoves`. `test_slow_etcd.py` shows what remains, and is expected to fail.
