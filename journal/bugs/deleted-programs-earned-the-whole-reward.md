# Deleted programs earned the whole reward

**With containerd, crun, systemd and bash deleted from every machine, a repair earned 1, though the prompt says to leave the programs.
The judge now compares every program with that of its own machine.** R04 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** The probe was written to protect the dozen programs that other probes run, and the prompt promised more.

**The fix.** Each machine lists the mode, inode, size and time of change of all that is in the folders of programs. The judge's machine has the same image, so its list is the reference.
That lets a policy add a script of its own, which a hash of the folders would not. A new program with an old one's name counts as a change, since it could hide that one.
Our first try compared times of change exactly, and saw nothing on Kubernetes: its set-up links to programs, so every worker differed in the baseline too. The property tests showed that. A time now counts only if it is after the judge's boot, and the probe names each program.
The probe's value on a sound cluster is as before, so the baseline of an episode that an earlier release began still holds.

**What it costs.** 0.02 to 0.04 guest seconds for each look at what is kept.

**What remains.** A program's data and Python's modules are not compared.

**The test.** `test_task_properties.py`, `harm_beside_a_repair`.

[A later fix](deleted-libraries-earned-the-whole-reward.md) replaced this one.
