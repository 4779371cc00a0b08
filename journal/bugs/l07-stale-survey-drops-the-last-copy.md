# A stale survey dropped the last copy as surplus

**A copy is surplus only while the hosts are those among which the copies were counted.
The holders are asked again just before a drop, and the one that is told checks again when it collects.
No object is trimmed to fewer than three copies.**

## How it showed

A host's survey waited for a slow disk. Meanwhile the only other host died, and was drained and removed. The survey went on, and deleted the last copy of 5 of 8 protected clusters.

## The cause

The survey compared an old list of holders with a fresh number of wanted copies, and a removed host still counted. The mark of a surplus copy then stood, whatever became of the other holders.

## The fix

`holders::StateOfHosts` is a digest of the usable hosts and their epochs. A trim is abandoned if that has changed since the count. The digest travels with the drop, and the mark holds only
while it matches, up to the moment at which a collection has its roots. Removed hosts do not count as holders.

## The test

`tests/test_repairs.py`: `test_a_surplus_copy_is_kept_once_the_other_holders_have_gone` covers the mark of a surplus copy. On 3105860 it is a race, and failed two runs of four.
`test_a_survey_that_outlasts_the_removal_of_the_other_holder_drops_nothing` is the first case. [A drain](l05-drain-of-a-killed-host.md) now waits for the slow disk,
so the test writes the record of a finished drain itself, as a host of an earlier release would.

## What it costs

One more round of questions for each object that is trimmed. A surplus copy stays a little longer when hosts come and go. `peer.Objects` gains a field, which earlier releases ignore and do not send.

Found by the review of commit 3105860 that covered the storage path.
