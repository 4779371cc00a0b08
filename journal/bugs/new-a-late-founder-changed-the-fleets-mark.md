# A founder that came late changed the fleet's mark

**A member that joins takes the others' mark before it serves.**

**How it showed.** Found by the project's own tests, of which `an_old_disk_copies_every_confirmed_write` failed once. A disk that was copied in a new etcd's first second was later taken for another fleet's, so its member waited.

**Cause.** Two founders had made a quorum before the third started, so that one joined with no mark. It was the first to offer etcd a token, and drew a new one, which replaced the founders'.

**Test.** `test_etcd_joining.py: has_the_fleets_mark`.

**Cost.** One roll call, when a member with no mark joins.
