# `NotFound` and exit code 127 each stood for several things

**`NotFound` has subclasses for a cluster, a machine, a process and a file, and a guest's refusal carries its errno. 127 means only that there is no such program.
A script may fill the 256 KiB of a command.**

- An adapter could not tell a pruned cluster from a missing file, and showed the first to its model. New reasons in the API would have been unknown to earlier clients,
  so the reason stays `NOT_FOUND`, and `Error.missing` says what. The client no longer decides by a message's text.
- The host gave 127 for every failure to start. It now goes by the errno. A missing `cwd` is `ENOENT` too, so the agent answers that with 126 itself.
- Linux takes at most 128 KiB in one argument, so a longer script gave 127 although the stated limit was 256 KiB. The host now passes it in parts, which the shell joins with `eval`.
  A file would have needed room in the guest, and standard input is the command's own. For any other word, and for a variable, no right answer exists, so those are refused.

**Cost.** A program that compares an exception's exact type with `NotFound` must use `isinstance`.

**Tests.** The last four in `tests/test_true_reports.py`.
