# The image builder keeps the web port, so a killed host cannot start again

**A program that the daemon runs inherits no descriptor but its three standard ones.** A host with `--web` that was killed during an image build
failed with "Address already in use" until that build ended.

- **Cause.** Asio opens sockets without `O_CLOEXEC`, and `RunProgram` closed nothing. The builder outlives the daemon.
- **Fix.** `RunProgram` closes every other descriptor in the child, as the engine's and the daemons' launchers already did. An orphaned builder runs on, and the next `create` uses its image.
- **Test.** `test_the_builder_holds_none_of_the_hosts_sockets` in [test_image_builder.py](../../tests/test_image_builder.py), which fails on 3105860.
- **Cost.** None.

Found by the review of commit 3105860 that covered security.
