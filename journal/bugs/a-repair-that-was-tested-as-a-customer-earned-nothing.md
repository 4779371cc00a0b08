# A repair that was tested as a customer earned nothing

**A policy borrowed a customer's address for one `curl`, gave it back, and its repair earned 0.
The judge now announces each address by ARP before it uses it.** R05 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** The server's ARP cache still led to the machine that had borrowed the address. A real customer's own request would have put that right, but the judge sends none: its scanner makes bare frames, and its kernel knows the server already.

**The fix.** A gratuitous reply goes before each SYN of a scan, and before each connection. A plain request would not do, since Linux keeps a line that is under a second old.

**What it costs.** One frame more for each SYN or connection.

**The test.** `test_task_properties.py`, `a_look_around`. Every kind of task is tried so with `--long`.
