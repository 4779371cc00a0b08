# `exec` read an endless pipe into memory

**`yes | coppice exec …` on a stepped cluster took 1 GiB a second, and ignored `--deadline`.
It now refuses at 64 MiB, which is all that a machine holds, and looks at the deadline before every read.**

**Found by** a model that tested files and builds. It came with the fix for piped input, and `-i` had always had it.

**The cause.** The read had no limit, and the deadline was checked only after 100 ms of silence.

**What it costs.** Nothing.

**The test.** `test_piped_input.py: endless_producer`.
