# An outage reached a scorer, or a mean, as 0

**In Inspect, only our own scorer knew that the fleet had failed a sample. A user's scorer scored it.
The mean that `vf-run` prints counted a dropped trace as 0.** What remained of R02 of ee228749's list.

**Found by.** The model that first fixed R02.

**How it showed.** An agent that ignored a failed `exec`, or ran out of time in an outage, got an ordinary score from `includes()`.

**Cause.** The check was in `judge()`. `vf-run` divides by all traces, dropped or not.

**Fix.** The sandbox's first call starts a background task of the sample. Inspect cancels that as the solvers end, and it raises the failure then, so no scorer runs.
Hooks cannot fail a sample, and an error in the sandbox's clean-up comes after the scores. In verifiers, a dropped trace moves into its episode's errors.
Harbor's mean was listed too, but it already leaves out a trial with no reward. A test now shows that.

**Cost.** A program that reads a failed episode's trace finds it, as JSON, in the error `DroppedTrace`.

**Test.** `adapters/inspect_attempts.py`, `test_endings.py: through_verifiers` and `test_harbor.py: harming_its_container`.
