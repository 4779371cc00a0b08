# A member with a hung disk kept another from rejoining

**While the disk of one member of five hung, another that restarted could end at every start, until the hang was over. A third restart then cost the quorum.
Such a member is now started again on a blank log that has its new id.**

**Found by** a model that tested the operator's tools.

**Cause.** An etcd with no log asks its peers for the roster in the order of their addresses, and takes its own id from the first answer. The hung member still answered, with the id that had just been removed.

**Fix.** That start leaves a log with no entry, under an id that is no member's. The next rejoin sees this, and writes the learner's log itself, so that etcd asks nobody (`FindClusterIfMisled`).
Every rejoin could do so, but etcd then skips its own checks of the peers' versions and addresses.

**Cost.** None otherwise. Beside a hung member, a rejoin takes two tries.

**Test.** `test_etcd_joining.py: tells_it_its_former_id`, where a small server stands for the hung member. Both cases failed without the fix.
