# Waiting beside a write deadlocked

**`gather(p.write(8 MiB), p.wait())` on `cat` never ended.
`wait` now reads output while writes are under way, and closes the input after them.**

**Who found it.** A model that tested the clients and connectors.

**The cause.** `wait` took the input's lock before it read anything. The write held that lock until the process read on, and the process waited for its output to be read.

**The fix.** Writes are counted. If there are any, a background job closes the input behind them. With none, `wait` makes the same calls as before, so stepped siblings stay identical.

**What it costs.** Up to 20 ms between the last write and the close, in that case alone.

**What remains.** Nothing known.

**The test.** `test_client_corners.py`, `while_another_writes`.
