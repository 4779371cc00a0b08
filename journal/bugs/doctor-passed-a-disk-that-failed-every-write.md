# `doctor` passed a disk that failed every write

Every write to one host's store gave an error, so it made no checkpoint or export.
`doctor` said that each disk had room and no known damage, and exited with 0.

- **Found by** a model that tested the operator's tools.
- **Cause.** Hosts counted only the reads that failed.
- **Fix.** A host reports whether its store's last write failed, other than for want of room. It costs nothing.
- **Test.** `tests/test_backup_corners.py: fails_every_write`.
