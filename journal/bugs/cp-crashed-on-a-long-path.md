# `cp` crashed on a long path

**A path of 100,000 bytes ended the command with SIGSEGV, and `./a:b` was taken for a machine's path.
The argument is now split by hand.** H08 of ee228749's list.

**Who found it.** A model that tested the clients.

**The cause.** `std::regex` recurses for each character.

**The fix.** Two searches find the separators. A path that begins with a dot is local, and so is `logs/08:00.log` beside a `CLUSTER:MACHINE:PATH`.

**What it costs.** Nothing.

**What remains.** Nothing known.

**The test.** `test_client_corners.py`, `test_cp_`.
