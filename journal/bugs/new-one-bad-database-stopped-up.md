# `up` never started three members if one could not open its database

**`up` now waits for a quorum as long as enough members run to make one. The member that has ended then rejoins them.**

**How it showed.** Found by a tester of the operator's tools. With the database of one member zeroed or cut short, every `up` failed with the end of a panic, though the other two had every write.

**Cause.** `RegainQuorum` gave up as soon as any member that it had started had ended. It also went on counting a member that it had brought up to date as behind, so none could replace the one with the longest log.

**Test.** `test_fleet_folders.py: cannot_open_its_database`.

**Cost.** None.
