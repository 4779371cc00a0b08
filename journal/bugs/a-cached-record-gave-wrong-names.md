# A cached record gave wrong names

E06 of ee228749's list. One flipped bit in a cached record renamed a machine of every later cluster.
A bundled environment was reported under the name of a user's copy.
Deleting the cache as the manual said built no new image.

- **Found by** a model that tested users' own projects.
- **Cause.** A record had no checksum, and its names were trusted. The manual forgot that a fleet keeps its own copy of a booted environment.
- **Fix.** A record has the journal's kind of checksum, and a damaged one is made again. The names of an environment and its machines always come from its file. The manual names the missing step: a fleet rightly keeps its cut when a cache is deleted.
- **What remains.** Records from before the fix have no checksum, and are still read.
- **Cost.** A checksum in each cached record.
- **Tests.** `test_a_damaged_record_is_made_again` and `test_a_bundled_environment_keeps_its_name_after_a_copy_was_created`, in `tests/test_environment_cache.py`.
