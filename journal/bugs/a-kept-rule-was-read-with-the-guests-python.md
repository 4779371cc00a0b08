# A kept firewall rule was read with the guest's own Python

**A policy that edited Python's `json` could delete a rule that it was to leave, and have the judge still read it.
The judge now brings its own Python.** It is what remained of R04 of ee228749's list.

**Who found it.** The model that fixed the judges, by reading.

**The cause.** The machine's Python was cheaper, and the probe of programs did not cover its modules.

**The fix.** The rule is read as `firewall` reads its port: by the judge's Python, in a root of its own, with binfmt_misc off.

**What it costs.** A look at such a rule takes 0.47 guest seconds, and took 0.12.

**What remains.** A root that patches the kernel or the guest agent can still forge the reading.

**The test.** `test_reward_corners.py`, `kept_rule`.
