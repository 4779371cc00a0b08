# Accepting a loss took a half-copied log

**If the other disks were lost while a member was part of the way through rejoining, `--accept-loss` went on from the part that it had copied, and not from its whole retired log.
Such a part now counts as no log.**

**Found by** a model that tested the operator's tools.

**Cause.** [The retired log was taken back](accepting-a-loss-ignored-a-retired-log.md) only if no member had any entry.

**Fix.** A log that is only a first part of the retired one beside it is left out of the roll call (`IsHalfCopied`). To compare the two only when taking one back would be too late, since the others may have copied the part by then.

**Cost.** Until a member that has rejoined has passed its audit, each roll call reads two logs of it.

**Test.** `test_accepted_loss.py: had_begun_to_rejoin[a part]`.
