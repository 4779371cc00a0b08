# `keep` was read before a goal that waits was met

**A goal that retried for some seconds was met late in its own fork, and `keep` was read at the moment when that goal had begun.
A repair that wiped the data meanwhile earned 1, and one that had the data away for a while earned 0.**

A tester of rewards (a model) found it (ar-6), in the hour after [a fork for each probe](../a-fork-for-each-probe.md) had caused it. The time that a probe took went with its fork.

The judge now notes when each look ended. Its own copy runs on to the latest end among the goals that were met, and likewise after `requires` and after the last round of a watch.
A goal whose probe ended over half a second sooner is judged once more, so that two goals which never held together are not both paid. The fork in which a goal's `fix` is tried runs on in the same way.
A probe that fails adds no time. Harmless looks had no such gap, so the bundled tasks are judged as before.

The cost is that the guest seconds of a goal that was met are computed twice.

The four tests in `test_probes_apart.py` that use `COMES_UP` show it.
