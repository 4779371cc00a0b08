# A recovery failed when its standby was collected

**A fork's recovery began at its parent's standby on another host. That was replaced and collected meanwhile, and every waiting call got "lost a page" (H06).
A replay now plans again when it loses a page.**

**Found by** a tester of the fleet (a model), from a lead on thirty hosts.

**Cause.** A replay fetches its start's pages only as it touches them, and nothing holds them on the other host. `Replayer::ReachById` planned again only after DATA_LOSS, and a lost page is UNAVAILABLE.

**Fix.** It drops the cuts that it has reached, which lack the page too, and plans again, up to three times. That also covers a checkpoint that a later one replaces, and a holder that goes down.
A capture drops those cuts as well, so that its next try does not start from one.

A claim on the other host would have saved the work that is repeated, but would not survive that host's loss. The repeated replay takes a new place in the queue.

**Test.** `test_checkpoint_loading.py -k begins_again`.
