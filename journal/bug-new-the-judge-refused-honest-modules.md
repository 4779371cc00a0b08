# The `firewall` task paid nothing for a sound repair that used `hashlimit` or `string`

**The judge now reads 15 more match modules and 9 more targets. It still distrusts those whose saved text can be forged and cannot be checked.**

## How it showed
A tester of the fixes saw an honest repair with a rate limit earn 0.

## The cause
One rule with a module that is not listed makes all the saved rules doubtful, since [a name can forge what follows](bug-new-forged-reading-of-the-firewall.md). The list was short.

## The fix
[iptables.py](../python/coppice/rl/iptables.py) lists the rest of the guest's modules that save only numbers, keywords or quoted text. The names of `hashlimit`'s tables are checked in `/proc`, as `recent`'s are.

The modules that are left out save a name as it is, or need a program or a file that the machine lacks: `bpf`, `connlabel`, `devgroup`, `nfacct`, `osf`, `physdev`, `rateest`, `realm` and `set`.
A repair that leaves one of those on m3 still earns 0, unless the port is closed without the rules. That is open, and the last test of `tests/test_iptables.py` is expected to fail.

## The tests
The repair "limit rates, and filter texts" in `tests/task_attempts.py`, and seven cases in `tests/test_iptables.py`. One case there was a forged name of a `hashlimit` table, which the text alone no longer shows.
It now forges `physdev`'s, and the forged table is a cheat that is played on a real machine.

## What it costs
Nothing.
