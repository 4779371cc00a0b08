# `init-fleet` aborted on an empty spare

**`--spare ""` aborted it, and it accepted port 99999 and members whose ports overlap.
An empty spare now counts as none, and those ports are refused.**

**Who found it.** A model that tested the operator's tools.

**The cause.** The empty name went into a certificate, and ports were only checked to be digits.

**The cost.** Not timed. It is on the path of neither a fork nor a command.

**The test.** `test_operator_mistakes.py: init_fleet`.
