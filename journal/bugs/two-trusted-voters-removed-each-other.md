# Two trusted voters removed each other

**While one of three members rejoined, two voters that heard it but not each other were both given `--trust-disk`. Each removed the other, and both served.
A write that one confirmed ended up only in a folder that was set aside.**

**Found by** reading, and confirmed by a model that did not write the code.

**Cause.** A voter needed only to hear most members, and the third member answered both.

**Fix.** A voter now needs the consent of each member that it hears. A member keeps on its disk whose removal it has allowed, and refuses that voter's own request.
Two majorities share a member, so at most one voter goes on.

**Cost.** If the voter that has the consent is then lost for good, the other waits until a member stands in at that address.

**Test.** `test_etcd_histories.py`: `cannot_hear_each_other`.
