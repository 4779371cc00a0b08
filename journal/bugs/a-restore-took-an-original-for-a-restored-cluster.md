# A restore took a changed original for a restored cluster

**A root was backed up before it had run, and was then wrecked. `restore` listed it as present, and exited with 0. It is now refused, as with any other cluster in the way.**

**Who found it.** A model that tested the operator's tools.

**The cause.** Any root whose origin was the saved position counted as restored.

**The fix.** It must also have been made by a restore, and from that very manifest.

**What it costs.** Nothing.

**The test.** `test_backup.py: an_original_does_not_pass_for_a_restored_cluster`.
