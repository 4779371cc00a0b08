# `exec` took a command's flags for its own

**`coppice exec C m0 cp -n a b` ran `cp a b`, overwrote b, and exited with 0.
Every word from the command's first on is now the command's.**

**Who found it.** A model that tested the clients and connectors.

**The cause.** The command was an ordinary positional, so without `--` options were parsed among its words.

**The fix.** The positional's check turns the parsing of options off as CLI11 meets the first word. Turning it off from the start would have broken `exec C m0 --timeout 5 -- ...`.

**What it costs.** Coppice's own options no longer work after the command. The manual never showed them there.

**What remains.** Nothing known.

**The test.** `test_client_corners.py`, `its_own_flags`.
