# Gymnasium kept a cluster for every task that it had drawn

**With one episode in play, a fleet of 1.5 GiB refused the 31st reset.** H05 of ee228749's list.

**Found by.** A model that tested ee228749.

**Cause.** Nothing trimmed the list of starts.

**Fix.** It keeps the eight that were used last, and each task's seed, so a start that is made again is the same.

**Cost.** A task that comes back later is started again.

**Test.** `test_gymnasium.py: latest_starts`.
