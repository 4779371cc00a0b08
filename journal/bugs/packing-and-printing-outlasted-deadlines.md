# Packing and printing outlasted deadlines

**Python's `upload` finished packing a large file past its deadline, and `exec --deadline` waited for ever to print into a pipe that nobody read.
Both now look at the deadline as they go.** H07 of ee228749's list.

**Who found it.** A model that reviewed the known issues.

**The cause.** `TarFile.add` copies a file in one step, and the command printed with a blocking `fwrite`.

**The fix.** `pack` writes headers and pieces itself, and warns of a socket that it leaves out. `exec` prints a finished result as it prints a stream, by `WriteInTime`.

**What it costs.** A reader that stalls past the deadline and its grace gets part of the output, and exit code 125.

**What remains.** Nothing known in these two calls.

**The test.** `test_client_corners.py`, `nobody_reads` and `packing`.
