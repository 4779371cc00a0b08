# Held results had no bound for the host

**Output is sealed into immutable blocks of 64 KiB, which every log, snapshot and replay shares.
A host keeps a sixteenth of its budget of them in memory, and the rest in its store.
A loan carries only the running streams that a fork inherits.**

**How it showed.** Replays after a restart rebuilt every result since the last checkpoint, filled the budget with them, and were stalled for memory that only their own end could free. So were 28 concurrent commands
of 80 MB on a host of 2 GiB. And 48 siblings on another host each copied their parent's results, which took 3.5 GiB of a budget of 1.

**Cause.** The limits were for one request or one cluster, the daemon's memory could not be spilled, and a `Waypoint` held its log by value.

**Fix.** Dropping results sooner would lose those that [a client has yet to receive](w01-a-result-is-dropped-before-its-client-returns.md), and a replay cannot tell which those are. So they are spilled.
`HeldOutput` lists every block of the process, whoever holds it, and writes the oldest to the store, where the collector keeps them. Siblings' equal output is stored once. The engine's budget slows guests that
write faster than the disk, and they go on as blocks leave. Only if the disk takes no more, and a third of the budget is held, are blocks dropped. The command then runs on, and its result is RESULT_LOST, never a part of its output.

**Tests.** `test_held_output.py: fill_the_budget_together` and `far_forks`, which fail on 3105860, and `task_log_test.cc: HeldOutputTest`.

**Cost.** Output is copied once more, and on a busy host it is written to the disk and read back. `TaskRecord` has a new field, `output_lost`. An earlier release ignores it, so a command that loses output
while it runs, and then moves to such a host, would end there with only a part.

**Replies.** A reply is in memory while it is sent, up to 192 MiB for each call, and nothing bounded those of a whole host: with twelve of 64 MB at once the daemon alone peaked at 1.5 GiB, on a budget of 1.
Now Exec and Receive take room from `ReplyMemory` before they read any output, and keep it until the reply has left. There is a sixteenth of the budget for replies of over 1 MiB, and a sixty-fourth for smaller ones.
The tests are `test_open_result_limits.py: sent_together`, which failed before, and `does_not_take_its_reply`.
The cost is that large replies queue. A client that keeps another waiting is cut off after 20 s and a second for each MiB, so on a link of under 1 MiB/s it may have to ask until the host is quiet.

**A bug that the fix caused.** Spilled output has one copy, so a flipped bit made a result RESULT_LOST, though another host had it in a checkpoint, or the history could recompute it.
A call that meets such damage now replays a copy of the cluster, and takes the output from that (`MendOutput`). The test is `test_held_output.py: has_damaged`.
The call waits for a scrub and that replay.

A checkpoint or a standby that met the damage first was still saved without the result, and so replaced the history that could recompute it. Now a log with damaged output cannot be saved.
Whoever saves it replays first, for running commands as well, and gives the output up only if the history has lost it too, or the replay has not ended in ten minutes.
The tests are `test_result_recovery.py: meets_the_damage_first`, which failed before, and `task_log_test.cc: ALogWithDamagedOutput`.
That checkpoint, and the host's others behind it, wait for the replay. If the replay needs a host that is down, the cluster has no checkpoint, standby or export until that host returns or the result expires.

**Replies of other hosts.** A host did not count the replies that it passed on, or gathered from several owners, since it learnt their size only once it had them. Found by a developer, by reading.
Now it sends `size_first` with an Exec or a Receive, and an owner answers with only the size of a reply of over 32 KiB. Once every share has ended, the host waits for room for them all, and sends the request again, as a retry would.
That room is a second `ReplyMemory`. Whoever holds some waits only for owners' room, whose holders wait for no other host's, so two hosts cannot wait for each other.
The tests are `test_open_result_limits.py: gathers`, which failed before, and `pass_on_each_others`.

At first the whole request was sent again, which [started tasks that had been refused](new-a-relays-second-ask-started-refused-tasks.md).
So an owner that has refused some lists all its places with the size, and gives the errors of those. The relay asks again for the others by name, and puts the two replies together (`AskAgain`).
The tests are `though_a_task_was_refused`, which failed before, and `refusals_in_order`. That needs no new field.

Such a reply costs one more round trip, with the command's input, and large ones queue behind any whose owner is slow. A member that is pruned before the last share ends gets its own error, as it does on one host.
The requests and replies each gain a field. An earlier release ignores it, and answers in full at once.
