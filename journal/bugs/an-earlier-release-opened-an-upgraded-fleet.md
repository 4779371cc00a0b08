# An earlier release opened an upgraded fleet

**207145a served a stopped fleet of a later release, called a sound amd64 cluster damaged, and advised a prune.
A host's `lock` is now a folder, which no earlier release can lock. L12 of ee228749's list.**

**Who found it.** A model that examined the known issues.

**The cause.** Releases before ee228749 check no format or protocol, and only running hosts evict them.

**The fix.** Every release opens `lock` for writing before it touches anything. The other things that they refuse come with harmful advice: another fleet's id says to empty the folder, and an unreadable record to give up writes.

**A bug in the first fix.** A model that tested it found that a host which only waited for old ones had already changed its lock, so a postponed upgrade left it with no release to run. The lock now changes once the host may join.

**What it costs.** ee228749 cannot open such a folder either. The old program's message names the lock and not the cause, which a README in the lock gives.

**What remains.** A release before ee228749 can still join on a folder that this one has never used, while no new host runs.

**The test.** `test_upgrade.py: does_not_open_a_stopped_fleet`.
