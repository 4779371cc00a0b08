# A held cluster could not be restored

**Once a backup had saved a restored cluster again, `restore --all` said that this cluster "did not come from this backup".
It now counts as present. A variant of H03 of ee228749's list.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** A cluster that was saved again was excused only beside those that an unfinished restore awaited. It now is beside any retired one.
It still is not in a restore that has nothing else to bring back, whose user wants the saved state.

A model that tested this fix found that it also excused a fleet which had gone back to before the backup. So the fleet must have that backup's mark (`test_backup_corners.py: went_back`).

**The cost.** Not timed. It is on the path of neither a fork nor a command.

**The test.** `test_backup_keeping.py: newer_labels`.
