# The last lines of a build went unread

**A build from a base with `ONBUILD ARG` could still get another build's argument. The check for that reads buildah's output,
and `RunProgram` never passed on the lines of a program's last 100 ms. It now reads once more after the end.**

**Who found it.** CI, in one run of three of `test_images.py: test_a_build_has_its_own_arguments`.

**The cause.** Those lines had only been shown as progress, so nobody missed them until [the keys of layers](../keys-of-layers.md) depended on them. A build that is wholly cached can say all that matters within that time.

**The fix, and its cost.** One more read of the output. A first boot now keeps the builder's complaint out of its progress, since the error has it.

**The test.** `src/base/run_program_test.cc`.
