# `attach` took any input of the judge's machine for a step's record

**After a deadline killed a record's write, or a command ran on all machines, the attached episode was paid for work that its steps did not list.** It was in ee228749, and not on its list.

**Found by.** A model that tested the clients and connectors.

**Cause.** The search of the history stopped at the first input to that machine.

**Fix.** It reads the records first, and looks for the write of the last one that is there.

**Cost.** Not timed. It is on the path of neither a fork nor a command.

**Test.** `test_episodes.py: no_other_input`.
