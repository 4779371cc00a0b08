# A build's argument lost its white space

An argument that ended in a space or a newline reached the build without it.
So a key in PEM lost its last newline.
No release had this bug.

- **Found by** a model that tried to break [the move to BuildKit](../the-real-buildkit.md).
- **Cause.** buildctl trims a word such as `--opt=VALUE`.
- **Fix.** Each value, and the context's path, is a word of its own.
- **Cost.** None.
- **Test.** `tests/test_builder.py: keeps_its_white_space`.
