# A restart of 15 s voided the only try of `coppice mcp --task`

**The server gave up on the fleet after 10 s, where other connectors wait 120.** H06 of ee228749's list.

**Found by.** A model that tested the connectors.

**Cause.** The program passed on its own default, which is for a person at a terminal. The tests all gave `--patience=120`.

**Fix.** It passes on only a patience that was given.

**Cost.** With no fleet running, the first call can take 120 s to fail.

**Test.** `test_mcp.py: own_patience`.
