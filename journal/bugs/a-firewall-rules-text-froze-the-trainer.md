# A firewall rule's text froze the trainer, or passed for a rule

**A comment in one `iptables` rule made `score()` spin with Python's global lock held, and a log prefix made it raise `ValueError`.
A comment with newlines passed for the rule that a generated task must keep, and earned 1.
The judge now reads the kernel's structures, and no text.** R03 and R04 of ee228749's list.

**Who found it.** A model that tested the guards.

**How it showed.** 60 backslashes and a newline in a comment stopped every thread of the trainer, the renewal of leases too. Over half of the Swarm tasks have this probe.

**The cause.** The probe read `iptables -S` with regular expressions, line by line. One of them took exponential time on an open quotation.

**The fix.** The probe uses `closed_port`, which already decoded netlink for the task `firewall`. INPUT must have a rule that drops every packet to the port, and no way through the chains may let a first packet past it.

**What it costs.** A start of Python on one machine for each look, in place of one of `iptables`. We use the machine's own Python, where `firewall` copies the judge's, since that would put some ten megabytes into the inputs of every score.

**What remains.** A root that edits Python's library on that machine can forge the dump. The knock from the judge's machine still has to go unanswered.

**The test.** `test_guest_answers.py`, `the_text_in_a_rule`.
