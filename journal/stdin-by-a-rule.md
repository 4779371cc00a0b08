# Stdin by a rule, with no rehearsal

**On a stepped cluster, `coppice exec` ran each command twice, first on a copy, to learn whether it reads stdin. The copy could be wrong, and then input was lost.
It now never looks at the command. It reads a piped or redirected stdin to its end, and refuses one that is silent for 5 s.**

## The problem

[The rehearsal](bugs/exec-guessed-whether-to-wait-for-stdin.md) had three open bugs, each with a test that was marked to fail.
A command that reads only in some surroundings lost its input. A command that never ends never began. One that rebooted after a minute took input that it did not read.

Three things are wanted: late input arrives, a silent pipe holds nothing up, and siblings stay identical. All three need to know whether the command reads.

## Stopping the clock at the real read

That would need no option from any script, so it was considered first. It cannot be exact. This is argued from the agent's code, and nothing was built.

| case | why it fails |
|---|---|
| `poll`, `select` and `FIONREAD` | They ask whether input is there, and a pipe tells its writer of none of them. An event loop polls stdin whether or not it will read. To stop there hangs it under a silent pipe, and to go on makes the answer depend on timing. |
| A file that the agent serves, in place of a pipe | It would see each `read` and `poll`. But programs use `fstat` to decide whether they have input at all, and interpreters call that as they start. It must answer before anyone knows. |
| A background reader | It can read long after the command has ended, when the client has gone. |
| Stored clusters | They keep their old agents, which report nothing. They would need the rule below as well. |
| Siblings | One that is given `/dev/null` must equal one that is given a silent pipe. So every command, from Python too, would pay for the served file. |

Replays would have been no trouble, since the input would be stamped at the instant of the read.

## The rule

ssh always sends stdin, and docker only with `-i`. Docker's rule drops `echo x | coppice exec` silently, so this takes ssh's.
ssh can stream, and a stepped cluster cannot, so an open and silent pipe remains. It may be a slow producer's, or inherited from a CI runner. Nothing can tell, so the user is asked, and nothing runs.
The 5 s decide only between running and refusing. They never change what a command is given.

Once a byte has come, the wait has no limit but `--deadline`, because a refusal would lose the bytes that were taken.

**The price.** A `while read` loop, or a script under an open stdin, needs `-n` on a stepped cluster. The loop already did on a live one. Without it, the first command takes the loop's remaining lines.

**Tests.** `test_piped_input.py`.
