# A client was not told of a lost write that another host had made

**A receipt now travels with a reply that is passed on, and any host can check it (K06).** [receipts.h](../../src/tree/receipts.h) has an example.

**How it showed.** It was a known issue, with a test that was expected to fail. After every folder of a fleet was put back, a connected client went on with the old state in silence, if its write had been passed on or if it next called another host.

**Cause.** A reply named only the answering host's last write, a host checked only its own receipts, and the client kept them by address.

**Fix.** A host that passes a call on returns the later of its own receipt and the owner's. The journal is one sequence, so the client keeps only the latest.
A host checks another's receipt against the lists of processes in etcd. A reply names the process that gave it, so that this read is made once for each client and process.

**Tests.** `test_fleet_gone_back.py: whichever_hosts`, and `nor_is_a_restart` for the opposite mistake.

**Cost.** One read of etcd in a client's first call to each process of another host, which calls that come together share. Each reply and request has one more short header.

**What is left.** A host that lives through the loss without a restart, and that has accepted the client before, does not check again.
