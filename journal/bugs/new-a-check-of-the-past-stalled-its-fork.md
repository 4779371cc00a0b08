# The check of a fork of the past stalled that fork for ever

**The check is given up once its replay has been stalled for 5 s, and the fork goes ahead with a warning in the log.
It came with [that check](new-replays-that-are-not-checked.md). Found by the tester of that fix.**

**How it showed.** After the moment in question a guest had written more than the host's memory, and had been rebooted. With the disk nearly full, `fork(at=)` never ended, and held most of the host's memory.

**Cause.** The check replays what came after the moment, and only an error made the fork do without it. A stalled replay gives none.

**Fix.** `PlayOnIfItFits` in `past.cc`. And the fork now reserves its room before the check, whose replay had left none.

**Test.** `test_stalled_replays.py: no_longer_fits`, which fails without the fix.

**Cost.** Such a fork is unchecked, as all were before. It still takes the host's spare memory and disk for the seconds until it gives up.
