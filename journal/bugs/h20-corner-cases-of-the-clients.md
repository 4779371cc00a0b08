# Four corner cases of the clients

**Closed standard descriptors are filled before any library can take them.
A terminal's unfinished line is ended before its input is closed.
A pipe or a device is written into, and a long deadline is clamped for gRPC.**

| how it showed | cause | fix |
|---|---|---|
| `coppice exec ... cat <&-` never ended. | A shared library's eventfd became descriptor 0, before `main`. | `/dev/null` is opened from `.preinit_array`. |
| `cat` on a terminal never ended, after input with no newline. | There the agent's one ^D only ends the line. | Both clients send another. The agent, which is part of every image, is unchanged. |
| `cp`, `download` and `capture` replaced a pipe with a file. | They renamed a draft over anything. | A pipe, a device, or a name such as `/dev/stdout` is written in place. |
| `deadline=1e10` passed at once. | gRPC's time overflowed. | Its timeout is at most three years. |

## The tests

`tests/test_whole_streams.py`: `test_a_closed_stdin_is_an_empty_one`, `test_a_terminal_sees_the_end_of_its_input` and `test_a_very_long_deadline_has_not_passed`.
`tests/test_local_files.py`: `test_a_pipe_is_written_into_and_not_replaced`.

## What it costs

A program that has put its terminal in raw mode reads two ^D after an unfinished line, and not one.

Found by the review of commit 3105860 that covered the API and the clients.
