# A damaged leader passed its audit by agreeing with its own copy

**Once `coppice up` has replaced a damaged database, it audits every member again.**

**How it showed.** `test_etcd_damage.py: under_up_a_database_that_etcd_itself_sends_is_audited[is down]` failed in a whole run. `up` had succeeded, and two minutes later the members still did not all have what was written.

**The cause.** A bit flips in the leader's database while the third member is down, and etcd sends that database to a laggard. `up` then starts the third member, and audits the three in turn, once.
A member passes if any other agrees with it. If the damaged one came before its copy, it passed on that copy's word. The copy was then disputed and replaced, and nobody looked at the original again.
So one member of three went on serving the damaged record. The other two were sound.

We first suspected that the third member had copied the damage too, and read the paths by which it rejoins. They were sound. Running the case 48 times on a crowded machine settled it sooner:
at least seven runs failed, and in each of the four that we looked at, the first member alone had the damage.

**The fix.** A round of audits that replaces a member for the first time is followed by another. A member that is damaged again does not start a further round, so a failing disk cannot keep `up` going for ever.

**The tests.** The test is unchanged. A copy of it, in which the first member was always made the leader, then passed 40 times of 40.

**What is left.** The test leaves the choice of the leader to etcd, so it meets this order in only some runs.
