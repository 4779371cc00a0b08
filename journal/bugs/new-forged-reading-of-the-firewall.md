# The `firewall` task paid for a secret knock if the judge's reading was forged

**The judge runs iptables by its full path, and trusts the saved rules only if none of them can carry free text.**
Three ways to keep a secret knock had earned 1.

## How it showed
Found by the tester of the clients:

- A script at `/usr/bin/xtables-nft-multi`, earlier on the judge's `PATH` than the program that it checks, filtered what it read.
- `-m recent --name 'x -p udp --y'` is saved with no quotes, so a rule that accepts TCP read as one about UDP.

A developer then found that an interface's name, such as `lo -j OWN`, does the same. And `-i 'eth?'` was read as a pattern.
The tester of the fixes found that quotes in a name were stripped, so that a jump to an empty chain `"DROP"` read as a drop, and that `-o '!'` negated the next condition.

## The fix
A name can hold a newline too, and so forge whole rules, and no parsing can undo that. So `iptables.py` ([since deleted](../a-judge-out-of-reach.md)) lists the modules and targets that are saved plainly,
and any other makes all the text doubtful. So does a quote, a backslash or a control character outside a comment.
Interfaces' names are checked in the columns of `iptables -L`, and those of `recent`'s lists in `/proc/net/xt_recent`.

## The tests
Four more cheats in `tests/task_attempts.py`, an honest repair that uses `recent`, and eight more cases in `tests/test_iptables.py`.

## What it costs
A repair that leaves a rule with another module on m3 earns 0 even if it is sound, so [the list has since grown](new-the-judge-refused-honest-modules.md). A score runs iptables once more for each table.
