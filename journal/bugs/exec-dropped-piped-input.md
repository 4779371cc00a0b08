# `coppice exec` dropped piped input

**W02 and K61 of ee228749's list. On a stepped cluster, or with `all` or `--json`, `producer | coppice exec … 'cat >f'` emptied the file and exited with 0.
Piped or redirected input is now read to its end, and sent with the command.**

**Found by** a model that examined the known issues.

**The cause.** Those modes send the command and its input in one piece, which keeps siblings identical. Reading to the end would hang on a pipe that was only inherited, as under ssh or a CI runner, so stdin was ignored without `-i`.

**The fix.** [`HasPipedInput`](../../src/cli/piped_input.h) tells the two apart. Input is waited for if it is a file, has bytes waiting, or is a pipe that a shell made: the nearest ancestor that did not just inherit it holds no end of it.
A first form searched /proc for the producer. A model that tried to break it found that it missed another user's, and took a runner's worker for one.
Streaming would need no such guess, but a process on a stepped cluster parts siblings, even when nothing is ever written.

**What it costs.** A look at the ancestors in /proc. In a script at the end of a pipeline, such as a `while read` loop, `exec` now takes the script's input in every mode, as it did on live clusters, and waits for its end. After 5 s of silence it says to give `-n`.

**Later.** Late input from a parent was still dropped, so [the guess was replaced](exec-guessed-whether-to-wait-for-stdin.md).

**The test.** `test_piped_input.py`.
