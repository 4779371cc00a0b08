# Readable packs, a sparse file that is hashed for nobody, and a guest's escape sequences

**A host's store and uploads are private to its user, and hashing an environment stops when its client has gone.**

- **Packs** were 0644 in folders of 0755, so under the systemd units any local user could read all guests' memory. A host now takes the group's and others' rights from its store
  at each start, and from each upload. The units make their folders 0700.
- **A hole of 8 TiB** in an environment kept a core and one of the 16 slots for creates busy for hours after its client was killed. `ReadEnvironment` now asks every
  64 MiB whether it is still wanted.
- **Escape sequences** that `cp` passed from a guest to the terminal are now shown as text, as are those in `forward`'s messages and in every error.
  `test_a_copy_shows_a_guests_escape_sequences_as_text` in [test_whole_streams.py](../../tests/test_whole_streams.py) shows it for `cp`. `forward` has no test.

**Tests.** `test_other_users_cannot_read_the_store` and `test_a_huge_file_is_not_hashed_once_its_client_has_gone` in
[test_transfer_limits.py](../../tests/test_transfer_limits.py), which fail on 3105860.

**Cost.** A backup that read the store as another user must now run as the host's, or as root.

Found by the review of commit 3105860 that covered security.
