# A host answered for a lost one whose address it had taken

**Every call between hosts names the host that it is meant for, and any other refuses it as `Unavailable`.**

**How it showed.** A host was killed, and one with another name started at its address. The first one's clusters were never adopted. `coppice drain` of it never answered,
and the new host's daemon grew by 18 MB a second. Found by a tester of operations.

**Cause.** A host whose lease has lapsed keeps its clusters while its address answers a ping, and the newcomer answered. It passed the drain on to that address, which was its own, for ever.
By reading, its disk could also have counted as the lost host's copy.

**Fix.** The header `coppice-to-bin`, which `RpcServer` compares with its own name.

**Test.** `test_lost_host.py: has_taken_its_address`. It fails without the fix.

**Cost.** One header. Hosts of earlier releases neither send nor check it, so the bug stays if the newcomer, or the host that plans the failover, is one of those.
