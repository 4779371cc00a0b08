# A dead client's upload from a pipe never ended

**If a Python program died while it uploaded over 16 MiB from a pipe, what it had sent stayed on the guest's disk under no name, in forks too.
Every transfer is now attached to its client, so the host ends it after 30 s.**

**Found by** a model that checked a record of clients' requests against the promises.

**The cause.** Such a task was left unattached, lest a silent pipe look like a dead client. Keep-alives had since been added for slow links, and they cover a silent pipe too.

**What it costs.** Nothing.

**The test.** `test_endless_transfers.py: client_dies`.
