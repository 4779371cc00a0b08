# Fewer and cheaper checkpoints

**Decision:** a cluster that nobody is using may run three times as long between saves, a lone host saves those in use by what replaying them all would take, and saves and collections cost less.
Under the training load the daemon's CPU time fell from 26 s to 13 s (one run each).
A full host's clusters in use are saved as often as before, because their recovery has no time to spare.
