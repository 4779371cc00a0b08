# A group's command did not reach its last member until the others had ended

**Fixed. It came with, or was missed by, the first fix of [L04](l04-late-requests.md), whose entry has the details and the cost.**

- **How it showed.** A command was running in some members when its host lost a lease. The remaining member did not start.
- **The cause.** The attempt had become void, so the share that was sent again was turned away.
- **The fix.** A group's command that is already running somewhere renews its attempt for the rest.
- **The test.** `test_late_requests.py: reaches_its_last_member`.

Found by a developer or a tester of the first fixes; which of them was not recorded.
