# Machine version 6 had changed after its release

**The work that followed fc7e6b33 took version 6 and protocol 5 for open, and added to both. No crashed cluster of 0.2.0 could have been replayed.
What it added is now version 7 and protocol 6.**

The maintainers suspected it from the history. A tester of the operator's tools (a model) found the same line by reading.

`Member::Fingerprint` hashed the counters of 64 links in version 6, where the release had hashed 16. So a replay would have disagreed with every recorded fingerprint, and ended as `DataLoss`.
A new cluster of version 6 also had a `first.disk` and a date, which the release's had not. The pins had been made again to match, which hid both.

Version 6 has its released pins again, and passes them unchanged.

## The tests

- `tests/stored_data/fc7e6b33-4-hosts.tar.xz` has crashed and stopped folders, exports, standbys and a backup, on both architectures. It replaces an archive of the unreleased draft.
- `tests/test_last_release.py` builds fc7e6b33, and has it make Linux clusters of both architectures and a protected episode. This build must give the same digests, observations and rewards after a crash, and after a restore.

Neither was run against the faulty build. The six `cluster/` lines of the released pins differ from what that build gave.

## What it costs

Every environment is booted once more, and all hosts must be restarted together.
