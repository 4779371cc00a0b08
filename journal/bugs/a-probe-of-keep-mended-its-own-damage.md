# A probe of `keep` mended its own damage

**A probe that found a folder missing, and made it, was run again in the same fork. It then found the folder, and an agent that had removed it earned 1.**

A tester of rewards (a model) found it (ar-7). Only a probe that had given an answer had a new fork for its second run.

Every probe of a user's own now has a new fork, in which the time of its first run has passed. That costs one more fork for each value that is missing. The bundled tasks' probes mend nothing, and are marked so. They stay as they were, also in a task that is derived from a bundled one.

`test_probes_apart.py::test_a_probe_of_keep_that_finds_nothing_does_not_mend_the_damage` shows it.
