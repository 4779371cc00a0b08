# A write across an upgrade was refused, yet happened

**This [has since been mended](rightful-requests-were-refused-as-reused.md).**

**How it showed.** The audit of 733baf31 ran seven fleets: 45,279 calls under 219 faults of 56 kinds. Six broke no rule, and five of those had both architectures.
The seventh had today's client, and hosts that it upgraded from 207145a (`--upgrade-from`). A `write` of 1.5 MB that took 19 s got "The request id … was used for a different request", and a later read gave its contents. That one call broke three rules.

**The cause, by reading and not staged.** `DigestOf` discards the fields that a host does not know. Today's client sends `WriteFile.keep_mode`, which 207145a lacks, so the new host gives the retry another digest.
The documented order, hosts and then clients, sends no such field.

**What would mend it.** Leaving `keep_mode` out of the digest would move the fault to upgrades from every build that counts it. The whole kind needs a host to refuse a request with a field that it does not know,
which would also stop an old host from silently ignoring one. That cannot change 207145a itself.
