# A drained host's processor stopped a restore

**A restore stopped half way at an amd64 cluster whose processor only drained or dead hosts had.
The cluster now begins again on another.**

**Who found it.** A model that tested the operator's tools.

**The cause and the fix.** The cluster kept its signature if any host on record had it, but was given only to one that was alive and not drained. Both now ask `CanKeep`.

**The cost.** That cluster gets another processor's signature.

**The test.** `test_amd64_restores.py`.
