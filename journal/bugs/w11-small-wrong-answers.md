# Four wrong answers with no fault at all

**A file is read once, as a stream, since it may be a pipe.
A group's read has exit code 0, and a group's results are in the order that was asked for.
The command fails if any of its output could not be written.**

| how it showed | cause | fix |
|---|---|---|
| `read`, `download` and `cp` of a pipe dropped its first 2 MiB, or 16 if stepped. | A trial read was thrown away when it overflowed, and begun again. | Files are streamed from the start. |
| `Cluster.read` gave exit code 420, so `check()` raised. | The API gives a file's mode there. | The client gives 0. |
| A group `[a, b, a]` on two hosts answered b, a, a. | Results were sorted by their cluster's last position. | Each position takes its host's next results. |
| `exec` on a stepped cluster, and `fork`, exited 0 on a full disk. | Nothing looked at the result of a write. | Every command ends with a check of its output, and `events` and `logs -f` stop at a failure. |

## The tests

`tests/test_whole_streams.py`: `test_a_long_pipe_is_read_from_its_start`, `test_a_read_of_several_machines_is_ok`, `test_results_are_in_order_though_a_cluster_is_named_twice` and
`test_the_command_fails_if_its_output_is_lost`.

## What it costs

Reading a small file takes two calls in place of one, unless `max_bytes` is given. Stepped siblings that read alike still stay identical.

Found by the review of commit 3105860 that covered the API and the clients.
