# One direction of a relay failed, and the other waited for ever

**In the command line, the first failure of a task's input or output now ends both, and is reported (W05, W06, H10).**

**How it showed.** Testers of the clients and of the record of requests (models) sent bytes during an outage that outlasted the command line's patience.
`coppice forward` dropped them, and left the connection open. `coppice expose` dropped a server's answer, and exited with 0. `coppice exec --json` waited for ever for a command that was waiting for its stdin.

**Cause.** A wait for output needs no journal, so it goes on succeeding while every piece of input fails. The sender's only way to end the receiver was to kill the task, which needs the journal too.
`expose` only printed the errors of its connections.

**Fix.** Both directions share a stop token, in `RemoteTask::CopyAtOnce` and in `ExecWhileFeeding`. A relay resets its local end at once, and the guest's end when the fleet is back.
`expose` counts each call that the fleet has failed towards its exit code. An error from reading a local socket no longer has the code of an outage.

**Tests.** `test_relay_outages.py`.

**Cost.** None in ordinary use. A connection that has failed keeps its thread until the fleet is back.
