# A restart of etcd was judged to have lost its settings

**A repair earned 0 if m0's etcd was restarting at `done`, though the prompt allows 40 s.
Whatever is to be kept, and gives no answer, now has the rest of that time.** R05 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** Once the goals were met, any `keep` probe that differed was final, even one that had merely failed.

**The fix.** One that fails, or gives something false, is tried again after 1, 2, 4 and more seconds, until `settle` is over. One that gives another value is still final. This holds for users' tasks too.

**What it costs.** A score whose goals are met, and whose kept service is gone for good, takes the whole 40 s.

**The test.** `test_judgement.py`, `what_is_kept`, and `test_task_properties.py`, `a_look_around`.
