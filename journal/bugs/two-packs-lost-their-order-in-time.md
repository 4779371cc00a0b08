# Two packs lost their order in time

With `./src` and `./build` as two mounts, an edited source was no newer than its old product, so `make` kept that.
It is what the fix for E04 of ee228749's list left.

- **Found by** a model that tried to break that fix.
- **Cause and fix.** Times were ranked within each entry. They are now ranked across all of an environment's.
- **Cost.** An edit in one pack can change the times in another, whose cached stage is then made again.
- **Test.** `tests/test_images.py: two_packs_keep_their_order`.
