# The name of a planted bug was in the release

**Fixed. It came with, or was missed by, the first fix of [L01](l01-stale-translations.md), whose entry has the details and the cost.**

- **How it showed.** The release's engine held the text `translator.unwatched_page`. The bug could not be turned on.
- **The cause.** An `INVARIANT` quotes its condition, which had the call of `BugPlanted` in it.
- **The fix.** The call is outside the condition.
- **The test.** `test_release.py`.

Found by a developer or a tester of the first fixes; which of them was not recorded.
