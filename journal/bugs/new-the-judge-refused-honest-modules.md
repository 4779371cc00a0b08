# The `firewall` task paid nothing for a sound repair that used `hashlimit` or `string`

**The judge now reads 24 more match modules and 9 more targets. Where a name could have forged the saved text, it first has iptables confirm that text.**

## How it showed
A tester of the fixes saw an honest repair with a rate limit earn 0.

## The cause
One rule with a module that is not listed makes all the saved rules doubtful, since [a name can forge what follows](new-forged-reading-of-the-firewall.md). The list was short.

## The fix
`iptables.py` ([since deleted](../a-judge-out-of-reach.md)) lists the rest of the guest's modules that save only numbers, keywords or quoted text. The names of `hashlimit`'s tables are checked in `/proc`, as `recent`'s are.

Nine modules save a name as it is: `bpf`, `connlabel`, `devgroup`, `nfacct`, `osf`, `physdev`, `rateest`, `realm` and `set`.
If one is there, the judge deletes each such line from its throwaway copy. If every line deletes a rule and no such rule is left, the text was exact.

## The tests
The repair "limit rates, and filter texts" in `tests/task_attempts.py`, and seven cases in `tests/test_iptables.py`. One case there was a forged name of a `hashlimit` table, which the text alone no longer shows.
It now forges `physdev`'s, and the forged table is a cheat that is played on a real machine.

For the nine: the repair "name a bridge's port, and a realm", which earns 0 without the fix, a cheat with a forged port, and the last test of `tests/test_iptables.py`.

## What it costs
One more command, if such a module is there. iptables cannot delete a `recent` rule by its saved text, so a rule with both that and one of the nine is still distrusted.
Nor are `connlabel`, whose label is saved in quotes, and the target `RATEEST`, as a tester of the fix found. `test_iptables.py: label` is expected to fail.
