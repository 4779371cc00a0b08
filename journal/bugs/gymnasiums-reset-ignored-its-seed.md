# Gymnasium's `reset` ignored its seed, and never replaced a lost start

**`reset(seed=1)` gave an episode that depended on earlier resets. After a suspension beyond `ttl`, every reset raised.** It was in ee228749, and not on its list.

**Found by.** A model that tested the clients and connectors.

**Cause.** A start was found by its task alone, and was taken to exist.

**Fix.** A seeded reset forgets the tasks' seeds. A start that has another seed, or has gone, is made again.

**Cost.** A reset with a new seed makes a start, and is no longer just a fork. Seed only the first.

**Test.** `test_gymnasium.py: a_seed_decides`.
