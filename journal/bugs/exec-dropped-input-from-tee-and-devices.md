# `exec` dropped input from tee and from devices

**On a stepped cluster, `producer | tee >(coppice exec … 'cat >f')` and `coppice exec … </dev/urandom` gave the command no input, and exited with 0 in silence.
Both are now read. Whenever `exec` does not wait for a stdin that is still open, it says so.**

**Found by** two models that tried to break the fix for piped input.

**The cause.** Any parent that held the pipe's other end was taken for a runner, and any device for an empty one.

**The fix.** A shell, awk, or a program that was given the pipe as an argument is taken to write to it. A device that is no terminal is input, and an endless one is refused at 64 MiB.

No rule can tell a pipe that will speak from one that never will. Always waiting, or refusing after some seconds, would drop nothing, but would stop every `ssh host coppice exec` and every CI job that works with ee228749.
Leaving the command's stdin open, as ssh does, would let wall time decide when input enters, which parts siblings. So the guess stays, but neither of its outcomes is silent.

**What it costs.** One line on stderr under ssh or a runner, unless `-n` is given.

**Later.** Late input from a parent was still dropped, so [the guess was replaced](exec-guessed-whether-to-wait-for-stdin.md).

**The tests.** `test_piped_input.py: input_arrives, device, has_not_waited`.
