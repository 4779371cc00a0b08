# `history` and `diff` passed control characters

**A file's name or a command with U+009B or backspaces could erase lines on the reader's terminal.
All control characters but tabs are now shown as escapes.** S04 of ee228749's list.

**Who found it.** A model that tested the guards.

**The cause.** `OneLine` replaced only newlines, returns and ESC.

**The fix.** It also calls `Printable`, as errors and `cp` do.

**What it costs.** Nothing.

**What remains.** `--json` is for programs, and leaves C1 controls as JSON does.

**The test.** `test_client_corners.py`, `control_characters`.
