# An isolated host stopped large inputs

**In a fleet of three, a host that was cut off from the others, but not from etcd, made every large input and `create` on them `Unavailable`.
Its death would have cost 5 s.
A host that has answered no copy for 10 s now counts as down, for the number of copies that will do.**

**Found by** a model that checked a record of clients' calls against the promises.

**Cause.** Two copies of three were enough only while a host's lease had lapsed.

**Fix.** The replicator notes for how long each host has left its copies unanswered. A host that answers, however slowly or with whatever error, still has to take its copy.
Writes pass a silent one over, and try it again after 20 s. The survey makes the third copy once it can. Checkpoints wait for all three, as they do for a dead host.

**A bug in the first fix.** With two hosts it confirmed an input on one disk after a cut of 10 s, which a model that read it noticed. A host that is merely out of reach now never brings the number below two.

**Cost.** During such a cut an input is on two disks, as it is while a host is down.

**Test.** `test_cut_links.py`: `none_can_reach_stops_no_large_input` and `on_one_disk`.
