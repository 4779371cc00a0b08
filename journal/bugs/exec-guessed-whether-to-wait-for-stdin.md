# `exec` guessed whether to wait for stdin

**Where it does not stream, `coppice exec` dropped input that a parent program or ssh wrote late, and a detached script waited for a stdin that it had only inherited.
It now asks whether the command reads stdin, and no longer whether anyone will write to it.**

**Found by** the models that tried to break the fixes for piped input, in six ways.

**Cause.** Whether a silent pipe will ever speak cannot be known, and it was guessed from the ancestors in /proc.

**Fix.** A stdin that has ended with no bytes needs no decision. For any other:

| cluster | what happens |
|---|---|
| Stepped | The host rehearses the command on a throwaway copy, with one byte in an open pipe. If the byte is taken, stdin is read to its end and sent with the command. If not, the command is sent with none, and stdin is left alone. |
| Live, with `all` or `--json` | Input that is complete goes with the command. Other input [follows it](../../src/cli/fed_command.h), as with ssh. |
| Stepped, but the rehearsal cannot tell | The same. That is so if a port is exposed, another client uses the cluster meanwhile, a third of `--deadline` passes, the host has no room for the copy, or the guest has no Perl. |

Input that is ready is rehearsed for too. Otherwise a command that ignores it would be given the bytes in one sibling and not in another, by their timing. That also lets a `while read` loop keep its lines, as with ee228749.

A model that tried to break this fix lost ready input in two ways: `pgrep -f` found the command's words in the watcher, and a background process read after the watch had ended. The watcher now renames itself, and input that is ready goes to a command that leaves its stdin to another process.
It also found that with `all`, a machine that did not read held up the others. Each now has its own queue, of up to 64 MiB.

**Rejected,** by argument:

- Always streaming. A guest can tell when bytes come, and a pipe from /dev/null, so siblings part.
- Running the real command with an open pipe, and looking at fixed instants for a blocked read. It needs no second run, but `sleep 100; timeout 1 cat` falls between two looks, and a pipe still differs from /dev/null.
- A report from the agent. Saved clusters keep their old agents, and the pipe differs again.
- A limit of wall time on every rehearsal. A slow host would then part siblings.

**Cost.** On a stepped cluster, under an open stdin, a command that ignores it runs twice, unless `-n` is given: `true` took 92 ms in place of 64 (medians of 15, testing build, busy machine). One that reads it runs twice only up to its first read. A terminal, /dev/null and the Python client cost nothing.
A command that reads a pipe which stays open now waits, as on a live cluster, where it used to get an end of file.

**What remains.** The copy has another process and so draws other random numbers. A command that reads stdin only by chance can be judged wrongly, and needs `-i`.
With `-t` at a real terminal the user may type at any instant, so that streams. With a pipe, `-t` is rehearsed like the rest.

**Test.** `test_piped_input.py`.
