# Other users could read the cache

S02 of ee228749's list. An environment's private files, such as a key or a `.env`, were readable by every local user:
in cached cuts, in built images, and in the folder that a client sends.

- **Found by** a model that tested the product's guards.
- **Cause.** Those folders were made with the default mode.
- **Fix.** `environments/` and `archives/` are set to 0700 whenever something in them is locked, which every writer does first, so existing caches are closed too. A built folder is 0700 before anything goes into it.
- **Cost.** One `chmod` for each lock. Two users cannot share one cache.
- **Tests.** `test_other_users_cannot_read_it` in `tests/test_environment_cache.py`, and `test_other_users_cannot_read_what_was_built_or_packed` in `tests/test_images.py`.
