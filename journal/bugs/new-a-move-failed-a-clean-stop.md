# A move made a clean stop fail

**A stopping host counts no error for a cluster that another host now owns, as [for one that was pruned](new-a-prune-failed-a-clean-stop.md).**

**How it showed.** Found by a tester of the hosts. A host was stopped while clusters were moving off it. It exited with 1, and said that the next start would need a replay. Nothing was lost.

**The cause.** `StopAndTakeAll` kept the error of each that had left. One that had just left also failed the pause of all the others, which are now paused one by one.

**The test.** `test_fleet_folders.py: moves_meanwhile`.

**What it costs.** Nothing.
