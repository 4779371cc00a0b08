# A transfer over a slow link began again for ever

**The timeout on pings grows eightfold for a transfer whenever it may have ended an attempt. 6 MiB at 400 kB/s now arrive in about 30 s, of which 16 are the link's. They had not arrived in 150.**

A client leaves a frozen host by pings, which must be answered in 3.5 s. A ping queues behind the transfer, in a socket that holds megabytes.

| option | why not, or why |
|---|---|
| A longer timeout for all. | Every failover from a frozen host would wait for it. |
| Pieces sized to the link. | A write's pieces are inputs, so siblings would part. It also leaves out `exec`'s input and `create`. |
| A small window at the host. | It would slow fast links with long round trips. |
| Grow the timeout for transfers alone. | Chosen, and the only one built. A fast link pays nothing, and a slow one a wasted attempt. |

Two more faults showed once that worked.

- A host kills a transfer whose client has made no call for 30 s, and one piece can take longer. A keep-alive on the usual connection did not help, since it queued behind
  the first attempt. It has a connection of its own now.
- With grpcio 1.86 a large *reply* hung too, apparently because that version also times the pings by which it measures the link. No client knows a reply's size beforehand.
  So any call that times out twice at an address that responds in between counts as a transfer.

**Cost.** After a host has frozen during a transfer, a second freeze takes 28 s to notice in Python and 40 s on the command line. In Python one quick transfer undoes that.

**Tests.** `tests/test_slow_links.py`, two of whose cases `test_installed_client.py` also runs with the newest grpcio.
