# Images with zstd layers, or with a variant, were refused

**Debian 12's skopeo cannot write zstd layers straight to a Docker archive, and takes from an index only an entry with exactly the variant that it was given. A pull now goes through a folder, and we choose the variant.**

Builds already went from a folder to an archive, with each layer relabelled, since skopeo tells the compression by the bytes. Pulls now share that [function](../../src/images/layout.h).
The compressed layers are on the disk beside the archive until it is whole.

For the variant, the client reads the index first. That is one more request for each image that is not in the cache.
It takes the plainest variant that the machines run, so an index that worked before gives the same image. Bases of builds are chosen in the same way.

The tests are in `test_images.py`: those with `zstd` or `variant` in their names.
