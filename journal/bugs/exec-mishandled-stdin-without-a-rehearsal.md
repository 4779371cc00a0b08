# `exec` mishandled stdin when its rehearsal told nothing

**With a port exposed, `(sleep 3; echo late) | coppice exec --timeout 60 STEPPED m0 cat` timed out after a second. A `while read` loop ended at the first cluster that was paused, had its machine off, or was rebooted by the command.
The cluster now keeps wall pace while input may come.
A command that cannot start, or that stops its machine without reading, leaves stdin alone.**

**Found by** a model that tested the clients.

**Cause.** Only the streaming path asked for wall pace while input was open, so the guest's clock raced. And any rehearsal that was refused counted as one that could not tell, after which complete input is sent.

**Fix.** `AwaitResult` asks for wall pace too. A rehearsal that is refused for a pause, a quarantine or a missing machine ends `exec` with that error. A machine that is off counts as not reading.

The watcher dies with its machine, so it cannot tell `reboot -f` from `read word; reboot -f`. Such a command is run twice more: under a watcher that looks every 2 ms, and with an empty pipe. It has not read if the first sees no read, and the second stops the machine no later.
The first fix had only the empty pipe, and a model that tested it lost the input of `sleep 30; timeout 0.5 cat >f; reboot -f`. A close watch is costly, so a command that takes over a minute is still sent its input.

A live `exec all` with 5 MB piped was once seen not to end, on an overloaded machine. Twelve runs on two cores all ended with their commands.

**Cost.** Under an open, silent stdin, a command that could not be rehearsed sleeps in wall time, unless `-n` is given.

**Test.** `test_piped_input.py`: `does_not_race`, `though_a_command_fails` and `reboots_at_once`.
