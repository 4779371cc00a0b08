# `coppice exec C all` lost a large output on clusters of 13 machines or more

**The command line now fetches an output that is over its share of the reply, as the Python client does.**
A command that wrote 13 MB on one machine of 16 had run, and `exec` had then exited with 125.

## How it showed
Found by the tester of the clients.

## The cause and the fix
It ignored `receive_task_id`, which is set only once a share is under the limit of 16 MiB. `FetchLargeOutputs` follows it.

## The test
`test_exec_on_all_fetches_an_output_that_is_over_its_share_of_the_reply` in `tests/test_cli.py`.

## What it costs
Nothing.
